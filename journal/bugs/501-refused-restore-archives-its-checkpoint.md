# 501: A replica of another restore archived under the serving history

**Found by** a model-run test of recovery. One replica was restored to a later op than the serving majority. It joined their
history, archived its checkpoint under that ID, and only then exited as diverged. `tail` failed at that checkpoint.

**Cause and fix** are those of [entry 500](500-stale-directory-replaces-a-restore.md). The replica no longer joins, and a
directory without a history archives nothing.

**Test.** `TestLateRestoredDiskJoinsOnlyTheHistoryOfItsOwnHead` failed before. The original case waits for the replica to exit,
which now waits with "refuse each other". A copy that then replaces the directory, as the runbook says, passes on real processes.
