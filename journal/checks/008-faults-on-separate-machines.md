# Faults on separate machines

The [results](#results-of-version-03) are at the end. No run lost an acknowledged request or applied one twice. This entry holds what went differently from the plan.

| Run | What happened |
| --- | --- |
| Clock and slow disk | The first run hit backups, because the first primary was not the expected replica. They are kept as the backup rows, and both faults were repeated on the primary. |
| Destroyed primary, first run | The stall was 7.7 s. The previous fault, a slow disk, had left one backup 4,000 ops behind, and the majority had to wait until it had fetched them at 70 MB/s. That is correct for two faults among three replicas. Alone, the fault stalls 403 ms. |
| Replaced replica, first run | Its state transfer took 40 s and it did not catch up under load. See [entry 006](../006-pack-fan-out.md#a-backup-that-is-far-behind). |
| Empty replica, then power loss everywhere | The replica had not caught up after 50 s, so the power loss met one incomplete disk. The cluster resumed after 5.4 s and passed the checks. The repair links fixed the catch-up. |
| Three sites, first run | The checks reported 101,888 violations in the final read. The script had already erased the replicas for the next run, so the read found an empty cluster. The repeated run passed. |
| Series of timed runs | The script's time limit interrupted the final checks of several runs; the main series marks them. Their replies had all been checked. |
| 30 minutes | One backup, on a machine that later showed 17% steal, fell behind for several minutes. It repaired 210,000 prepares, installed four checkpoints and then caught up, while the other two served. |

After the 3/3 split healed, the queued requests ran at up to 1,025,000 per second for four seconds. Two of the six replicas could not receive that much and fell behind. One took 9 s to catch up, and the other
had not finished after 20 s. Repair with live copies arriving too was slow, which led to `LaggingMask` and the repair links.

A power loss here drops the unsynced writes of the virtual disk and kills the processes without closing their connections. The watermark was deleted before each restart, as a reboot does.

## Results of version 0.3

These are from several runs of the on-sale, with a healthy p99 of 25 to 50 ms. While a replica caught up, the p99 of each
second was at most 106 ms.

| Fault | Effect | The replica has caught up after |
| --- | --- | --- |
| One gateway is delayed by 100 ms | The p99 does not change. | |
| 1% packet loss on every machine | The p99 is 1.47 to 1.54 times the healthy one; the target is 1.5. | |
| Power loss on the primary | Stall of 82 ms | 8 s |
| The same, and its disk is replaced | Stall of 111 ms | 15 s |
| The primary's zone is cut off for 10 s | Stall of at most 84 ms; longest wait 930 ms | 10 s |
| The next primary's zone is cut off for 30 s | Stall of at most 84 ms; longest wait 623 ms | 4 s |
| Power loss on all replicas for 4 s | Stall of up to 7.4 s, and normal latency 5 to 10 s later. Requests that waited 5 s in their client were not sent. | |
