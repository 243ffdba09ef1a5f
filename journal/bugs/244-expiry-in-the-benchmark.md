# 244: Best available holds and expiry in the benchmark

## Checking expiry without the cluster's clock

A result has no timestamp, so the checker cannot see when a hold ended.

| Option | Verdict |
| --- | --- |
| Accept either state near each hold's expiry, by the coordinator's clock | It misses errors of a second, and a search over a section has no single expected answer. |
| Take the times from the change feed | It needs a consumer, and the feed reports expiries late by design. |
| **Derive the second from the results** | A successful hold's expiry minus its timeout is the cluster's second at its position. |

Between two holds, a result that shows an expiry advances the checker's time, and every later result must agree. The tests inject
holds that end one second early or late, and clocks that are wrong by 10%; each is found.

With an exact time the checker can repeat each search on its own bitmap. A write with unknown outcome makes its section's
content ambiguous, so there only the taken seats are checked, and the report counts those searches.

## What the workload showed

No answer was wrong in runs of `stadium.json` with 480,000 and 960,000 requests.

`BenchmarkStadiumWithExpiry` executes 400,000 searches per logged second while all 80,000 seats expire every 3 s: 255 to 258 ns per
request, a tenth of a core, and a p99.9 of 1.3 to 1.4 ms per prepare of 400. So neither the search nor the sweep needed a change.

Both runs had their longest stall, about 100 ms, at the first request. The tables that a sale fills were made resident in advance only from
131,072 seats, which is more than a stadium has. The threshold is now 16,384. In six alternating runs, the slowest of the first 100 prepares fell from
1.1 to 3.3 ms to 0.6 to 1.3 ms. Whether that removes the stall was not shown: the machine's load average was 35 to 58 on 32 cores,
and `on_sale.json` had stalls of 100 to 210 ms there too.
