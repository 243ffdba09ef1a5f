# 1304: An event log without its `archive_directory` omitted the archived events

**Found by** a model-run test of the change feed. After a rolling restart without the setting, `tail` exited with 0 after 7,158 of
300,000 events, and `status` was healthy.

**Cause.** Without a current archive the feed ignored the recorded ones.

**Fix.** Such a replica refuses to start if its log does not begin at op 1, unless `delete_unarchived_events` is set. Reading the
recorded directories instead would lose them with the next disk, since no archive would hold their list.

**Cost.** To leave an archive and its events for good, the operator deletes `archive-directories`.

**Open.** A setting that was removed under 2c04144 or at the upgrade leaves no such file. Entry 1620 has the attempt, and the fix for
empty data directories. `TestKnownBugRemovedArchiveSettingIsAcceptedWithoutARecord` shows it.

**Test.** `TestLogThatKeepsItsOpsNeedsTheArchiveOfItsRecycledOps` failed before.
