# 2290: The tour on one machine

**`tour.json` now has every request acknowledged, but misses all five bounds on latency by far.**

One whole run each, on an otherwise idle machine of 32 vCPUs, without a violation. They differ only in attempts 6 and 7.

| | c82fc97d | 30f8b563 | Required |
| --- | --- | --- | --- |
| Acknowledged | 99.07% | 100% | 100% |
| Opening: requests/s; p50 and p99 in ms | 358,000; 2,150 and none | 484,500; 208 and 1,391 | 500,000; p99 25 |
| Peak: p50 and p99 | 108 and 5,325 | 33 and 578 | p99 8 |
| Its HTTP clients; its worst second; all reads: p99 | 317; none; 277 | 364; 1,516; 74 | 15; 25; 25 |
| Steal, CPU-seconds | 9.7 | 10.3 | |

## Roofline

| In that opening | µs per request | CPUs at 500,000/s |
| --- | --- | --- |
| Gateways | 19.7 | 9.9 |
| Generator | 19.2 | 9.6 |
| Replicas | 11.6 | 5.8 |
| Checks and consumers | 2.0 | 1.0 |

That is 26 of 32 CPUs, and only because a backlog puts several requests into a packet. The peak takes 61 µs, or 24 CPUs.
The first second acknowledges 326,000, and later ones up to 527,000, as fewer holds succeed. So the apply thread is the likely limit of the opening: on a loaded machine it took
about 2.5 µs per request while half of the holds succeeded. The backlog of that second lasts 3 s into the peak.

The only later spike is in the 24th second, with 320,000 requests, soon after the first holds expire. The other seconds have a p99 of 84 to 272 ms, whose cause is not traced.
Of the requests above 16 ms, 34% spent most time in a gateway's socket or waiting for a turn, and 33% waiting for a CPU.

## Attempts

The shares are from profiles on a loaded machine. Attempts 1 to 5 were not timed separately.

| | Finding | Change |
| --- | --- | --- |
| 1 | A node closes a connection without a request after 5 s. The HTTP clients' new handshakes took 22% of the generator's time. | They authenticate during setup. A first try used an unknown path, after which the node also closes. |
| 2 | Changes of seat maps were half of a gateway's garbage. With 18,000 HTTP calls/s offered, it collected every 2.5 s. | Unchanged sections allocate nothing, and status 304 computes no changes. |
| 3 | The tables of customers were not prefaulted. | They are. |
| 4 | The loop with the uplink got all HTTP requests. | Busy loops share them. |
| 5 | Both backups read and encoded every view: 0.25 CPUs, and 8% of an apply thread. | Eight gateways start with the same backup. |
| 6 | The gateways used 9.5 of their 10 CPUs. | 12 for them, 12 for the generator and 8 for the replicas. |
| 7 | Each of five gateways decoded every map, and the replicas waited for CPUs. | Two gateways, whose CPUs the replicas may use too. |

Thousands of requests/s in an opening of 6 s, alternating, with the steal in CPU-seconds:

| | Without | With |
| --- | --- | --- |
| 5 and 6 | 435 (1) | 380 (5), 352 (12) |
| 6 and 7 | 194 (56), 336 (40), 405 (15) | 359 (41), 406 (25), 446 (19) |

So 6 showed no gain without 7. The other three runs of the first row acknowledged 93.7% and 98.8% without, and 98.8% with; their rates were not recorded.
With a steal of 41 the final form still dropped 0.03%.

## The default workload

`packlog bench` passed in 21 s on 2 busy cores. On 32 it takes 48 to 54 s, of which about 20 are setup, and not the 30 that its help promised.
With 10 gateway CPUs, of which it used 8.9, it passed one run at a steal of 1.5, and dropped 0.01% and 0.04% in two runs on a contended host. It now gets 12, which is not measured.
