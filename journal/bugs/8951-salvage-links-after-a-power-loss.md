# 8951: The salvage links of one full disk kept the cluster down after a power loss (partly open)

Found by a model-run test of the fix of [8400](8400-salvage-of-a-full-disk.md), on real processes.

**Effect.** All three machines lost power. One replica had a corrupt record and no free byte. The two intact ones waited for it until an operator freed space.

**Cause.** Only the commit of a serving peer released a link ahead of the log, and no peer serves before this replica has recovered. Its spare segments ran out first.

**Fix.** A link is also released up to the durable head of a live voter of the same history, if that voter has no lost position and its head is not before this replica's. Such a log has every op of the link that may be committed.

**Test.** `TestDamagedLogOnAFullDiskRecoversFromIntactPeersAfterAPowerLoss`.

**What remains.** If every log is damaged and every disk is full, the links may be the only copies, so the replicas keep them and wait for space (`TestKnownBugDamagedLogsOnFullDisksWaitForSpace`). Nothing is lost.
No peer releases the links of a log whose end is unknown, either, before that peer serves (`TestKnownBugLogWithAnUnknownEndOnAFullDiskWaitsForSpace`).
No fix was attempted: it would delete the only copies if its argument about that end were wrong.
