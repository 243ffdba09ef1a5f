# 177: Delivery at commit

## Problem

A hold reached a consumer after a steady 40 ms. Consumers read from a backup, which learned of a commit with the next prepare or the
heartbeat, every 40 ms. The stream then slept 1 ms before each write.

## Changes

The machine was shared with a load average of 35 to 65, so the table has the lowest of three or four runs. A prepare has 600 changes in orders of 1 to 8 seats.

| Change | Gain by itself |
| --- | --- |
| While it has consumers, the primary sends a heartbeat when a commit empties its pipeline. | Up to 40 ms on an idle cluster. A busy pipeline sends none. |
| That heartbeat may overtake the prepare on the slower backup, which now applies it when the prepare arrives. | The same, for that backup. `TestBackupsExecuteAnIdleCommitWithoutAHeartbeat` covers both. |
| The stream sleeps after a write instead of before. | 1 ms for the first change after a pause |
| The apply thread swaps its buffer of changes, and the event loop queues it. A stream or an encoder goroutine encodes it. | The encoding, 9.2 ns per change, and two copies leave those threads. They keep 73 ns per prepare. |
| Readers copy from the pages, so pages are reused. | No garbage, instead of twice 21 bytes per change. Adding and copying take 3.0 ns per change. |
| The client decodes into the batch instead of a buffer that it clones. | None: 82 against 84 ns per change. Fresh memory and its collection dominate. It is the basis of the next row. |
| `Subscription.Release` reuses a batch's memory. | 84 to 21 ns per change, and 175 to 0 bytes |

Describing the changes inside the state machine costs about 15 ns per event (`BenchmarkOnSale`: 84 against 99) and was not changed. The microbenchmarks do not show
the cache misses of a buffer that returns from another core.

At 4.5 million changes/s, a bound for 1,000,000 requests/s, a consumer decodes with 38% of a core, or 10% with `Release`, and a replica encodes and copies with 6%.

`packlog bench --workload workloads/deployed.json --share-cpus --clients 400`, one run each on that machine, had a feed lag p99 of 3.0 ms at 200
requests/s and 8.9 ms at 40,000, where the requests' own p99 was 7 and 22 ms.

The buffers were first kept in a `sync.Pool` inside the recorder. The runtime's list of pools then kept each simulated cluster reachable for two
collections, so the heap of a run of many seeds grew without bound, to 14 GB within a minute. A bounded channel replaced it.

## Not chosen

| Option | Why not |
| --- | --- |
| Read from the primary | It saves a hop, and puts TLS and a socket write per millisecond on the busiest machine. |
| A message for every commit | Two more packets per prepare (entry 007), where the next prepare carries the commit anyway |
| Backups execute before the commit | Rollbacks on every replica, for the time of one execution |
