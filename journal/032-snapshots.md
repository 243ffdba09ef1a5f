# Snapshots without stalling execution

## Problem

A checkpoint needs the state at one op while execution goes on at 1.8 million events/s or more, each
with several random writes. The state is up to 1 GiB and the process may use 2 GiB. The checkpoint is
written at 256 MiB/s, so it lasts from 0.5 to 4 s.

## Options

The first four are estimates from probes: on this virtual machine a load beyond the 1 MiB L2 cache takes
200 to 350 ns, a prefetched line 8 to 10 ns, a 4 KiB page fault 2.7 µs, and a huge page fault 0.2 ms, or
6 ms if the host has not backed that memory yet.

| Option | Why not |
| --- | --- |
| Copy everything in the apply thread | A stall of 100 ms per GiB |
| `fork` | Not possible in Go, and a page fault per first write |
| Copy a 64 KiB chunk on its first write | About 10 µs each. Random writes reach nearly all of 16,000 chunks within the first 50,000 events: the same stall. |
| Copy 4 KiB on the first write | Up to 260,000 copies, most in the first second, and up to 1 GiB of extra memory |
| **Save only the written element in an undo log** | Chosen. The element is in the cache anyway and the log is sequential. |

The reader copies a chunk while the writer may modify it, then overwrites the copy with the chunk's undo
entries. So neither side takes a lock, and a descheduled reader cannot block the writer.

## Measurements

On-sale traffic, 60,000 sessions, 2,800 dirty chunks, median apply time in ns per event, three runs of
each version side by side on a loaded machine. Without a snapshot the same build took 217 to 240.

| Version | No chunk copied yet (`DuringSnapshot`) | Whole paced checkpoint (`DuringCheckpoint`) | Undo log |
| --- | --- | --- | --- |
| Undo log, entries linked by compare-and-swap | 432, 477, 487 | 354, 354, 367 | 38 MiB |
| Plain store on amd64 instead | 426, 429, 460 | | |
| Prefetch the element's "saved" bit | 414, 438, 442 | 319, 345, 358 | 38 MiB |
| Copy ahead into a 256 MiB buffer | the same | **227, 236, 242** | 2 MiB |

Wrong guess: that an undo entry would cost about 5 ns and could stay on for a whole checkpoint. An event
writes to half a dozen arrays, and the slow path doubled the apply time. The profile blamed the
compare-and-swap (9%) and the bitmap (15%), but removing both gained under 10%: they were partly waiting
for cache misses that other instructions then waited for. What worked was to shorten the slow period. The
reader now copies at memory speed first and writes at the paced rate afterwards. Arrays with few dirty
chunks go first, because headers, indexes and sessions get the most writes per chunk.

`BeginSnapshot` takes at most 150 to 300 µs for 2,800 chunks, with cold caches.

## Bounds

With more than 256 MiB dirty, the rest stays pending while the first part is written. The undo log holds
each element once and is limited to 256 MiB. Aborting the snapshot at the limit could starve checkpoints
for as long as the load lasts, so the writer waits instead; to make that rare, the checkpoint drops its
rate limit when the log is half full.

`BenchmarkSnapshotOfOneGiB` is the worst case. It normally ends with 132 MiB of undo log and no wait. One
run filled the log and stalled the writer for 773 ms, and another reached 226 MiB. Both runs took far
longer overall, as when the host has not backed the memory, so the probable cause is that the reader was taking the first page faults
of its two buffers. Those buffers are now made resident in the background as chunks become dirty. In three
pairs of runs the log then stayed at 132 MiB, including the pair with 226, and in the on-sale benchmark it
fell from 2.4 to 5.9 MiB to 0.5 to 2.0.

`Mutate` was 6 units over the compiler's inlining budget. Passing the slow path as a function parameter
brought it from 86 to 48.
