# 9055: `verify` rejects the new store of a restored and pruned event log (open, rest of 8602)

**Found by** a model-run test of the operator's tools. Nothing is lost, and no fix was attempted, since each changes what a start marker proves to every reader.

| Trigger | Cause | Possible fix | Test |
| --- | --- | --- | --- |
| The store is added after the prune, while the logs begin at the restore. The kept backup then lacks "unpruned" events. | `markPrunedStart` marks the restore's own checkpoint, and `findParts` takes that marker for no prune. | Give the store the base and the marker of the prune too, and let `FindPrunedOp` count it. | `TestKnownBugMovedStoreOfARestoredLogLacksTheMarkerOfItsPrune` |
| The prune ends a refill, which has copied the last files of the earlier history. | `verifyBases` requires a base for each history. | Require none of a history whose successor is pruned beyond its end. | `TestKnownBugPartlyRefilledEarlierHistoryIsCorruptAfterAPrune` |
