# 4050: The tail of the tour

**Problem.** `tour` held its rates, but with a p99 of hundreds of ms, at under a third of the rate that the replicas carry alone ([3001](3001-class-commands.md)).

**The targets of 25 ms in the opening and 8 ms at the peak are still missed:** the p99 is now 88 and 45 ms.

## Method

Two series, each on an otherwise idle machine of 32 vCPUs, with phases of 2, 4 and 12 s and without the restore check. So no run reached the mass expiry.
**Each row is one run**, and only the rows of a series compare. All requests were acknowledged without a violation. Latencies are p50 / p99 in ms, and steal is in CPU-seconds.

| Series 1 | Opening | Peak | Steal |
| --- | --- | --- | --- |
| Unchanged | 764 / 3,082 | 107 / 1,983 | 7 |
| Change 2 (see below) | 357 / 2,298 | 93 / 1,766 | 53 |
| Changes 1 and 2, as in all further rows | 75 / 400 | 13 / 62 | 3 |
| 4 loops on 7 CPUs per gateway, 10 generator threads | 36 / 156 | 12 / 62 | 7 |
| The same with pinned loops, and 7 spare processors instead of 4 | 43 / 252 | 10 / 87 | 3 |
| 4 loops on 6 CPUs, 7 spare processors | 73 / 367 | 16 / 111 | 12 |
| A ballast of 2,000 MiB: one collection instead of four | 103 / 386 | 13 / 305 | 3 |

| Series 2, with changes 1 to 3 and fewer allocations per HTTP request | Opening | Peak | Steal |
| --- | --- | --- | --- |
| d7c32b0d | 136 / 701 | 20 / 129 | 11 |
| **With changes 4 to 6: the released form** | 12 / 88 | 7.8 / 45 | 1.7 |
| Also time slices of 300 µs for the loops, as in all further rows | 20 / 71 | 11 / 62 | 9 |
| `gateway.loop_count = 4` on 6 CPUs | 12 / 57 | 7.2 / 37 | 0.9 |
| Also `coalescing_interval = 500µs` | 15 / 56 | 8.0 / 34 | 0.3 |
| 4 loops on 7 CPUs, 10 generator threads, which lag by 81 ms | 13 / 139 | 8.2 / 97 | 3 |

In the released form, the peak's HTTP clients had a p99 of 41 ms against 15, and its worst second 81 against 25. The other six criteria held. The generator lagged by 59 ms in its opening.
The time slices (52ec8d53, removed in 542d2982) gained nothing. Fewer loops halve a gateway's wait for CPUs, but their runs also had less steal, so the default stays.

## Causes

| | Finding | Change | Its own gain |
| --- | --- | --- | --- |
| 1 | The benchmark let the replicas use the gateways' CPUs, which were then 10% idle beside others with 35%. | They keep to their own. | A gateway's wait for CPUs fell from 4.7 to 2.8 s per second. |
| 2 | An HTTP write has an earlier deadline than a binary request. Each change between them ended a pack, which left without pacing. | They share the earlier deadline. | Not established, because of the steal |
| 3 | Each read of a view verified the gateway's certificate. | Once per second and connection | 0.1 CPUs of one backup |
| 4 | A gateway collects about every 5 s, for 150 to 280 ms, and many of the slowest seconds contain a collection. Whoever allocates must assist it. | It starts at the same size, but far below the runtime's goal. | Assists fell from 450-600 to under 55 CPU-ms. With 5 and 6, marking takes 70 to 115 ms. |
| 5 | A collection halved the stacks of idle HTTP connections, which then grew again. | Padding | 1.2% of a gateway's CPU time, around its collections |
| 6 | Huge pages covered 384 MiB of a heap of 1 GiB. | They cover 1 GiB. | 20,000 page faults per run instead of 200,000 |

## Profile and roofline

At the peak the gateways take 9.3 of their 12 CPUs, and the generator about 8.7 of 12. The replicas, the coordinator and the consumers take 6.2 of 8.
Half of a gateway's time is system calls: sending datagrams alone is 29%. Its HTTP connections take 37%. Views take 0.2 CPUs of a backup, over half of that for gzip.

So these CPUs saturate at about 520,000 requests/s, unless a backlog enlarges the batches. At 400,000 the replicas' threads wait for a CPU 0.8 times as long as they run,
and the median is already the target of the p99. A trace shows what remains of a collection: the loops spend 15% of it in the Go scheduler's queues, for up to 33 ms.
Not tried: gateway processes that serve only HTTP, which would keep collections away from the binary clients.

## `deployed` with an archive

**The p99 of 8 ms is missed, and had only one attempt.** The archive's lag was 0.5 to 0.9 s, against 2.
The peak had 6.1 / 71 ms in series 1. A peak of 12 s in series 2 had 5.4 / 55, and 7.0 / 71 with the short time slices.
Its gateways hardly collect. In series 2 the median rose from 4 to 8-24 ms after about 7 s of load, and `sync` was the longest stage.
That suggests checkpoints or the log reserve on the one shared disk. It was not traced, nor compared with a run without an archive. [5140](5140-disk-bandwidth.md) has the trace.
