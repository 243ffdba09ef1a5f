# 1261: A diverged replica archived its checkpoint

**Found.** A model-run check of the leads of 1234. One of two running replicas had an unversioned rule. The third returned and
outvoted it, and it restarted with an empty data directory and the correct build. Its feed from `oldest` then failed with
"the log replays to other results than it gave before".

**Cause.** A checkpoint was archived before any agreement on its results, and the trial replay took it as the reference.

**Fix.** A checkpoint is archived only once a majority has computed the results up to its op.

**Cost.** The copy waits for that agreement. Ticketing has no digest (793), so its checkpoints do not wait.

**Test.** `TestCheckpointIsArchivedOnlyAfterAMajorityAgrees`. In the rerun only the two correct replicas archive the checkpoint, and
all three feeds reach their end.
