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

The later fixes were timed in the same way, with both workloads in each run:

| Figure | 7491e622 | 16f38e71 |
| --- | --- | --- |
| Seconds that the vCPUs waited for the host | 104, 1.9, 8.1 | 73, 14, 2.0 |
| `on_sale`, p50 / p99, ms | 5.08 / 45.7, 2.20 / 8.46, 2.26 / 11.0 | 3.94 / 92.6, 3.15 / 41.0, 2.73 / 13.8 |
| `on_sale`, replica CPU per request, µs | 13.3, 14.7, 14.5 | 13.5, 14.0, 14.2 |
| `tour`, opening, p50 / p99, ms | 45.9 / 639, 8.73 / 63.3, 8.23 / 42.0 | 26.9 / 449, 17.9 / 171, 7.51 / 36.1 |
| `tour`, peak, p50 / p99, ms | 19.2 / 2406, 6.75 / 57.2, 6.24 / 57.0 | 10.8 / 120, 7.12 / 133, 5.48 / 127 |
| `tour`, replica CPU per request at the peak, µs | 11.9, 12.4, 12.8 | 12.2, 12.7, 13.0 |

No run had a violation, and the ratio of the median CPU time is 1.01. In the quiet runs the peak's p99 of the tour is about 127 ms instead of 57, and the p50 of
`on_sale` 2.7 ms instead of 2.2. Neither is traced. The expiry of a hold has gained a record (7404) and a count (7001), and each log write a `statx` (7300).

After the final rejections, the second record of an operation ID and the hashing of unwritten chunks:

| Figure | 7491e622 | b82c34bc |
| --- | --- | --- |
| Seconds that the vCPUs waited for the host | 43, 2.1, 7.6 | 6.6, 5.3, 3.4 |
| `on_sale`, p50 / p99, ms | 2.98 / 21.2, 2.29 / 7.99, 2.30 / 8.00 | 3.38 / 21.0, 2.75 / 10.4, 2.50 / 13.5 |
| `on_sale`, replica CPU per request, µs | 14.6, 14.6, 14.8 | 13.5, 14.4, 14.5 |
| `tour`, opening, p50 / p99, ms | 64.8 / 791, 6.84 / 34.0, 7.32 / 59.9 | 10.1 / 51.5, 8.55 / 54.0, 8.27 / 58.7 |
| `tour`, peak, p50 / p99, ms | 9.55 / 1199, 5.25 / 59.4, 5.79 / 73.8 | 6.70 / 70.1, 6.44 / 145, 5.82 / 129 |
| `tour`, replica CPU per request at the peak, µs | 12.1, 12.9, 12.8 | 12.7, 13.0, 13.1 |

No run had a violation, and the ratio of the median CPU time is 1.01. Those fixes have added no cost that three runs can show. Memory was not measured.

With the last fix:

| Figure | 7491e622 | a35831b0 |
| --- | --- | --- |
| Seconds that the vCPUs waited for the host | 13, 3.4, 3.5 | 12, 2.8, 29 |
| `on_sale`, p50 / p99, ms | 2.40 / 10.3, 2.36 / 11.5, 2.30 / 8.51 | 4.37 / 63.6, 3.06 / 63.8, 2.92 / 15.7 |
| `on_sale`, p99 of the load generator's lag, ms | 0.35, 0.34, 0.33 | 29.1, 22.9, 0.39 |
| `on_sale`, replica CPU per request, µs | 14.6, 14.4, 14.6 | 13.9, 14.3, 14.5 |
| `tour`, p99 of the opening / the peak, ms | 191 / 2300, 47.3 / 73.5, 38.9 / 50.8 | 88.7 / 113, 51.9 / 137, 184 / 57.2 |
| `tour`, replica CPU per request at the peak, µs | 12.3, 12.9, 13.1 | 12.9, 12.4, 12.7 |

No run had a violation, and the ratio of the median CPU time is 1.02. The p99 of `on_sale` was higher in every run, and six times as high in the two whose load generator lagged. That is not traced.

**Result of the first comparison.** The ratio of the median CPU time of a whole run is 1.004 for `on_sale` and 0.99 for `tour`. The ranges of the latencies overlap, and are
too wide to show a small cost. Both scenarios use the Go client, so the fencing token of the Python and Java clients is not measured.
