# 5180: Faults at the peak

**`failover` and T17 (`tour_faults --gateways 6`) still miss their criteria on one machine.** Before these changes `failover` met 7 or 8 of 12: the seconds
of a return had a p99 of 60 to 190 ms, against a bound of 20 and 36 to 87 in version 0.3. T17 met 1 or 2 of 6, and had a p99 of 22 to 103 ms before any fault.

A temporary trace recorded every 100 ms each process's CPU time and collections, each worker's jobs, the bytes read and written, and each gateway's stages.
Steal is in CPU-seconds, and latencies are in ms. No run had a violation.

## `failover`

**Profile.** A restart reads 450 to 700 MB in 0.5 s. Then each serving replica reads 130 MB for the repair and writes the added checkpoint, and one reads it again for the
transfer. The one disk goes from 210 MB/s to 1,600, and the longest log write from 2 to 6 ms to 7 to 14. The serving replicas allocate for those reads and collect once or twice; their loops
pause for at most 9 ms, and their wait for a CPU grows from 0.2 to 0.4 CPUs. Their backlog of execution makes the longest `sync` stage 20 to 40 ms, and the gateways need up to 0.6 s to drain it.
Single gateways also stop for 50 to 100 ms. On a busy machine one such stop was a garbage collection; on the idle one the cause was not recorded.

**Roofline.** At 400,000 requests/s the apply threads are 70 to 90% busy, and the generator's threads 75%. A delay of d therefore takes 2 to 9 d to drain, and a bound of 20 ms on
a second's p99 allows one delay of about 20 ms. The same headroom sets the [duration of the catch-up](3020-catching-up-in-execution.md), so its work cannot be spread.

**Attempts,** on 32 cores, with the first two faults within 17 s. Each is one run; four others had a steal of 10 to 57 and are useless, among them the only one without any change.

| Attempt | Steal | Worst second after the restart; the resume | Catch-up, s | Outcome |
| --- | --- | --- | --- | --- |
| None; the whole workload, on another host | 4.0 | 115; 68 | 2.5 | |
| Reads through a huge page | 3.3 | 70; 120 | 3.4, 2.3 | Kept, for the gain [below](#changes) |
| That, and the peers' reads at 150 MiB/s, and the checkpoint and its installation at 200 | 1.3 | 111; 134 | over 5, 3.5 | Removed: the next fault stalled for 714 ms. |
| Huge pages, and no added checkpoint | 0.4 | 70; 67 | 3.1, 3.1 | Removed: within the noise, and it helps [at higher rates](4090-returning-replicas.md). |
| Three CPUs of its own for each replica, and tmpfs | 0.2 | 78; 32 | 1.6, 3.4 | Removed. So neither the shared disk nor the shared CPUs are the whole cause. |

Confirms and releases overtake a backlog, which prolongs the wait of the others. With that rule switched every other pair of 15 stalls of 300 ms, the median p99.9 was 339 with it and 326 without. It stays.

## T17

**Profile.** The benchmark rounded six gateways up to 12 CPUs and gave the generator 12, so five replicas that need 10 had 8. That caused the waits for a CPU.

With two of five replicas paused, every second then had a p99 of 30 to 45 although no queue formed. One backup refreshes the seat maps of 52 shows together, and
that group of reads held its apply thread for 15 to 22 ms. A spare replica hides that, but a bare majority waits for it.

**Roofline.** The load needs 24 of the 32 CPUs. The disk sustains 400 to 550 MB/s ([5140](5140-disk-bandwidth.md)), and five replicas wrote 280 to 520 without a fault and 1,500 at a return.
In the throttled seconds a log write takes 60 to 100 ms, so the bound of 50 needs a disk per replica.

**Attempts,** on 32 cores, with the first 32 s. Each is one run.

| Placement | Steal | p99 of seconds 1 to 19 | Stall (150) | Worst second from 24 s (50) |
| --- | --- | --- | --- | --- |
| Before, on the disk; two whole runs | 12, 3.9 | 22 to 103 | 379 and 1,646 in 60 s | 1,036, 524 |
| Gateways and replicas share 20 CPUs, on the disk | 11 | 12 to 164 | 80 | 80 |
| The same on tmpfs | 7.8 | 8 to 50 | 131 | 46 |
| All processes share all CPUs, on tmpfs | 5.6 | 6 to 30 | 80 | 46 |
| **8 CPUs for the gateways, 10 for the generator and 14 for the replicas,** on tmpfs | 2.6 | 6 to 11 | 87 | 30 |

With all changes, a whole run at 180,000 requests/s on tmpfs and 24 busy CPUs met 5 of 6. Its stall was 83 and its longest wait 504, but the second of the zone's return had a p99 of 74.
There the three serving replicas write the added checkpoint at over 1 GB/s each.

## Changes

| Change | Method | Its own gain |
| --- | --- | --- |
| A group of state reads ends after 1 ms instead of 20, unless execution has a backlog. | A tour at 200,000 requests/s with one of three replicas down, on a busy machine. The variants alternated every 2 s. | p99 of the whole seconds: 28 to 31 before, and 14 to 21 now |
| A gateway doubles the limit of its light lanes while commits take 32 ms. With a primary that is delayed by 40 ms, that limit had allowed only 25,000 requests/s per loop, and the wait for a turn grew to 244. | That fault of `slow_nodes` four times at 230,000 requests/s, on a busy machine. One run each, with a steal of 29 and 5.6. | p99 of the fault's second: 233 to 354 before, and 110 to 137 now, with no wait for a turn. An overloaded disk can now have twice the queue. |
| A direct read of 32 KiB or more goes through a resident huge page. Reads had the defect that [124](124-huge-page-writes.md) fixed for writes. | Log writes of 32 KiB beside a reader of 1 MiB; the variants alternated every 100 ms. Two runs on a busy machine. | Median write: 0.69 and 0.46 alone, 1.35 and 0.87 before, 0.98 and 0.63 now, at the same read rate |
| The source of a state transfer allocates each response once. | | Not timed |
| The placement of T17's last row, wherever gateways fail and the replicas would have fewer than 3 CPUs each | Above | Above |
| An expired request gets `gap` instead of `busy` ([5040](checks/5040-check-of-the-late-changes.md)). | All replicas paused for 9.5 s, with 64 pipelined clients beside HTTP. Three simultaneous pairs on an overloaded machine. | Longest wait of the requests of the pause's last 0.5 s: 1,763, 2,024 and 1,145 before, and 978, 1,331 and 694 now |

## The other fault workloads

One traced run each on 32 cores, with all changes. None was quiet, and version 0.3 did not run beside them, so the remaining differences may be the host's.
The whole of `failover` and of T17 was not run there again.

| Workload | Steal | Criteria met | Result | Version 0.3, quiet |
| --- | --- | --- | --- | --- |
| `slow_nodes` | 51 | 8 of 13 | Worst second: 108 (105). p99 of 7.6 (5) before any fault, and of 10.5, 10.04 and 24 (10) after the three faults of the primary. | At most 105; 10.5 to 11.8 with a slow disk |
| `stalls` | 21 | 3 of 8 | p99.9: 115, 511 and 1,364 (175, 425, 1,300). p99 afterwards: 38, 10.5 and 24 (10). The backlog of 1 s drains at about 750,000 requests/s, with saturated apply threads. | Within the bounds, except one 453 |
| `zone_outage --gateways 6` | 15 | 5 of 6 | Longest wait: 308. Worst later second: 43 (20). | 216 to 505; 21 to 24 |
| `reconnect_storm` | 34 | 2 of 5 | Longest wait: 1,625 (1,500). p99 of 49 before and 45 after (10). Each gateway collects garbage and has loop delays of 25 to 66 in the storm. | 756 to 926; at most 10.4 after |

## Not fixed

- One resumed replica repaired nothing for 1 s, which is the timeout of a repair request. Its peers had read the log, and probably dropped the responses because their links were not yet open again.
- On a busy machine the two loops of a gateway waited for a CPU for 0.3 to 0.9 s per second, and for 0.1 with `pin_loops`.
