# 1171: An empty replica made an offset from before a restore count as lost

**Found by** a model-run test of the fix of entry 554. A consumer reached only a replica whose disk had been replaced. In 15
replacements, `tail --after` exited 36 times with 2 for an offset that the replica served a moment later.

**Cause.** A replica joins a history before it loads the state, which names the earlier histories.

**Fix.** The Go client waits for a recovering replica without a state, instead of taking the offset for a foreign one.
Ticketing has no earlier histories, and is unchanged.

**Cost.** If only such replicas answer, a foreign offset is refused only once one of them has caught up.

**Test.** `TestEarlierOffsetWaitsUntilAReplacedReplicaHasItsLineage` failed before. The original case passes.
