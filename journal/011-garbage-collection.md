# 011: Garbage collection and the last stalls

## Problem

After entries 004 and 010 a full `on_sale` had a p99 of 5.5 to 8.3 ms. p99 is 5 ms if at most 80,000 of the 8 million requests
are slower than that. Temporary code logged the slow requests, long iterations, slow commits, collections and checkpoints
on one clock, and a script grouped the slow requests into bursts. Two quiet runs had 137,000 and 120,000:

| Cause, by coincidence in time | Slow requests, thousands | Change |
| --- | --- | --- |
| A collection in a replica, once a second; each delayed commits by 3 to 6 ms | 35, 25 | Packs, prepares and results come from a pool |
| The start of a checkpoint, when all three replicas copy 190 MB | 49, 22 | None. `sched_yield` after every 16 copied chunks gave 4.7 ms in one quiet run, and no difference in four noisy pairs; it was not kept. |
| An apply thread that waits 3 to 6 ms behind another thread | 20, 45 | `replica.pin_execution` |
| The generator stops for 7 to 21 ms | 5, 6 | Its timer heap gained a stale entry per request, and was copied as it grew. An idle client now reuses its entry. |

With the pool and the timers, one quiet run had a p99 of 5.6 ms; the two were not timed apart. Pinning execution then cut
the jobs above 2 ms from 0.3 to 0.1%, and gave p99 5.4 and 4.6 ms. The traces show no collection in a replica any more.
Pinning the replica's loop as well had been worse (entry 004), because it left two CPUs for everything else.

## The pool

Entry 005 had rejected pooling because it seemed to need reference counts. It does not: a prepare is recycled when the protocol
evicts it from its cache, and only if it is executed and no link to a peer has unsent bytes. In every other case it is left to
the collector. So a slow peer or a backlog costs collections, and never correctness. The simulator runs with the pool and with
caches down to zero bytes. Copies from gateways under fan-out are not pooled.

## Wrong guess

I took the generator's stalls for a side effect of the tracing, which wrote a line per slow request. An allocation profile showed the heap.
