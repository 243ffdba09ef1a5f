# 8609: A replaced store lacked the checkpoint of a prune

**Found by** a model-run test of the stores.

**Effect.** After a prune the only store was lost, while two logs reached back before the first op. A replica with a short log began the new store. The others added the ops from the first one,
but no checkpoint before it, and then recycled theirs. 73 required ops could no longer be replayed.

**Cause.** The uploader filled only required ops, and the prune's checkpoint was not among the retained ones. The checks counted on an earlier one.

**Fix.** A store also gets the ops since the last state before the first op that it or the replica has, and with them that checkpoint.

**Tests.** `TestStoreWithoutTheCheckpointOfAPruneGetsTheOpsSinceALocalState` and `TestStoreWithoutTheCheckpointOfAPruneGetsTheOpsSinceALocalCheckpoint`. `TestDeletedArchiveFilesAreWrittenAgainUnlessTheirOpsAreGivenUp` expected a store that nothing could replay,
and now has a checkpoint before its first op.

**Cost.** Such a store holds some pruned ops until the next prune.
