# 6060: What the fixes of 0.6 cost on the request path

**Method.** 7491e622 and the candidate ran alternately, three times each, on an otherwise idle virtual machine with 32 vCPUs (AMD EPYC) on a shared
host. No run had a violation. Each cell lists the three runs.

| `on_sale --duration 5s` | 7491e622 | 0bc593ab |
| --- | --- | --- |
| p50, ms | 2.61, 2.34, 8.03 | 2.33, 11.2, 4.69 |
| p99, ms | 44.2, 11.7, 31.6 | 10.3, 244, 19.5 |
| Replica CPU per request, µs | 14.6, 14.5, 12.3 | 14.5, 13.5, 13.0 |

In the run with 244 ms, the load generator lagged by 79 ms, and the vCPUs waited 18 s for the host.

| `tour --no-restore-check` | 7491e622 | 62188d6b |
| --- | --- | --- |
| Opening, p50 / p99, ms | 371 / 1596, 49.4 / 531, 24.5 / 119 | 18.5 / 103, 21.1 / 97.3, 26.2 / 314 |
| Peak, p50 / p99, ms | 33.4 / 705, 9.49 / 111, 8.04 / 190 | 9.46 / 116, 13.0 / 163, 5.43 / 153 |
| Replica CPU per request at the peak, µs | 11.5, 12.1, 12.7 | 12.3, 11.8, 12.9 |

**Result.** The ratio of the median CPU time of a whole run is 1.004 for `on_sale` and 0.99 for `tour`. The ranges of the latencies overlap, and are
too wide to show a small cost. Both scenarios use the Go client, so the fencing token of the Python and Java clients is not measured.
