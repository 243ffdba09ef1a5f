# 881: The only surviving archive could not be restored past a gap

**Found by** a model-run check of the backup fixes. That replica's disk had been replaced. The errors led to `--to-op
25` of 144, which lost 10 of 11 sales, although the archive had a checkpoint after the gap and all later ops.

**Cause.** The backup's history always started from the backup.

**Fix.** With `--history` it starts from that checkpoint, and the error at the gap says so. It is not automatic, because
the events of an event log in the gap stay lost, and another archive may have them.

**Cost.** None.

**Test.** `TestRestoreResumesFromACheckpointAfterAGap` and, on real processes,
`TestAcknowledgedDataSurvivesItsLifecycle` failed before the fix and pass.
