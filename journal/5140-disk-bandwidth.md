# 5140: The disk's bandwidth, and the tail

**Problem.** `deployed` with an archive had a p99 of 55 to 914 ms against a target of 8, and `sync` became slow in the middle of each run
([4050](4050-tail-of-the-tour.md)). **The target is still missed.** Three replicas and the archive write more than their one disk sustains.

## Method

A temporary trace recorded each read, write, sync, truncation and deletion of `storage/vfs` with its file, size and duration, beside the
counters of the block device. The profile is from a busy machine, and the rest from an idle one of 32 vCPUs. Each figure is one run, and the disk's rate varied between them.

## Roofline

| Probe with direct writes | Result |
| --- | --- |
| A write of 4, 64 and 256 KiB, p50 | 54, 79 and 116 µs, and 60 µs for its flush |
| New blocks, in each of 14 seconds, MiB/s | 1,778, 1,868, 2,696, 825, 613, 577, 463, 470, 541, 456, 581, 967, 529, 492 |
| The same GiB again and again | Up to 3,059 MiB/s |

So the device acts as a write-back cache of about 6 GB before a disk of 400 to 550 MB/s. Once the cache is full, every request waits, also the log's.

## Profile

MB/s at the peak, for all three replicas, while the disk keeps up. The load is 400,000 requests/s, so 100 MB/s are 83 bytes per request and replica.

| Writer | `deployed` | `tour` | Requests per second in `deployed` |
| --- | --- | --- | --- |
| Log | 304 | 171 | 2,300 to 5,000 writes, each with a flush. Padding is under 4%. |
| Recorded changes | 166 | 21 | 770 writes and 8 syncs |
| Checkpoints | 71 | 263 | 290 writes |
| One archive store, which is also read back | 87 | 36 | 340 writes, 340 reads and 14 syncs |
| Zeros, once the reserve is used up | 19 | 17 | 70 writes |
| Segment switches and directories | Under 1 | Under 1 | 56 syncs |
| **Sum, and the device's counter** | **647**, 600 to 708 | **508**, 520 | |

Before the load, the [reserve](193-log-reserve.md) adds 6 GB of zeros within 5 s, which fill the cache. All of this I/O is direct, so the page cache writes nothing back.
This file system has no journal, and a run on the idle machine discarded at most 7 MB. `archive_directory` is one store per replica, and takes 224 MB/s instead of 87. Earlier figures with it describe three archives.

Version 0.3 writes 491 MB/s in `deployed`, against 541 now, after the same zeros: 292 of log, 168 of recorded changes and 31 of checkpoints. So only the checkpoints have grown.
After a backlog one now has 75 MB of seats, 55 of cached replies and 55 of ended holds.

**The slow seconds are those of the full cache.** Before them a log write has a p50 of 0.4 to 0.6 ms and a p99 of 2 to 3, also during a checkpoint. In them it has 5 to 25 and 20 to 100.
The log then gets 285 of its 304 MB/s, so a backlog grows. The archive's lag reaches 6 to 11 s, and the recorded changes get gaps.

## Attempts

| `deployed` with one store, steal in CPU-seconds | Seconds until the log is slow | p50 / p99, ms | Outcome |
| --- | --- | --- | --- |
| Unchanged, 3.5 | 7 | 27 / 685 | |
| 1. No reserve beyond two files, 1.8 and 1.4 | 14, 14 | 5.4 / 784, 5.3 / 438 | Rejected. A write that extends a file takes 0.6 to 0.7 ms instead of 0.4, and overlaps no other. |
| 2. The newest file of the reserve first, 12 | 13 | 10.5 / 586 | **Kept.** The log replaces zeros that are still in the cache. |
| 3. That, and zeros at 160 instead of 384 MiB/s, 2.2 | 11 | 16 / 876 | Rejected: no gain |
| 4. After a write of over 2 ms, checkpoints and uploads wait for four times the excess, 2.3 | 9 | 13 / 224 | Rejected. Checkpoints fell from 63 to 41 MB/s, but on a disk that is always slow they would take several times as long. |
| 5. As a bound, no file of recorded changes is written, 65 | 14 | 14 / 2,180 | That host sustained only 405 MB/s. A lagging consumer would need a replay. |

**6. Checkpoints are spaced by their size. Kept.** In `tour` the primary [added](bugs/274-execution-time.md) so many that there was one every 4 s.
Each wrote up to 470 MB per replica, twice the log that it replaced, and all replicas wrote an added one at once. Half of it is the segments of cached replies.
Now an added one waits for 1 s per 48 MiB of the last, between 4 and 12 s. At the peak they are now 10 s or more apart, **so a restart there replays up to three times as much.**
`deployed` had no added checkpoints, and nothing changes below 192 MiB.

| `tour`, steal | Checkpoints, MB/s | Device, MB/s | Peak p50 / p99, ms | Archive's lag, s |
| --- | --- | --- | --- | --- |
| Before, 34 | 208 | 441 | 39 / 867 | 4.7 |
| After, 3 | 118 | 349 | 12 / 192 | 1.4 |

The bytes compare, but the latencies also reflect the steal. The longer replay was not timed. One `tour_faults` on a busy machine acknowledged every request,
with a longest stall of 228 ms, and missed its latency criteria as before.

## Wrong guesses, and what remains

- The 17th second looked like the end of the reserve, which lasts that long. The slow seconds also begin while the log still overwrites it.
- A segment switch is seven requests in a row, and stops one replica's log for 6 to 9 ms three times per second, or up to 100 ms on the full cache. The replicas mostly switch at different times. It is unchanged.
- Compression gains little, because most bytes of an event are random. S2 leaves over 0.8 of the log, and 0.5 to 0.8 of a checkpoint, whose stored bytes define the state hash.
- **A faster disk alone would not meet the target.** Before the log became slow, each second's p99 in the quiet runs was 6 to 63 ms, while that of a log write was 1 to 5.
- With a disk per replica, each needs about 180 MB/s, and the uploader's 270. That layout was not measured.
