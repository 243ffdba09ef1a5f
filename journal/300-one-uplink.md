# 300: One uplink per gateway

Figures are p50 / p99 in ms at 400,000 requests/s, on 40 gateways of 4 cores and the other
[machines of the performance page](../docs/guide/performance.md#method).

## Problem

Each event loop was a whole gateway, with its own links and packs. 160 loops sent 26,000 packs/s into each replica, and the
default had a median of 42 to 53 where `loop_count = 1` had 19 to 24.

## Options

| Option | Verdict |
| --- | --- |
| One core for all loops, under a mutex | Not built. A loop that is preempted inside the lock stops all others, and these machines preempt often. |
| A thread for the links | Not built. It adds two wake-ups to every request, also with one loop. |
| Few loops while the load is low | Not built. Connections are assigned before the load arrives. |
| Each loop passes one batch group per iteration to an uplink on the first loop | Chosen |

A group costs two short locks and one more copy of its events. The uplink is woken only if a pack could leave at once; otherwise it
collects the groups when the next pack is due. With one loop there is no wake-up. The first loop gets fewer connections, by an
estimated tenth of a request's CPU time per loop.

## Pinning was the other half

| One run each, on one set of machines | p50 / p99 |
| --- | --- |
| One uplink, 4 pinned loops | 21.1 / 43.8, and about 19.6 / 40 |
| 4 loops, not pinned | 19.9 / 39.5, 14.1 / 30.5 |
| 1 loop | 16.1 / 32.4, 15.2 / 32.1 |
| Null server, 4 loops, not pinned | 3.4 / 14.3 |
| Null server, 1 loop | 3.1 / 12.6 |

The hosts move these figures by 5 ms between runs, through the replicas. The time outside the gateway's own measurement is steadier:
the clients' median exceeded the gateway's mean by 3.0 to 5.7 ms with pinned loops, and their p99 exceeded the gateway's by 8 to 14.
Without pinning it was 3.0 to 3.8 and 6 to 12. The null server of 2924e55, which pins, had a p99 of 35 on other machines.
The network's threads run at a higher priority on the same CPUs, and a pinned loop waits for them while another CPU is idle.
`gateway.pin_loops` remains for CPUs that nothing else uses.

## What the split broke

An idle loop had no packs of its own any more, so it reported a latency of 0 during a stall of the cluster, and clients moved to it.
`TestSlowClusterCausesNoCopies` found that. The uplink now publishes its latency to all loops.
