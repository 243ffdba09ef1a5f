# 1142: The end marker of a killed replica hid a move of the archive

**Found by** a model's reading of `checkEnd`, and reproduced by a unit test only.

**Cause.** Any end marker without `IsContinued` made an archive complete, even if later markers said that the cluster had
served on elsewhere. A restore from that archive would have omitted the later ops.

**Fix.** Only the markers that reach the last archived op count, if there are any.

**Cost.** If the other replicas die before they archive the last op of one that stopped gracefully, `restore` needs the
`--to-op` that it names.

**Test.** `TestOlderFinalMarkerDoesNotOverrideAContinuedOne` fails without the fix.
