# 8803: The sink listed inherited changes as lost (partly open)

**Found by** a model-run test of the fix of 8201 on real processes.

**Symptom.** After a fork with a loss, `lost_changes` had 814 sold seats, of which the cluster had one. A restarted sink also stopped at a fork without any loss.

**Cause.** The sink counted every row after the fork's `last_op` as lost. The fork also inherits later ops, of whose commit it does not know.

**Fix.** The sink reads the fork from there, and compares each column of each stored row. The ops before the first difference are kept, and get the fork's history
when the offset moves. Without a difference it continues by itself. The comparison writes nothing, so it can precede the claim of the schema.

**Remains.** It cannot compare ops that the cluster has recycled (`TestKnownBugSinkListsInheritedChangesAsLostOnceTheyAreRecycled`).

A sink whose snapshot is after `last_op` compares the rows after that snapshot. It does not compare the snapshot, so it still needs `--accept-history`, and then replaces it. If no row is equal, the fork
may not have reached the snapshot's op, and the sink continues at `last_op`. The tests of this rewrite the tables of a real fork, since a snapshot rarely falls on such an op.

**Tests.** `TestRestartedSinkFollowsAForkFromAnInheritedOp`, `TestSinkAbandonsOnlyTheOpsFromTheFirstRowThatDiffers`, `TestSinkKeepsTheInheritedChangesAfterItsSnapshot`.

**Cost.** A sink beyond a fork reads those ops and rows once or twice, and needs a majority of the replicas for it.
