# 130: Review of the speed changes

An independent review of entries 120 to 124, of the page fault, pinning and transport changes, and of the buffer pool. It found
no wrong answer, no divergence and no lost data. It found six other defects. Each was first reproduced.

| Defect | Seen in the test | Fix |
| --- | --- | --- |
| A gateway wrote to at most 12 connections per iteration, however long the iteration was. | See below: a few busy clients starved all others. | An iteration also writes to an eighth of the waiting connections. |
| The bound on a checkpoint write was its buffer's capacity, which huge pages raised. | Writes of 2 MiB instead of 256 KiB, ahead of the log's writes in the disk's queue. | The bound is explicit. |
| A full buffer pool refused every buffer, so the large ones of an overload filled it for good. | One allocation per small buffer from then on, and so collections again. | The size that holds the most bytes gives up a buffer. |
| A rollback lowered the change feed's committed op, and left a discarded op to wait for. | Consumers of recorded ops waited for the replay, and a status call took 250 ms. | That op never falls, and the discarded one is forgotten. |
| 100 ms without events counted as an idle cluster. | A view change in a sale made every replica touch 256 MiB and collect garbage. | Traffic postpones the next prefault by a minute. |
| The watermark's mapping held its lock, and a mapping can outlast its process. | `test/promises -seed 71`: a start right after a kill was refused, "locked by another process". | A descriptor of its own holds the lock. |

## The bounded flush

One null-server loop, 2,000 clients with 20,000 requests/s in all for 2 s, and some clients that send pings without pause and read
the pongs. p50 / p99 of the 2,000 in ms, one run each.

| Pinging clients | No bound | 12 per iteration | 12, or an eighth of the backlog |
| --- | --- | --- | --- |
| 0 | 0.4 / 2.6 | 0.4 / 7.4 | 0.5 / 5.7 |
| 8 | 2.7 / 10 | 1,290 / 2,439 | 17 / 37 |
| 32 | 9.5 / 28 | 7,088 / 13,950 | 56 / 89 |

The middle column grows with the duration of the run. With the fix a reply waits for about eight iterations, so such clients still
cost the others more than without a bound. Up to 103 waiting connections the fix changes nothing. Nine alternating pairs of
`on_sale` runs showed no difference, but on a machine so busy that p99 varied from 8 to 178 ms.

## The watermark's lock

The promise check failed once and passed with the same seed. A script then killed a replica 40 to 100 ms after its start, reaped it, and
tried the lock: it was still held in 20 of 40 runs, for 18 to 154 ms, and in 40 of 40 while another process read `/proc/PID/smaps_rollup`.
A small program with the same lock and mapping did not show it. After the fix the count is 0 of 160.

## Attempts that found nothing

- **Rollbacks under load.** 13 pauses and partitions of the primary at 600,000 requests/s, with 2% duplicates and 43 checkpoints,
  made 12 rollbacks. All checks passed, and no stall exceeded 296 ms.
- **Two writers in the store.** The race detector ignores mapped memory, so `TestPipelinedStagesMatchSerialExecution` runs the three
  threads on a store in the Go heap, during a snapshot, and compares results and checkpoints with serial execution.
- **State outside the store.** A run's scratch event keeps the user data of an earlier hold, but no release or lookup reads it.
- **Recycled prepares.** No log write, execution job, repair buffer or link can hold a prepare when it is released.
- **The loop's shared ciphertext buffer.** Whatever the socket refuses is copied before the next connection encrypts.
- **Changed tests** are as strict as before. The session model's inline reply grew from 8 to 9 results with the layout.
  `TestDivergedPrimaryRejoinsWithOneStateTransfer` counts a second later, which also exposes a late second transfer.

## Wrong guess

A stall of 4.5 s with `--random-faults --seed 3` looked like a hung rollback. Two replicas were still replaying after a restart when
the third lost power, on an overloaded machine. Alone the run stalls for 1.7 s.

## What stays

- If every live replica is rolling back or has just restarted, clients wait for one replay. That takes three primary faults within
  the time of a replay; `speculative_execution = false` avoids it.
- Entries 121 to 123 changed the pack encoding and the checkpoint layout within format version 1. A data directory, archive or backup
  from before them must not be reused.
- The simulator encodes each message at once, so only real processes exercise `HasUnsentPrepares`. A mistake there fails the
  receiver's checksum.
- A killed backup's last AIO write can, in principle, complete after its restart has begun. The new segment of every start voids it;
  no test delays a write that long.
