# 538: `verify` accepted unusable archives

**Found by** a model-run test of the backup tools: a foreign one, an outdated one, and ones with corrupt or missing
checkpoints. A later one found a gap between two directories, and a data directory without checkpoint files.

**Cause.** `verify` had weaker checks of its own, and read no archived checkpoint.

**Fix.** It joins all archives, shares the checks of the end with `restore`, loads each checkpoint, compares it with the
log, and requires a base at the start marker.

**Cost.** It reads the checkpoints too.

**Test.** `TestCorruptArchivedCheckpointIsReportedAndBypassed`, `TestVerifyFindsGapBetweenTwoArchives`,
`TestVerifyFindsDeletedCheckpointFilesBesideAWholeLog` failed in a build with the backup and archive fixes disabled.
Both cases pass on real processes, the later one with `delete_unarchived_events`, which its gap now needs.
