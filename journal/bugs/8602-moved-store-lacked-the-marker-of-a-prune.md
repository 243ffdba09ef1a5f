# 8602: A moved store lacked the marker of a prune

**Found by** a model-run test of the operator's tools.

**Effect.** After a prune and a move of the archive, `verify` called the kept backup corrupt, and `restore --to-op` refused it. Nothing was lost.

**Cause.** The backup's catalog precedes the prune, so only the start marker explains the absent ops. Only a refill copied it, and the new store had got its ops and its base from the data directories.

**Fix.** Each replica marks the oldest base of a store that lacks the ops before the catalog's first one. The first version skipped a store that had op 1, so one that had missed a prune was still called corrupt.

**Test.** `TestStoreWithoutTheMarkerOfALoggedPruneGetsIt`.

**Cost.** None.
