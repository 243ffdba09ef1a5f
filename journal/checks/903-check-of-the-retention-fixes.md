# 903: An independent check of the retention fixes

A model that had not written entries 570 to 587 read those changes and tried to break them. It found entries 900 to 902, and no lost
event, wrong answer or state divergence.

| Tried | Result |
| --- | --- |
| 10,000 ticketing seeds from 7,400,000, and 10,000 event log seeds from 17,400,000 | All pass. |
| 119 random faults on `-race` builds of both applications | No race or violation |
| 274 random faults on an event log, with and without an archive | Every event is readable. |
| A full log: reads, a primary transfer, each disk replaced, a kill of all, then more space | Every event is readable, and appends resume by themselves. |
| An event log mixed with 2c04144: upgrades, a revert and replaced disks under load | Each replica rejoins. Those of 2c04144 still recycle. |
| Restarts and replaced disks at 56,000 to 160,000 requests/s, the limit of six shared cores, with up to 512 MiB retained | Each catch-up ends within 5 s. |
| Corrupt chunks on both sources of a state transfer under load | They are rewritten, and the state hashes agree. |

Not tried: 400,000 requests/s, and a log of many GiB.

| Changed test | Verdict |
| --- | --- |
| `TestFullDiskRefusesOneCheckpointAndThenReleasesTheRetainedOnes` | Accepted: the release after one failure was the bug of entry 576. |
| `vsr/cluster_test.go`, and the simulator's parameters | Accepted: signatures and new limits only. |
| `TestRetainedLogSurvivesRestartsAndReplacedDisks` | A fixed timeout was wrong for an erased disk, whose replay takes up to 1.6 times the log's age. The longer one also covered plain restarts, which have 30 s again. |
| `TestFullLogsOfAMajorityStopRequestsUntilThereIsSpace` | The added restart hid whether requests resume by themselves. It is removed. |
