# Faults on separate machines

The results are in [docs/guide/performance.md](../docs/guide/performance.md#faults-between-machines). No run lost an acknowledged request or applied one twice. This entry holds what went differently from the plan.

| Run | What happened |
| --- | --- |
| Clock and slow disk | The first run hit backups, because the first primary was not the expected replica. They are kept as the backup rows, and both faults were repeated on the primary. |
| Destroyed primary, first run | The stall was 7.7 s. The previous fault, a slow disk, had left one backup 4,000 ops behind, and the majority had to wait until it had fetched them at 70 MB/s. That is correct for two faults among three replicas. Alone, the fault stalls 403 ms. |
| Replaced replica, first run | Its state transfer took 40 s and it did not catch up under load. See [entry 006](006-pack-fan-out.md#a-backup-that-is-far-behind). |
| Empty replica, then power loss everywhere | The replica had not caught up after 50 s, so the power loss met one incomplete disk. The cluster resumed after 5.4 s and passed the checks. The repair links fixed the catch-up. |
| Three sites, first run | The checks reported 101,888 violations in the final read. The script had already erased the replicas for the next run, so the read found an empty cluster. The repeated run passed. |
| Series of timed runs | The script's time limit interrupted the final checks of several runs; the main series marks them. Their replies had all been checked. |
| 30 minutes | One backup, on a machine that later showed 17% steal, fell behind for several minutes. It repaired 210,000 prepares, installed four checkpoints and then caught up, while the other two served. |

After the 3/3 split healed, the queued requests ran at up to 1,025,000 per second for four seconds. Two of the six replicas could not receive that much and fell behind. One took 9 s to catch up, and the other
had not finished after 20 s. Repair with live copies arriving too was slow, which led to `LaggingMask` and the repair links.

A power loss here drops the unsynced writes of the virtual disk and kills the processes without closing their connections. The watermark was deleted before each restart, as a reboot does.
