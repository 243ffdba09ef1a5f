# 212: The pipelined rate as deployed

`packlog bench --workload workloads/pipelined.json --find-max-rate --rate 1400000`, encrypted and with fan-out, gives **1.43 million
requests/s in one search. The target of 2.5 million is missed.** Saturated, the cluster acknowledges 1.7 to 1.9 million while the log extends
its files and 2.0 to 2.2 million once it recycles them. The host was noisy: in one run saturation was at 0.85 to 1.35 million.

Steps between 1.43 and 1.66 million failed with a p50 of 4 to 5 ms and a p99 of 35 to 98, so on pauses. In a steady run at 1.5 million
the last six seconds had a p99 of 6 to 16 ms. The eight before had 30 ms or more, and in each the generator, on its own CPUs, lagged by
5 ms or more. That points to other work on the machine or its host, but the cause was not established.

## Roofline

From profiles of a saturated cluster on tmpfs (2.0 million), and a probe of three synced writers.

| Bound | Per request | Ends at, millions of requests/s |
| --- | --- | --- |
| **Apply thread** | 455 ns | 2.2 |
| Primary's loop | 430 ns, of which 110 are TLS | 2.3, more with larger packs |
| Decode and admit | 275 ns | 3.6 |
| One disk, extending: 1.7 to 2.0 GB/s in writes of 1 to 2 MiB | 3 × 250 bytes | 2.2 to 2.6 |
| One disk, overwriting: 2.5 to 2.9 GB/s | | 3.3 to 3.9 |
| Eight generator threads | 2.5 to 3.0 µs | 2.7 to 3.2 |
| 32 cores | 4.1 + 2.2 + 2.8 + 1.3 µs: replicas, gateway, generator, checks | 3.1 |
| 16,384 requests in flight | 7.3 ms in the cluster, half of it the sync | 2.2 |

Four bounds lie within 10% of each other, and a p99 of 20 ms needs about a fifth to spare ([125](125-pipelined-limits.md)).

Apply's profile is flat: prefetch passes 29%, other prefetches 11%, releases 15%, holds 18%, finding the section 7%.

## What parallel execution would gain

With the inventory replaced by constant results in a running cluster, the rate rose from 2.2 to 2.5 million, all that was offered,
and a backlog barely drained. So no partitioning of apply can gain much more than 15% on this machine. It was not built.

## Attempts

| Attempt | Own gain |
| --- | --- |
| The record layer ([210](210-record-layer.md)) | Not timed alone on this workload. The release reached 1.2 million with TLS and star replication. |
| Backups recycle the buffers of received packs. Kept. | Allocating and copying them was 20% of a backup's loop, which is not a bound. The gain was not isolated. |
| Staged execution from a backlog of 128 KiB instead of 1 MiB | p50 / p99 at 1.7 million: 5.3 / 15 against 5.5 / 13 ms, in the quiet seconds of one run. None at saturation. |
| The same, and packs an eighth of a round trip apart instead of half | 4.6 / 17 ms. Saturated, 1.89, 2.01, 2.22 against 1.86, 1.90, 2.00 million, but the rate rose throughout that run. |
| No disk (tmpfs) | Saturated at 2.0 million, like a recycled log |

`BenchmarkOnSale/sessions=256,tasks=16`, median ns per event of six or nine runs side by side. The release is 0 to 10% faster than
today's rules. A comparison of the profiles shows no function that explains it, and no attempt won it back.

| | Series 1 | Series 2 |
| --- | --- | --- |
| 2d8a5a7 | 97 | 103 |
| Today | 107 | 102 |
| The dense section lookup inlined, and no call without a customer limit | 107 | |
| The same, and no prefetch of reservations for lookups | 107 | |
| The first, and `PREFETCHT1` for table elements | 131 | |
| Each array at its own cache line offset, since more arrays now have a hot first line | | 111 |
| The same, the first, and the tombstone and work checks inlined | | 106 |

## Overload

`overload.json` held its five criteria in one run, the p99 after the overload narrowly (9.2 ms of 10). Its 4,000 clients stay on datagrams,
because each is served below the rate of the fallback. They get 1.14 million requests/s, against 1.58 million over TCP in a shorter run.
