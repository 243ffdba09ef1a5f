# 885: An event log's backup failed under load

**Found by** a model-run check of the backup fixes. `TestAcknowledgedDataSurvivesItsLifecycle` failed with "op N is not
retained" for 5 of 16 seeds.

**Cause.** The fix of entry 540 waited for the archive after the checkpoint was selected. The log after that checkpoint
was recycled meanwhile.

**Fix.** The wait precedes the selection. A checkpoint beyond the awaited op needs no log, and gets a second wait.

**Cost.** Such a backup takes about a second longer.

**Test.** `TestBackupSurvivesRecyclingDuringItsWaitForTheArchive` failed before the fix. The five seeds pass with the
test unchanged, and 0 of 259 backups of an event log under that load fail.
