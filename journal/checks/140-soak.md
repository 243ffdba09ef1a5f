# 140: Why `soak` failed

## Problem

[Entry 132](132-release-checks.md) left two suspicions: a leak, and the placement of 29 event loops on 32 CPUs.
A repeat of 300 s had a p99 of 132 ms and an RSS growth ratio of 1.03.

## Latency

The gateways' own histograms had a p99 of 16 ms, so requests waited before a gateway read them. `perf record` by CPU and
100 ms window showed why: two loops shared one CPU, half each, for up to 700 ms, while 30% of the machine was idle. A loop needs
62 to 66% of a CPU, so both fell behind for as long as that lasted. It was worse when the host stole CPU time.

`bench` pinned loops only if 8 CPUs remained for the replicas. p99 and worst second in ms, with the run's CPU-seconds of steal:

| | 25 s | 60 s |
| --- | --- | --- |
| Nothing pinned | 9.0, 37 (1) | 50, 156 (34) |
| Loops pinned, replicas on the remaining 3 CPUs | 4,330, 6,360 (0) | |
| 14 gateways instead of 16, replicas on the remaining 5 | 14, 38 (2) | 70, 181 (22) |
| 14 gateways, replicas on all CPUs | 11, 52 (2) | 20, 49 (82) |
| **16 gateways, replicas on all CPUs** | 11, 36 (14) | 8.6, 25 (8) |

So the loops are pinned whenever there is a CPU for each. On a quiet host that gains nothing. This is a change of the
benchmark; a deployment gets the same from `gateway.pin_loops`.

## The hour

One run on cbc20c7, with 403 CPU-seconds of steal and a few builds at idle priority beside it: 1.44 billion requests, all acknowledged
and checked, 537 checkpoints, p99 11.6 ms.

| MiB | Minute 1 | Minute 7 | Minute 31 | Minute 59 |
| --- | --- | --- | --- | --- |
| Highest RSS of a replica | 1,233 | 1,294 | 1,331 | 1,366 |
| Data directory | 4,528 | 4,540 | 4,566 | 4,596 |

The growth ratio is 1.04. After the first minutes, memory rises by 1.4 MiB a minute and the disk, which holds only state and a
fixed amount of log, by 1.1. That fits the 11,000 seats that the workload sells per minute; it was not broken down further.

**The worst second, 97 ms, misses the limit of 50**, as do 23 others. They were not traced. In the 60 s runs with all CPUs, the slowest
seconds had a sync above 32 ms on the disk that all three replicas share, or a stall of one gateway. Loops use 19 of the 32 CPUs, so a stall
drains at half the rate at which it builds up.

## Wrong guesses

p99 rose during the first minute, so I looked for something that grows: the generator's timers, TCP keep-alives and delayed
acknowledgements, collections. Together they were under 2% of the CPU. The host had simply become busier.
