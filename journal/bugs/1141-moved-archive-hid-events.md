# 1141: `tail` omitted events after a change of `archive_directory`

**Found by** a model-run test of the runbook for a failing archive. `tail` exited with 0, and `status` was healthy.

**Cause.** The feed read only the configured directory. The first unarchived ops also had no base, which is a separate fix
(`TestEventLogKeepsTheOpsFromTheBaseOfItsUnarchivedOnes`).

**Fix.** The data directory lists its archive directories, and the feed reads the earlier ones too, except for what a prune of a
later one has made obsolete. One that fails to list fails the streams that need it.

**Cost.** A new file. After a move from a stalled volume, `status` is degraded until the operator removes that line.

**Not covered.** A missing earlier directory and a replaced disk: see entry 1180.

**Test.** The two tests of `earlier_archives_test.go` failed before. On real processes, `tail` now prints all 700,000 events.
