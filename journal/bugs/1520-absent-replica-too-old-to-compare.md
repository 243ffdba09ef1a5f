# 1520: An intact replica was "too old to compare" after 64 view changes

**Found by** a review of event log seed 1442247, which failed its liveness check. That seed has an old copy of a disk, but
scripted runs showed the same wait on an intact one: a replica stopped just after a view change, and returned after 64 more.

**Cause.** The peers kept the view starts from the replica's last known commit on ([507](507-losses-outside-the-assumptions.md)).
A restart takes the commit from the synced headers, which can be one or several views earlier.

**Fix.** A view start that matches an uncommitted prepare of the local log verifies the commit, through the checksum chain. The peers also
keep the entry before the last known commit, for a view start that was committed but not synced.

A model-run test suspected the same wait in a replaced replica: it had repaired ops of evicted views, restarted, and then needed a transfer.
A disk that was never verified has acknowledged nothing, so it no longer waits.

**The seed.** An old copy still waits. With the entries evicted, it sees the same messages as a diverged log, and a transfer could destroy the
only copy of acknowledged ops. A later generation or commit of that replica proves only that it has had another disk. So the simulator's
operator follows the runbook, for faulty disks only.

**Cost.** One more reserved entry per replica. An intact replica still waits if it committed in two or more views without any peer
hearing of it, or without syncing them, and then missed about 64. So does one that missed that many, repairs a part of them,
restarts or loses all peers, and then needs a transfer.

**Tests.** All three cases of `TestReplicaWithAnIntactDiskRejoinsAfterManyViews` failed before, as did
`TestReplacedReplicaResumesAnInterruptedCatchUpAfterManyViews`.
`TestOldDiskFromBeforeManyViewsIsKeptUntilTheOperatorErasesIt` has the case of the seed.
`TestKnownBugReplicaIsTooOldToCompareAfterManyViews` shows the wait of an old copy, and that after unreported or unsynced commits.
`TestKnownBugInterruptedCatchUpIsTooOldToCompare` shows that after a partial repair, with a restart or a loss of all peers.

**Left to try.** Keep every view start, in a file of its own, and send a replica those around its commit view. That would cover all cases.
For the partial repair alone, store `isCommitVerified` in the metadata, and keep it when `continueRepair` finds no peer.
