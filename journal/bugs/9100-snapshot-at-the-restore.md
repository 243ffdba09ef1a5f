# 9100: The sink's snapshot replaced changes that the cluster still served

**Found by** model-run tests of the sink: after a restore in [8605](8605-sink-skipped-changes-after-a-new-history.md), and after two promotions in a check of [8611](8611-subscription-skipped-after-two-forks.md).

**Symptom.** A sink that was behind at a restore lacked the sales between the restore and its own start. One that had accepted a promoted region, which a second promotion then abandoned, lacked
every sale since the first fork. So did one whose snapshot a fork had lost. Each recorded the gap, and `tickets` was right.

**Cause.** The sink could ask only for a snapshot of the present op.

**Fix.** It asks for `snapshot-OP`, with the op of the last restore or the last op that it keeps, and copies the changes after it. If the cluster has recycled that op, it takes the present one.

**Tests.** `TestSinkCopiesEveryChangeAfterARestore`, `TestSinkCopiesEveryChangeOfAForkThatLacksItsSnapshot`, `TestSinkThatHasAcceptedAnAbandonedForkCopiesEveryChangeOfTheNextOne`, and for the recycled op
`TestSinkStoresTheLatestSnapshotOnceARestoreIsRecycled`.

**Cost.** The sink, also a new one, copies all changes since the restore before `tickets` is current. It waits for a stopped replica if the others have recycled that op, as it does for a change.
