# 9612: A diverged replica that hears only a backup of its view serves lost changes (open)

**Found by** a model-run test of [9450](9450-diverged-replica-halted-the-majority.md) on real processes.

**Symptom.** Both logs had committed in one view, and the diverged replica did not reach the primary. It kept running, and `tail --allow-stale` at its address printed the lost events with exit code 0.

**Cause.** `isFromServingMajority` accepts only the primary of such a view. `CheckChanges` does not consider a conflict with the backup. After a restart, sometimes only the backup sees that conflict.

**Not fixed.** Accepting the backup lets a diverged replica halt the majority again. An isolated replica could refuse the feed while a peer's commit conflicts, and the backup could request
a view change. Both change the consensus code, and were not attempted.

**Tests.** `TestKnownBugDivergedReplicaKeepsRunningBesideABackupOfItsView`, and on real processes `TestKnownBugDivergedReplicaServesLostChangesBesideABackupOfItsView`, which reads a lost change.
The latter was unstable with a load, because the replica refused the feed if it compared a state hash first. It now writes too few ops for a checkpoint.
