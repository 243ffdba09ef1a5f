# 4131: Faults in restored clusters

Entry 4030 found that no store fault reached a restored cluster in the simulator. `TestRestoredClusterSeeds` runs up to three clusters in a row
on the same stores, each with all faults. The oracle has one log, so each restore is to the last op, and a run ends at a gap that a disk fault has caused.

A batch of seeds 0 to 1,999 reached its time limit before most of its 16 shards had ended. It found no loss and no wrong result.
Seeds 96, 1261 and 1266 exceed the liveness timeout while the replicas should adopt the history of a forced quorum.

**Cause.** A restored disk joins only a history whose ID names its head as the origin, and the ID of a fork names no origin. So a replica
that was restored with its peers, but had not joined them before they forced a quorum, refused them for good.

**Fix.** The oldest ancestor in the peers' fork record may name the origin instead. The fork still needs a majority, because an earlier
restore of the same backup has the same origin. After more than 8 forks the record lacks that ancestor, and the disk stays behind as any other does.
`TestLateRestoredDiskJoinsOnlyAForkOfItsOwnHead` fails without the fix.

With the fix, seeds 0 to 3,999 had two failures, 3132 and 3387. In both, replica 0 synced the ID of the restored history, lost its disk before a peer had joined,
and drew another. That is safe, but the oracle accepted only one ID. In 3387 replica 0 then returned with the first ID, which the gateway refused,
and which needed the runbook "Different histories". [9200](bugs/9200-second-id-of-a-restored-history.md) settles both.
