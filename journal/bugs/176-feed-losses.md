# 176: Other ways in which a consumer lost changes

| Fault | Fix | Test |
| --- | --- | --- |
| Nothing showed a stopped consumer before its offset was lost. | Named consumers | `TestStoppedConsumerIsReportedBeforeItsOffsetIsLost`, `TestStoppedConsumerIsReportedBeforeAndAfterItsOffsetIsLost` |
| A zero `NextOffset` inside a snapshot resumed at the oldest change. | It is `HISTORY-0-1`, which `Subscribe` refuses. | `TestOffsetInsideASnapshotSurvivesItsTextAndIsRefused` |
| `FlushChanges` dropped its error. | It fails the checkpoint. | `TestFailedSyncFailsEveryLaterFlush` |
| `StopsAtEnd` ended early if the primary missed two calls. | A majority confirms the end. | `TestEndIncludesEveryAcknowledgedOp` |
| A snapshot ended with its replica. | Another replica replays to the same op. | `TestSnapshotContinuesOnAnotherReplica` |

## Further cases

- `Change.Offset` was zero inside a snapshot too.
- A failed sync in the background cleared the flag of unsynced data, so the next `FlushChanges` succeeded even with its error returned. The failure is now final.
- `StopsAtEnd` was also early when a replaced primary answered, and with a list of one address.
- Offsets counted by cluster ID, so a second history under the same ID accepted them (`TestOffsetOfAnotherHistoryIsRefused`).

## Decisions

**A full disk.** Failing every checkpoint while the recording has no space would keep the log from being recycled, so a first consumer could stop
a cluster whose disks are full but whose logs rotate in place. The feed refuses one checkpoint and takes its whole share from the log, which frees
space. If the disk is still full at the next one, it proceeds and reports the error.

**The end.** Asking the primary is not enough, because it may have been replaced. Views would prove that, but need the primary's admin port. An acknowledged op
is in a log of every majority of verified replicas, so the client takes the lowest such bound and waits until a replica has executed it. The bound may be
uncommitted and get discarded, so later rounds may lower it. The simulator checks the rule at every poll.

**Lag.** Reports in the log would cost an op per second and change the rules. The status calls already reach every replica, so each keeps its own table.
Lag in ops or seconds does not say when the offset is lost, and the distance to the oldest op is 100% on a log that has never been recycled. The alert uses the
bytes since the offset against the size that is guaranteed, for the source that keeps it longest.

**The zero offset** could not stay: it also means "no offset". Code that detected the end of a snapshot by a non-zero `NextOffset` must use `IsInSnapshot`.
