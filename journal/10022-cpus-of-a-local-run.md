# 10022: The CPUs of a local run

**Problem.** The benchmark gave the generator and the gateways one loop each per 40,000 requests/s, whatever the traffic.
That was too few on a slower processor: `on_sale` at 160,000/s got 4 threads and a p99 of 4 s, and had 17 ms with 10. It was too many for `season`, whose replicas had 10 CPUs together.

## Options

| Option | Result |
| --- | --- |
| Time the processor before each run | Not built. The two sides of a comparison could get different plans. |
| **A cost per kind of request, of the slowest processor seen, at a utilization of 72%** | Kept. A faster processor leaves some time unused. |

The costs are 21 µs in the generator and 13 in a gateway for a binary request, and 30 and 55 for an HTTP call or read. With faults a gateway counts 18.

## Measurements

A 32-core AMD EPYC machine, with phases of 4 or 5 s, before execution was parallel. The tour's rows alternated three times, and the others are single runs. Latencies are p50 / p99 in ms.

| Workload | Generator: CPUs used of assigned | Gateways | Result |
| --- | --- | --- | --- |
| `tour`, opening | 9.2 to 9.6 of 12 | 9.4 to 10.0 of 12 | p99 124, 130 and 2,152; reads 10, 15 and 224. The host took 10, 1.4 and 6.9 CPU-seconds. |
| | 9.4 to 10.2 of 12 | 8.7 to 9.4 of 10 | p99 127, 168 and 207; **reads 311 to 336** |
| `on_sale`, 60,000 equal clients | 8.0 of 12 | 5.8 of 8 | 4.5 / 25 |
| | 9.4 and 9.7 of 12 | 5.5 and 5.6 of 6, in two processes instead of four | **32 / 291 and 106 / 519** |
| `returns`, 85% from 2,000 clients | 7.6 of 14 | 5.8 of 10 | 156 / 286, with 33 CPU-seconds of steal |
| | 7.4 of 14 | 4.3 of 6 | 47 / 134 |
| `season`, 4,000 clients, null server | 4.8 of 8 | 3.2 of 4 | 0.9 / 17 |
| `season` | 5.0 of 12 | 1.9 of 8 | Saturates at 207,000/s |
| | 3.6 of 8 | 1.8 of 6 | Saturates at 223,000/s |

The first guess was that the tour could spare two gateway CPUs. It cannot, so its replicas still share 8 with the checker. The cause of its run with 2,152 ms was not traced.
Few busy clients cost about two thirds as much as many idle ones, presumably because their state stays in the cache. So a group whose clients each send 75 requests/s counts 65%.

The generator was meant to have 8 or 10 threads in those runs, but `--threads` was rounded up to the default number of workers. That is fixed, and those sizes were not measured with a real cluster, except for `season`.

## Decision

| On 32 CPUs | Generator | Gateways | Each replica's own, and shared | Before |
| --- | --- | --- | --- | --- |
| `tour` | 12 | 12 | 0 and 8 | The same |
| `storefront` | 12 | 12 | 0 and 8 | 10, 10, 3 and 0 |
| `on_sale` | 12 | 8 | 3 and 2 | 12, 10, 1 and 7 |
| `returns` | 10 | 8 | 3 and 4 | 12, 10, 1 and 7 |
| `season` | 8 | 6 | 5 and 2 | 12, 10, 1 and 7 |

A replica with CPUs of its own may now also use the coordinator's, whose checks run at idle priority. It stays off the last one, which takes the disk's interrupts ([4070](4070-prepares-paced-by-execution.md)).
