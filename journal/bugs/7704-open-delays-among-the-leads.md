# 7704: Five delays and outages among the leads (open)

**Found by** reading, in model-run tests of 0.5. Tests confirmed each. None loses data or answers wrongly, and no fix was attempted.

| Effect | Cause | Test |
| --- | --- | --- |
| A read of archived ops waits 30 s for a stalled store that it does not need. | One listing reads all stores in turn, and the read waits for it. | `TestKnownBugStalledStoreDelaysReadsOfAHealthyOne` |
| A rollback waits for a stalled checkpoint write. | `reloadState` needs the reservation that the write holds. | `TestKnownBugRollbackWaitsForAStalledCheckpointWrite` |
| A start without a checkpoint has every header in memory. | The scan keeps the headers after the checkpoint, which is then op 0. | `TestKnownBugStartWithoutItsCheckpointLoadsEveryHeader` |
| A voter that seals during a change of the members waits for an absent voter. | The change commits after the seal, which ends with its epoch. | `TestKnownBugSealDuringAChangeOfTheMembersNeedsAllVoters` |
| A backup of five that reaches only the primary answers no map. Its node takes 3 s for one. | It dates a read by its own contact with a majority, which keeps the bound on staleness. | `TestKnownBugBackupThatReachesOnlyThePrimaryAnswersNoRead` |
