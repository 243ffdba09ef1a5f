# 402: The latency of `deployed`

**The targets of 2 ms at p50 and 4 ms at p99 are missed.** Figures are in ms, on 32 virtual CPUs of which two also ran
compilers. The machine was slower than in [350](checks/350-workload-measurements.md): release 2924e55 answered a lone request in 1.8 instead of 1.3.

The one full run after the changes had 19 CPU-seconds of steal: p50 3.6, p99 22, p99.9 56, and a feed lag of 5.7 at p99.
Two quiet runs also miss their bounds, and were not traced. `stadium` had a p50 of 2.1 and a p99 of 25, with a worst second of 234.
`deployed` with an archive on the same disk, for 12 s, had 4.9 and 231, while the generator lagged by 121 at p99.

## Profile and roofline

| Mean at 400,000 requests/s | Steal about 0.1 CPU-s/s | About 1 CPU-s/s | Estimated floor |
| --- | --- | --- | --- |
| In the gateway's socket | 0.23 | 0.24 | 0.1: half of the coalescing interval |
| Wait for a pack | 0.37 | 0.41 | 0.13: half of `min_pack_interval` |
| To the primary and back | 0.72 | 0.79 | 0.3: two sends, a wake-up and coalescing |
| Wait for a prepare | 0.13 | 0.21 | 0 |
| Prepare to commit | 1.19 | 1.86 | 0.55: three bare writers take 0.37 ([193](193-log-reserve.md)), plus two messages |
| Execution after the commit | 0.07 | 0.04 | 0 |
| Reply | 0.25 | 0.29 | 0.1 |

With about 0.3 in the generator, the floor of the median is 1.5. In a trace of one second, the disk's one queue took 11,000
writes and 5,200 flushes, with means of 0.13 and 0.09. A replica's thread started 0.05 to 0.09 after its wake-up. The commit is
the longest stage of 43% of the requests above 4 ms in the first column, and of 82% in the second.

## Checkpoints were written twice

The soak wrote 70 checkpoints where its log size gives about 43. The rule of [274](bugs/274-execution-time.md) was also evaluated at the op
of a regular checkpoint. There the next one is a whole interval away, so the rule often requested another, which is not staggered.
`TestFrequentCheckpointsByLogSizeGetNoAdditionalOnes` found one a single prepare after the regular one. With the fix the soak wrote 45.
Its p99 fell from 26 to 22 and its p99.9 from 78 to 54, but the steal fell too, from 76 to 49 CPU-seconds.

## Attempts

Variants alternated every 2 s in one run, before that fix. The host took at most 0.3 CPU-seconds per phase.

| Variant | p50 | p99 | Replica µs per request |
| --- | --- | --- | --- |
| Default | 3.4, 3.1, 2.5 | 444, 24, 10 | 12.6, 12.3, 11.8 |
| Two prepares and one log write in flight | 2.7, 3.0, 3.5 | 9, 19, 16 | 10.7, 10.7, 11.8 |
| Backups execute four prepares per wake-up | 3.2, 3.0, 3.0 | 32, 11, 37 | 12.6, 11.8, 11.7 |
| AIO for writes of any size on backups | 3.1, 4.2, 2.6 | 36, 30, 23 | 12.5, 12.0, 12.2 |
| No writes of the feed's files, as an upper bound | 2.7, 3.8, 2.6 | 13, 57, 11 | 12.6, 11.6, 12.8 |
| A pack interval that ignores the link time | 3.0, 3.4, 2.7 | 699, 25, 16 | 12.7, 11.2, 12.1 |

None moves the latency beyond the noise, and none was kept. Earlier attempts are in [004](004-thread-placement.md), [040](040-wal-write-mode.md),
[310](310-checkpoint-pacing.md), [311](311-log-writes-in-flight.md) and [313](313-collections-at-peak.md).

## The replicas' CPU time

They take 1.2 µs per request more than 2924e55. System calls are 42% of the primary's profile, and most are per prepare or per write.
In `sell_out` a prepare holds 96 requests, and 198 in the release. A second run, after the fix, with 0.9 to 3.6 CPU-seconds of steal per phase:

| Prepares, writes in flight | Replica µs per request | p50 |
| --- | --- | --- |
| **4, 4** | 12.0, 11.9, 11.1, 10.3, 11.2 | 3.3, 2.9, 3.8, 4.9, 4.0 |
| 2, 4 | 11.2, 11.6, 11.1, 11.0, 10.5 | 3.2, 3.2, 4.6, 4.3, 2.8 |
| 2, 1, as in the release | 10.5, 10.4, 10.4, 10.3, 10.2 | 3.4, 3.5, 4.8, 6.6, 6.7 |

So about 1 µs is the cost of overlapping writes. They stay, because they save 2 ms on a slow disk (311).

## `sell_out`

The suspected regression was neither confirmed nor refuted. The runs were minutes apart.

| | p99 in `opening` | In `sold_out` | Its last eight seconds | Steal, CPU-s |
| --- | --- | --- | --- | --- |
| Before the checkpoint fix | 143 | 11.3 | 7.8 to 25 | 1.0 |
| 2924e55, with a view change | 520 | 101 | 6.8 to 8.7 | Not reported |
| Before the checkpoint fix | 222 | 33 | 10 to 65 | 21 |
| After it | 146 | 62 | Not examined | 2.8 |

The new code wrote three checkpoints, two after the fix, and the release one. The 60,000 simultaneous requests of `opening` delay the generator itself by 69 to 84 at p99.
