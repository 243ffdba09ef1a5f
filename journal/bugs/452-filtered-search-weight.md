# 452: The worst cases of filtered searches and lists

## Filtered searches

A search or a count in a section with classes has no hints, so it scans the section every time ([222](../222-classes-and-allocations.md)). A
request's budget bounds one request, but a connection had 64 of them in flight. `BenchmarkWorstRequests`, ms of CPU time for what a gateway
admits from one connection, where each request has 8 searches that fail:

| Seats of the section | Before | After |
| --- | --- | --- |
| 65,536 | 58 | 1.4 for the first request of a second; then 40 searches of 0.11 each |
| 8,192 | 8.5 | 8.3; it has no weight |

| Option | Verdict |
| --- | --- |
| A weight for each event that names a class | A search without a class is filtered too, and small sections would be throttled. |
| Count those sections in the state, like the large ones of [231](../231-request-work-budget.md) | It changes the state hash of rules version 2. |
| **Each replica remembers one such section per bit of the weight hint** | Chosen. It is not replicated, and a deletion clears the bit. |

After a restart, a section is missing from the hint until an event uses it, so one window can still pass at the old weight.

A first weight of 140 failed `TestBurstOfFilteredSearchesStaysWithinTheScanBound`, as the code without a weight does. 250 is about the highest
at which a single search over HTTP is still packed at once.

## Lists

`AdvanceScan` over 8,388,608 reservations, a quarter of the default limit. The cost is linear in them.

| List | Steps | Median and longest step | Whole scan |
| --- | --- | --- | --- |
| A customer without tickets | 135 | 0.17 and 0.60 ms | 27 ms |
| A show without reservations | 1,208 | 0.09 and 0.28 ms | 118 ms |

A backup runs at most 8 steps between two groups of prepares, and a commit does not wait for a backup's execution. So a list cannot stall a
sale, and there is still no index.

## The weight of an HTTP write

It is computed once to select a loop and once on that loop. That takes 5 ns for one event and 237 ns for 64, of at least 110 µs per write.
Passing it on would add a parameter to each caller of `Gateway.Submit`, so both computations stay.
