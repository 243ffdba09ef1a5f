# 507: Three losses that the assumptions exclude (partly open)

**Found by** a model-run review of the guarantees. Each is shown by a scripted test of the protocol.

## Fixed: a state transfer replaced a diverged log

After trust in an old disk, the only replica with the lost ops returned. Its peers had recycled the conflicting op, so it installed their checkpoint.

**Cause.** Only a prepare could show a conflict with a peer that was ahead, and a state transfer fetches none.

**Fix.** Each replica keeps the first op of 64 views in its metadata: those that follow a trust, and the latest. They determine which prepares
of a view are committed. Heartbeats carry them, and a replica whose commit contradicts one exits as a diverged replica, with its log intact.

**Cost.** 2,048 bytes of metadata, which earlier releases ignore, and one more write of it per view change. A heartbeat to a lagging peer has up
to 96 more bytes, and one every 5 s has all entries. A replica of 2c04144 neither sends nor reads them.
Entries of 40 bytes exceeded the bound of `TestRetentionBoundsTheDiskAndKeepsUnreclaimableOps`, so they have 32.

**Test.** `TestStateTransferDoesNotReplaceADivergedLog`. Its first case was the expected failure.

## Fixed: the same without a trust, after over 64 view changes

**Cause.** No trust marked the view at which the logs diverged, so the peers evicted its entry, and no conflict counted as agreement.

**Fix.** Each entry records which replicas have committed in its view, and the four entries at each replica's last known commit are never evicted.
A rollback can make that knowledge wrong. So a replica also takes no state transfer if a peer's full list does not cover its commit. It repairs its
log if it can, which compares the prepares, and otherwise waits for the operator.

**Cost.** A copy of a disk whose entries were evicted must be erased once the peers have recycled its next op. The metadata is written once
more within 5 s of a view change.

**Tests.** `TestStateTransferReplacesNoLogAfterARollbackAndManyViews` was the expected failure, and `TestLogThatTheViewStartsDoNotCoverIsKept`
failed before. On real processes, with a restored watermark and 75 view changes, the replica fetched a checkpoint before, and now exits with its log.

## Why it stays open

In each row the running majority has the same disks, memory and messages in both runs, and must serve in the first.

| Harmless run | Run that loses an op | Test |
| --- | --- | --- |
| Replica 0 is killed or paused, and returns beside 2 while 1 is down. | In between, 0 has committed an op with 1, and its machine was restored with its memory. Fresh nonces would not help: 2 has seen nothing. | `TestKnownBugMachineRestoredWithItsMemoryForgetsAnOp` |
| Replica 0 pauses and 1 is killed. They return while 2 is down. | In between, copies of both have recovered with 2, as after a reboot of two machines, and committed an op. | `TestKnownBugResumedProcessBesideAnOldDiskForgetsAnOp` |

View starts cannot tell two logs apart that a primary with restored memory has created in one view.
