# 412: The pipelined rate after the background writes

**The target of 2.5 million requests/s is missed.** Saturated, `pipelined` gets 1.6 million, and [413](checks/413-aeron-rounds.md) has the searches. Entries
[125](125-pipelined-limits.md), [212](212-pipelined-rate.md) and [315](315-pipelined-rate.md) have the earlier attempts.

## Profile and roofline

A system-wide profile at 1.46 million requests/s, with a steal of 1 CPU-second. 14 CPUs were idle, and no thread was saturated.

| Bound | Per request | Ends at, millions of requests/s |
| --- | --- | --- |
| **16,384 requests in flight** | 10.5 ms: sync 3.8, link 2.5, execution 1.9, wait for a pack 1.0 | 1.6 |
| Apply thread | 540 ns | 1.8 |
| The uplink of one gateway process | 420 ns | 2.4 |
| Eight generator threads | 2.5 to 3.4 µs | 2.4 to 3.2 |

The target needs a round trip of 5 ms and an apply thread at 320 ns. Apply's profile is flat: prefetch passes are 30%, and no other function has over 7%.
These builds applied events about 10% more slowly than later ones, because one call was not inlined.

## Attempts

Millions of requests/s at saturation, with the steal in CPU-seconds. Each row compares runs of one series.

| Attempt | Without | With | Kept |
| --- | --- | --- | --- |
| [Background writes](410-background-writes.md), one gateway process | 1.20 (0.4), 1.00 (1.0) | 1.46 (1.0), 1.57 (0.8) | Yes |
| Four gateway processes | 1.57 (0.8) | 1.61 (1.6) | No |
| Three CPUs for each replica, and a pinned apply thread | 1.61 (1.6) | 1.58 (0.5) | No |
| `PREFETCHW` for every prefetch | 1.61 (1.6) | 1.65 (0.7) | No: within the noise |

`BenchmarkOnSale/sessions=256,tasks=16`, with the variants side by side on a busy machine; apply's ns per event:

| | |
| --- | --- |
| State prefetched for 64 requests at once | 108, 104, 129, 117, 128 |
| For 32 | 114, 112, 141, 112, 132 |
| For 128 | 110, 112, 130, 114, 130 |
| For 64, with `PREFETCHW` | 111, 111, 122, 119, 114 |

## Release 2924e55 is still faster

It saturated at 1.86 million in the series in which this code had 1.57 to 1.63. Its `link` stage is 0.6 ms against 1.5 to 2.2, because each loop
sends its own packs and reads its own results, and its replicas take 4.0 µs per request against 4.4 to 4.6. With a fixed number of requests in flight, that latency
costs rate. It is the price of the low message rate [between machines](300-one-uplink.md).
