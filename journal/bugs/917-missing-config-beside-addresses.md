# 917: A mistyped `--config` disabled the check of `--addresses`

Found by a model-run test of the fixes to requests and commands. With both flags and a wrong path, `append` wrote to
whichever cluster had the addresses.

**Cause.** The check of 641 ignored a missing file.

**Fix.** Only the file of `PACKLOG_CONFIG` may be missing.

**Cost.** None.

**Test.** `TestMissingConfigFileBesideAddressesIsAnError`. A rerun on real processes exited with 1.
