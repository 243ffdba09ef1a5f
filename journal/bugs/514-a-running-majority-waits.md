# 514: A running majority waits (partly open)

**Found by** a model-run review of entries 002 and 273.

**Fixed: a peer with a full disk.** It could not record a recovering replica's claim, because the metadata queued behind a blocked
append, and it replied only with its log synced. The metadata, which is overwritten in place, now goes first. A backup replies
after 1 s with what it has synced. That equals a run in which the other prepares were lost in the network.
`TestPeerWithAFullDiskVerifiesARebootedReplica` failed before in the simulator. It was not run on real processes.

## Why it stays open

**No safe fix exists** for the cases of `TestKnownBugRunningMajorityWaits`. Replicas 0 and 1 run, and 2 is down. In each, they
have the same disks, memory and messages as in a run in which serving loses a sale:

| Harmless run | Run with the same inputs |
| --- | --- |
| The replicas stop in turn, and 1 seals its directory with witness 2. | A copy of 1 has since sold a seat with 2. |
| Replica 0 reboots while 2 is down. | 0 and 2 have sold a seat that 1 missed, and 0 returns with an earlier snapshot. |
| All lose power, and 2 stays down. | The same, with a reboot of 1. |

Logs that are damaged at different ops are the subject of entry 1042.
