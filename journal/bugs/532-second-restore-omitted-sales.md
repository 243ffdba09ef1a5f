# 532: A second restore omitted the sales of the restored cluster

**Found by** a model-run test of the backup tools. A restored cluster was lost before its first backup, and the next
restore exited with 0 without its sales.

**Cause.** Archive files of another history were ignored.

**Fix.** `restore` and `verify` fail if another history was restored from the backup or a later op, is its successor, or
has a later last op without being provably unrelated. They never follow it unasked, since it may be a rehearsal.
`restore --history` restores it from its own archived checkpoint. A restore also refuses two branches of one history,
which 2c04144 could write.

**Cost.** Repeating a restore into one archive needs `--history` or `--to-op`.

**Test.** `TestSecondRestoreKeepsTheEventsOfTheRestoredCluster`, `TestRestoreRefusesTwoBranchesOfOneHistory` failed in a
build with the backup and archive fixes disabled. The case passes on real processes.
