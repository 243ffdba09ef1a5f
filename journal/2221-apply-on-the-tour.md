# The apply thread on the tour's mix

6,000,000 requests/s leave 160 ns per request. `BenchmarkTour` in `internal/ticketing/inventory` runs the mix of
`tour_pipelined` on the state machine alone, with the sweep and the prefetch. **The target is not met.**

## Roofline (calculated)

With 10 ns for a cache miss that overlaps others, 90 ns for one that does not, and 10 instructions per ns:

| Request | Share | Misses | Instructions, about | ns | Weighted |
| --- | --- | --- | --- | --- | --- |
| Rejected hold in a show | 0.43 | 5: the bucket and a node of reservations, two buckets of ended holds, tombstones | 500 | 100 | 43 |
| Rejected hold of named seats | 0.09 | 8 | 500 | 130 | 12 |
| Count; seat lookup | 0.44 | 4 | 200 | 60 | 26 |
| Successful hold, with its release or expiry | 0.025 | 30, of which 10 depend on the search | 8,000 | 1,900 | 48 |

That is about 130 ns. The target needs nearly all misses to overlap. The five of a rejection are the price of a true
status: only they tell a new hold from the redelivery of one that exists or has ended.

## Measured

The machine had a load of 120 to 230 on 32 cores, so only ratios within a row mean something. In such a run
`BenchmarkOnSale/seats=10M` took 226 ns per event.

| | ns per request, mean; median |
| --- | --- |
| The mix before and after each kind of event prefetches only its own tables; one concurrent pair | 2,020; 1,630 and 1,471; 1,188 |
| A rejection in 4, 100 and 4,000 sections; medians | 288, 328 and 331 |

Before that change the prefetch took 31% of the time: a lookup loaded the buckets of a reservation and of a customer.
A search of a name also hashed once per price level, and now compares a short slice.

## What remains

| Share of the time | Cause | Next attempt |
| --- | --- | --- |
| 23% | Prefetch | Pass its hashes and buckets to the execution, which computes them again. |
| 18% | The search: a miss at the class and one at its root, and a descent after each release | Keep a show's roots in one cache line. Bound the block by the freed seats' own row. |
| 8% | Updates of the counters, once per released or expired seat, without prefetch | Update once per reservation. |

The profile of a rejection alone is flat: no function has more than 5%.
