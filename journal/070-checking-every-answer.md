# Checking every answer

## Problem

Every timed run must be checked exactly: 30 million requests in 12 s for `pipelined`, and 1.4 billion in the one-hour soak. The clients are in
many processes, some outcomes are unknown, and the checks must cost neither latency nor a false violation.

## Options

| Option | Verdict |
| --- | --- |
| Keep the history and run porcupine per seat afterwards | 100 bytes per request is 140 GB for the soak, and the search is exponential during a stall. Kept as the independent offline check: 2.4 million events with random faults take 3 s. |
| Ownership intervals per seat, from send and acknowledgement times | Needs nothing from the cluster, but gives only necessary conditions. It cannot see a double apply, because a repeated hold is idempotent, nor the order within a session. Not built. |
| Multiset hashes of the consumed and produced seat versions | Constant memory, but it cannot check rejections, lookups or real time, and it cannot say what went wrong. Not built. |
| A version per seat in each result | Exact per seat, but it sorts events instead of requests, adds state to each seat, and says nothing across seats. Not built. |
| **The cluster's event count in each result** | Chosen. It costs 4 bytes per result and one counter. |

With that count the cluster states a linearization, and verifying one is linear: sort, replay on a flat array, and compare with real time and with each
client's order. Because the count is dense, an event executed twice is a gap and a lost one is an overlap, even for a lookup.

## Details that matter

- **Watermarks bound the memory.** Each stream promises that everything scheduled before time W is delivered. Whatever precedes a request acknowledged
  before W was sent before W, so that prefix can be replayed and dropped. A request is abandoned after two minutes so that no client holds W back for ever.
- **Unknown writes are applied lazily**, when a result cannot be explained without them. At most two can follow each other on a seat, because a client that never saw its hold never releases it. So there is no search.
- **Partial application** of an unknown write shows only if the applied seat is read before the other one. The final read therefore reads those seats twice.
- **A 32-bit owner** would have collided about once in four soaks if the model had used it to recognize a repeated hold (10^9 conflicts at 2^-32). It is
  compared only where equality is expected.
- **Metrics come from the same records**, in the coordinator. The first plan had histograms in each worker, but the bounds of an interval depend on when
  a fault completes, which only the coordinator knows. The price is 16 bytes for each dropped request.

## Cost

CPU time of the coordinator on the shared development machine, from profiles of single runs.

| Change | Effect |
| --- | --- |
| First version | 1.45 µs per request at 400,000/s: 0.77 replay (half of it cache misses on the seats), 0.23 metrics. Too slow for one thread at 2.5 million/s. |
| Sort packed integers, and prefetch requests, events and seats in batches of 64 | 1.10 µs per request at 400,000/s. The two were not measured apart. |
| Replay every 50 ms of watermark | A mistake. In overload the watermark lags by the queue timeout, and each replay rescanned the whole backlog: 2.0 s of 13 s. The interval now grows with the backlog. |

The checker's thread runs at a lower priority, so that a measured process preempts it.

## Evidence

300 random correct histories, with overlap, unknown outcomes, skewed clocks and wrapping positions, pass both checkers. Each of 22 corruptions fails the check that it belongs to.
