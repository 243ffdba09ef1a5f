# 120: Executing a prepare while it replicates

## Problem

At 400,000 requests/s an execution job took 1.0 ms on average, with a p99 of 4 to 8 ms (005), after a commit of 1.6 ms. I
expected slow code. A profile of the primary shows 0.78 µs of CPU per request, so 160 µs for a prepare of 200. The rest is
waiting: for the prepares that the same sync committed, and for a CPU after each of two wake-ups. Twice as fast an executor
would gain 0.1 ms. So execution had to leave the critical path instead.

## Options

| Option | Verdict |
| --- | --- |
| Decode before the commit | At most a sixth of the CPU time, and none of the waits. Not built. |
| Execute before the commit, with an undo log | An undo entry per write doubled the apply time in 032, on every prepare, to serve a rare view change. Not built. |
| **Execute before the commit; roll back by loading the checkpoint and replaying the log** | Chosen. Nothing in the normal case. A deposed primary pays what a restart costs, while it still votes and acknowledges. |

Everything that execution produces waits in a queue until the op is committed: results, the feed's changes and statistics. A
checkpoint's prepare is not executed early, so no snapshot holds uncommitted state. After a view change the replica compares
the checksum of its last executed prepare with its log; the chain covers the earlier ones. Prepares that survive cost no rollback.

Two things were easy to miss. A replica that is about to roll back must report its checkpoint's offset, or it becomes primary
and clients wait for the replay. And the change feed gave a new consumer the last *started* op as its offset; if that op is
discarded, the consumer misses the changes that later take its number. It now gets the last committed one.

## Measurements

`on_sale`, 3 or 4 s phases, alternating on an otherwise idle machine; p50 / p99 ms. CPU per request did not change.

| | Off | On | On, and on the loop only up to 16 KiB |
| --- | --- | --- | --- |
| Series 1, with a sampler running | 7.2 / 21.1, 8.6 / 21.7, 6.4 / 22.4 | 6.0 / 81 (the machine's first run), 5.1 / 16.1, 5.6 / 14.5 | |
| Series 2 | 5.1 / 13.0, 4.6 / 12.5, 3.8 / 13.7 | 3.8 / 12.5, 3.3 / 11.0, 3.4 / 10.8 | 3.9 / 11.6, 3.2 / 10.2, 3.5 / 12.0 |
| `trickle` at 100 requests/s, p50 | 1.05, 0.98 | 1.05, 1.03 | |

`failover.json` pauses a busy primary, the case that needs a rollback. All its criteria held in two runs with and one without: the stall
at the pause was 298 and 292 ms against 293. The p99 of the whole run was 1,510 ms (again a machine's first run) and 156 ms against 160.

## Checking

The simulator turns it on in three of four seeds, and 2,500 seeds made 329 rollbacks. Publishing before the commit fails
within 20 seeds, and skipping the checksum comparison within 400.
