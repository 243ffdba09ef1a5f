# 546: One corrupt archived checkpoint stopped `tail --archive`

**Found by** a model-run test of the change feed. The error named no file.

**Cause.** Only the nearest base was tried.

**Fix.** It falls back to the other copies and to earlier bases, and names each file that fails.

**Cost.** None.

**Test.** `TestCorruptArchivedCheckpointIsReportedAndBypassed` failed in a build with the backup and archive fixes
disabled. The case passes on real processes.
