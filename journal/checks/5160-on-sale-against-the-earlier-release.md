# 5160: The on-sale against version 0.3

**Problem.** `on_sale` had a p50 / p99 of 2.5 / 10 ms against 2.2 / 4.0 in version 0.3 ([4070](../4070-prepares-paced-by-execution.md)).
**Its median is now about equal on one machine, and its p99 is still twice as high.** The changes below were not timed between machines.

## Counts

Three replicas together at 280,000 requests/s, in one sample of 1.5 s each on a busy machine.

| | Version 0.3 | 52313a85 | With changes 1 and 2 |
| --- | --- | --- | --- |
| Log writes per replica and second | 2,450 | 1,520 | 2,030 |
| Socket writes, results included, per log write of one replica | 5.9 | 10.4 | 7.5 |
| Context switches, in the same unit | 22 | 34 | 23 |
| Calls of `nanosleep` per second | 900 | 12,300 | 1,400 |

1. **The results file.** Its goroutine slept in a system call, which the runtime counts as running. So it was preempted every 10 ms, and each time the runtime's monitor
   thread returned to its shortest period. That took 4.5% of a replica's CPU time. A worker's loop now writes the file.
2. **Heartbeats.** Version 0.3 announced a commit only to feed consumers. Each prepare now carries the primary's last digest, and a busy cluster sends the backups other reports
   at most every 2 ms. The test that failed with the similar change of [3040](../3040-tail-of-the-on-sale.md) passes; why it failed then is still unknown.

## Options

A temporary build switched eleven options independently and at random every 200 ms, and ignored the first 50 ms. A regression over three quiet runs of 14 s gives each option's own effect.
The runs had 12 generator threads; the same with pinned replica loops; and 10 threads. Neither placement was clearly better. The standard error is 0.06 ms for the p50 and 0.3 ms for the p99.

| Option | Change of p50, ms | Of p99 | Kept |
| --- | --- | --- | --- |
| **Backups submit large log writes with AIO** | -0.22 | -0.59 | Up to 256 KiB, and only with `pin_execution`, which these runs had. Without the pin, [040](../040-wal-write-mode.md) found a longer tail. |
| The replica's loop polls | -0.24 | -0.48 | It exists as `busy_poll`, and occupies a CPU. |
| A gateway's first loop does not coalesce | -0.20 | -0.37 | No: it costs gateway CPU time, which the tour lacks, and was not timed there. |
| Without change 2 | -0.02 | +0.10 | So on one machine that change saves messages, and no measurable time. |
| Encoding has its own thread | +0.01 | -0.21 | No |
| The replica's loop decodes | +0.06 | +0.17 | No |
| Always three execution threads, and three jobs in flight | +0.34 | +0.73 | No |
| The log's thread polls | -0.02 | +0.17 | No |
| Packs at least 500 µs apart | +0.11 | +0.23 | No |
| Without the pacing of 4070 | +0.27 | +0.85 | |
| Without the polling of 4070 | +0.06 | +0.13 | |

## Result

**One run each**, in a row, with phases of 5 s, tracing, and at most 1 s of steal. No run had a violation. Times are in ms.

| | p50 / p99 | Median p99 of 50 ms | `sync` | `execution` | `prepare_wait` | Replicas, µs per request |
| --- | --- | --- | --- | --- | --- | --- |
| Version 0.3 | 2.32 / 5.4 | 3.5 | 0.82 | 0.02 | 0.06 | 10.7 |
| Changes 1 and 2 | 2.37 / 12.6 | 3.5 | 0.89 | 0.08 | 0.11 | 14.8 |
| Also the first three options, and 10 generator threads | 2.22 / 10.6 | 3.4 | 0.76 | 0.09 | 0.10 | 16.3 |

So the steady state is equal, and the p99 comes from a few events:

- **The first 100 ms of a checkpoint** held 69% and 34% of the slowest 1% of the requests in the last two runs. The mean wait for execution was then 2.5 to 4 ms, on all replicas at once. Apply probably has no
  reserve for the undo log and the copy. Version 0.3 took its snapshot without a backlog. Not fixed.
- **The end of a checkpoint**, with a collection in that replica, held 25% in the second run.
- **One gateway is slow for about 200 ms**, with iterations of 8 to 40 ms, in three of five runs of this version and not in the one of 0.3. No gateway collected garbage. The cause is unknown.

The wrong guess was that the additional messages cost the latency. Wake-ups on the path do, and the tail comes from the checkpoints and the gateways.

## The missed targets

| Target | Figure | Profile | Roofline | Attempts |
| --- | --- | --- | --- | --- |
| T1: `on_sale` at 2 / 4 ms | 2.4 / 12.6 above; 1.5 / 5.0 on a fast host (3040). The disk throttles `deployed`. | `sync` 0.9 ms, link 0.6, wait for a pack 0.3, the gateway's sockets 0.3, and the events above | The null server's 0.7 ms, a log write of about 0.5, and two round trips with wake-ups: about 1.5 ms | Page faults and the copy buffer (3040); pacing, polling and pinning (4070); messages, AIO and stages (here) |
| T2: 750,000/s at 20 ms | A p99 of 13 ms in one run of 7 s on a fast host (3040). Not measured again. | The apply thread, then the CPUs of the gateways and the generator ([411](../411-on-sale-rate.md)) | 1,330 ns per request. Apply takes 700 in a replay and 1,500 on a slow host, whose gateways and generator would need 27 of 32 CPUs. | [Prefetching](../3000-prefetch-pipeline.md); [apply's cost](4071-cost-of-named-seats.md); staged execution (4070 and here) |
| T3: 2,500,000/s pipelined | 1,300,000/s at 11.5 ms, and 1,650,000 at 300 (3040). Not measured again. | Flat (4071) | About 275 ns per request; the target leaves 400 | [Background writes](../412-pipelined-rate.md); prefetching (3000); the eleven changes of 4071 |
| T9: the null server's + 8 / + 10 ms | + 10 to 12 / + 13 to 14 ([2200](2200-tour-on-separate-machines.md)). On contended hosts 29 / 142, against 17 / 95 in version 0.3 and 4.4 / 68. | `sync` 5.0 to 5.6 ms, link 3.3 to 3.9, wait for a pack 1.6 to 1.9. Contended hosts add 2.1 for execution. | Two idle round trips of 2 ms, a log write and half a pack interval: about + 5.5 ms | [Execution before the commit](../2301-backups-execute-before-the-commit.md); a model of the direct report (2301); [the pack interval](../301-pack-interval.md); change 2 |
