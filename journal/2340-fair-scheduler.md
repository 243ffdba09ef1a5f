# One fair scheduler in the gateway

**Problem.** A flood filled the gateways' queues (4 MiB per loop) and the primary's window (64 MiB), where nothing can be
reordered. Fans beside 2,000 bot connections had a p99 of 335 to 662 ms.

**Decision.** Each loop bounds the cost that a credential has in flight by a delay-based window. All requests have one
latency, so shares of what is in flight are shares of throughput, and a light credential needs no queue at all. All
gateways see the primary's queue, so they need no messages. Scheduling in the primary was rejected: packs are compressed and
already at the backups, and it does nothing for a gateway whose own CPU is the bottleneck. The price is that a credential
gets a share only of the loops that it uses.

## What failed

The first four rows are from the model in `scheduler_test.go`.

| Attempt | Result | Now |
| --- | --- | --- |
| The lowest latency of an interval as the signal | A window leaves as one burst, whose first pack sees no queue. Windows swung from 4,096 to 376,000, and fans waited 57 ms. | Every reply counts, weighted per round trip: 10 ms |
| One fixed target | A loop whose base estimate is slightly lower is pushed to its minimum. | The target falls with the root of the window, as in Swift. |
| A deep queue at a gateway that sees only bots | Clients of other gateways waited 25 to 49 ms. | The primary decides, from a tag on each pack. |
| Halving the window to measure the base latency again | A wrong base settles at 12 ms (fans 26 ms). | A third, briefly, at the same logged second everywhere |
| Always a short queue | `overload` fell from 814,000 to 852,000/s to 512,000 to 694,000. | 80 ms more for a lone flood |
| The same signal for HTTP | Handlers used every CPU first. Fans' steady p99 was 133 to 167 ms. | The loop's own delays count five times. |

## Measurements

32 cores, floods of 3 to 6 s, three runs each. Columns with two figures alternated. The host took 0 to 47 CPU-seconds per run.

| | Before | After |
| --- | --- | --- |
| Flood with named seats: p99 of the fans' confirms, ms | 642, 293, 330 | 27, 53, 31 |
| `tour_flood`: fans' p99 after the first second | | 29, 21, 20 |
| The same with one credential | | 25, 21, 20 |
| Both, with the first second | | 71 to 217; the generator lagged by 74 to 100 |
| 10,000 HTTP bots: fans' p99 after the first second | 439, 292, 331 | 34, 42, 38 |
| The same with the first second | 418, 295, 347 | 166, 136, 154 |
| Gateway µs per request without a flood, at 150,000/s | 27.1, 26.8, 26.7 | 26.5, 27.2, 26.2 |
| The same at 400,000/s | 13.9, 14.0, 13.8 | 13.9, 14.2, 13.9 |
| `overload`, thousands per second | 739, 855, 795 | 624, 683, 665 |

The first row and the CPU times are of an earlier build without the tag. The last row is no clean comparison: the benchmark
had meanwhile changed from 8 gateways to 6. Neither side meets the 900,000/s of `overload` on that machine, and
`tour_flood` does not meet its criteria yet.

## The refusal

A gateway cannot know whether another one has logged a copy of a request. So a refusal concerns one copy, and clients
count copies. A limit makes the client resend the same sequence after a pause, which keeps the order; failing at once would
fail every second call of a sequential caller at its limit.
