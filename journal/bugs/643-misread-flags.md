# 643: Flags were misread or ignored

Found by a model-run test of the HTTP API, the commands and the access rules. `--channel 010` created channel 8,
`--credential ""` selected the admin credential, `--addresses ""` the default cluster, and a rejected `sale open` of 65
shows opened 64.

**Cause.** Each command had to ask for `RejectAmbiguousFlags`, which skipped lists and exempted `--credential`. `sale`
split its list into requests.

**Fix.** The root command guards all operator commands. Lists and `--credential` refuse an empty value. `sale` takes at
most 64 shows, as one chain.

The first version took `--index 0,1` for one number with a leading zero. Each element is now checked by itself.

**Cost.** Scripts that pass an empty value, repeat a flag of an operator command, or list more shows now fail.

**Test.** `TestAmbiguousFlagValuesAreRefusedByEveryCommand`. A rerun on real processes showed none of the four.
