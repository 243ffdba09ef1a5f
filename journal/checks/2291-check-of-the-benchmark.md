# 2291: Independent check of the benchmark's changes

| Change | Verdict |
| --- | --- |
| `newTestStream` has the former default workload as a literal | As strict. |
| The checkout tests take an operation mix | Stricter: the former mix and every fault remain, with seven new faults. |
| `ExpectCachedReads` | Stricter: a map of 1.1 s now fails. |
| The generator's lag fails only a run that bounds a latency | Accepted. The other criteria are counts, rates and stalls, which lag does not improve, and every summary still reports it. |
| With HTTP clients, a gap in the positions is no violation | Accepted, because a gateway may repeat a lookup and the history cannot know. |

The last one has a price. In `tour.json` and the default workload, a request that is executed twice without a second effect is no longer found, even that of a binary
client. `tour_faults.json`, `tour_flood.json` and `tour_pipelined.json` have no HTTP clients and keep the exact check, so a fault run with HTTP clients does not replace them.
