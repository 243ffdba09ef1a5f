# 10121: A replica rebuilds the first checkpoint of a pruned store

**Problem.** That checkpoint was corrupt in the only store, and no data directory had it. The log still had an earlier state and the pruned ops, but once it recycled, the changes up to the next
archived checkpoint were lost ([9050](bugs/9050-corrupt-base-was-not-replaced.md)). A deleted checkpoint had the same effect, and `status` did not even name it.

| Option | For | Against |
| --- | --- | --- |
| Upload the earlier checkpoint and the pruned ops again | No replay | It undoes an erasure, and every reader of the start marker would have to know of the damage. |
| Replay, and compare the state at the next local checkpoint | It needs no confirmation. | It checks another state than the stored one, and replays more. |
| **Replay, and compare with the `confirm_checkpoint` op in the log** | The object has exactly the hash of a majority. | A second state in memory, as for any consumer's replay |

**Decision.** The third. The refiller runs it after it has tried the other stores. It uses the feed's replayer, with its limits on memory, but keeps the cached replies, which are part of the hash.

**Limits.** The log is not held for the rebuild, so the damage must be found, by a listing or by the daily scrub, while the log has those ops. A checkpoint from before rules version 4 has no confirmation, and is not rebuilt.

**Tests.** `TestLostBaseIsRebuiltFromTheLog`, `TestRebuiltBaseNeedsTheConfirmedHash`, and on real processes `TestReplicaRebuildsTheDeletedFirstCheckpointOfAPrunedStore`.
