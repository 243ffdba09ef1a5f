# 9200: The oracle refused a safe second ID of a restored history (I5)

**Found by** the simulator ([4131](../4131-faults-in-restored-clusters.md)); a model-run review noticed that the oracle still refused it.

**Symptom.** Replica 0 of a restored cluster synced a history ID, lost its disk before a peer had joined, and drew another. The run failed with "has history A, expected B".

**Cause.** The oracle was wrong. No running replica knows the first ID, so the product cannot draw it again, and no op belongs to it, since a view needs a majority.
The product's part, that a disk with the first ID was refused for good, is fixed by [8204](8204-replicas-that-refused-their-fork.md).

**Fix.** The oracle accepts a further ID only if all of these hold: replica 0 draws it, its disk has had a fault since the last one, the ID names the restored head as its origin,
no op is committed since the restore, no peer has synced an ID, and no quorum was forced. Afterwards only replica 0 may have an unused ID, and only in view 0.

**Tests.** `TestRestoredClusterServesUnderItsSecondHistoryID` scripts the case, and the return of the first disk. It fails with the former oracle, and without the fix of 8204.
`TestOracleRefusesEachOtherSecondHistoryID` has the refusals.
