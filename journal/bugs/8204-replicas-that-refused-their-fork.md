# 8204: Replicas without a lost op refused their fork (K7, K6; partly open)

**Found by** model-run reviews ([7108](../7108-options-for-the-open-fork-bugs.md), [7203](7203-disk-without-metadata-joined-a-fork.md)).

**Symptom.** Three disks had to be emptied by hand: one that had missed nine forks, a lagging one without its metadata, and a restored one that had drawn a history ID which no peer had seen.

**Cause.** The first two compared their heads with the fork record, which says nothing about a history that it has dropped or that the disk cannot name. The third treated an ID as a promise.

**Fix.** A replica of the fork that has committed the head of such a disk says so, with that prepare's checksum in `First` and `Last` of a `PeerFork`. The checksum covers
all earlier ops, so the disk follows. A restored disk in view 0 has promised nothing, and joins a history with its origin that a majority has served.

The test of the opposite case found a loss: after nine forks, a disk without metadata was compared with the oldest recorded fork, and entered with an op that a dropped one had lost.
It now needs the proof, unless it is empty: the first version refused empty disks too, which seed 4 of `ticketing-forks` showed. That comparison could also index the log before its first prepare in memory.

**Remains.** No peer can prove a head that its log has recycled (`TestKnownBugReplicaThatMissedNineForksIsRefused`, `TestKnownBugLaggingDiskWithoutMetadataIsRefusedByItsFork`).

**Tests.** `prefix_proof_test.go`, `TestLaggingDiskWithoutMetadataRejoinsItsFork`, `TestReplicaFollowsAfterNineForksAndAfterTheLossOfItsMetadata`.

**Cost.** While such a disk is refused, each peer reads one record three times a second.
