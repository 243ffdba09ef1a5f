# 421: What prolonged a stall

## Method

A temporary trace recorded each event loop every 50 ms: its busy time, longest iteration, delays, packets and collections. All runs had 60,000
clients on one shared machine of 32 cores. Steal is in CPU-seconds, and a run with at most 5 is quiet. Latencies are in ms. No run had a violation.

## Causes in the product

| Cause | Evidence | Change |
| --- | --- | --- |
| A client held its next request while a reply was overdue (Nagle). The reply is the acknowledgement, so that request waited for a slow cluster twice. | With a primary delayed by 40 ms, packs took 92 and the p99 was 162. In the model, a rise to 80 gave 135. | Removed: 82 in the model. |
| A stall pauses every connection, and each got a heartbeat every 200 to 400 ms. Each heartbeat restarted the backoff of the datagram probes. | In the last 0.6 s of a stall of 1 s clients received 291,000 packets. | One per 0.75 to 1 s: 155,000 packets, and gateways 62 instead of 75% busy. Latency did not gain; see below. |
| After a stall of 500 ms, the first status of a backup started forwarding, and that of the primary ended it. Each resent the gateway's whole window. | Found by reading, after five replicas needed 1.5 s for a stall of 0.5 s. `TestStallOfAllReplicasStartsNoForwarding` counted two resends. | A backup must have been heard for 500 ms. |

Without Nagle's rule a paused gateway got 1.04 packets per request, against a bound of 1. A probe that carries the held output gave 1.01. Restarting the
timer at each packet gave 0.97, but 2.1% duplicates on the limited link, against 2%. Postponing only the second probe meets both bounds.

## Causes in the generator

A request costs the generator 19 to 24 µs, so ten threads were 76 to 96% busy at peak. In `failover` two of them stayed at 100% for 20 s, with a p99
of 200 to 700. Workloads with replica faults now get twelve. A saturated thread also sent 8,192 requests for each 256 sockets that it read, and left
replies unread for 1.5 s. Arrivals now wait for earlier input.

The variants alternated within a run of ten threads, with a stall of 1 s every 5 s. Cells are the p99.9. The first run had a defect in the probe timers.

| | Steal 29 | Steal 12 |
| --- | --- | --- |
| Before | 1,743, 1,532, 1,627 | 1,484, 1,397, 1,563 |
| Fewer heartbeats (the first value is the cluster's first stall) | 2,370, 1,678, 1,750 | 1,816, 1,679, 1,501 |
| **And arrivals after input** | 1,569, 1,268, 1,432 | 1,369, 1,415, 1,343 |
| And at least 1 s between pings | 1,236, 1,206, 1,331 | |

The last row cut the pings of a stall from 150,000 to 65,000, which only the generator needs. It caused 17,000 moves during the recovery, and would
delay the failover of a zone outage by up to 1 s. It was not adopted. With fourteen threads the replicas lacked CPUs: 1,835.

## The limit

A stall of 1 s leaves 400,000 requests. Twelve threads exchange at most 500,000 to 630,000 packets per second, and ten gateway loops about 600,000.
Shared packets raise the rate to between 750,000 and 1,000,000 requests/s. In arrival order no request would then wait much above 1 s. But a gateway serves paused
clients in turn, each with its whole backlog; every gateway collects garbage twice, with iterations of up to 100 ms; and a saturated generator thread
adds up to 200 ms in each direction.

## Results

One run each, at 80d60bf or shortly before, without the change to forwarding. Misses are bold.

| Workload | Steal | Result | Bound |
| --- | --- | --- | --- |
| `stalls` | 11 | p99.9: 159, **496**, **1,467**. p99 afterwards: **28, 16, 16**, and 13 to 16 before any stall. | 175, 425, 1,300; 10 |
| `failover` | 20 | Stalls: 67, 69, 10. Worst second of each return: **50, 46, 34**. | 100, 100, 30; 20 |
| `zone_outage` | 4.5 | Longest wait: 250. Worst second at the fault: 157; later: **67**. | 1,000; 250; 20 |
| `slow_nodes` | 171 | Worst second: **143**, with the delayed primary. Healthy p99: **18**; from 2 s: 9.5 to **22**. | 105; 5; 10 |
| Five replicas, 30,000 clients, 200,000 requests/s | 19 | Stall of 0.5 s: **1,232**. Primary delayed by 30 ms: 81. Killed primary and two paused gateways: 134, and **29** at their return. | 675; 105; 250, 20 |

With the change to forwarding, in quiet runs:

| Workload | Steal | Result |
| --- | --- | --- |
| Five replicas | 2.4 | All bounds hold: 534; 78; 161 and 19. |
| `stalls` | 3.3 | p99.9: 157, **502**, **1,542**. p99 afterwards: 7.6, **76**, 9.3. |
| Seven stalls of 1 s, with the change in every other one | 1.5 | With it: **1,435**, 1,113, **1,420**, 1,100. Without: 1,215, 1,192, 1,261. |

So the change shows no gain with three replicas, and the quieter host may explain that with five. The trace confirms that gateways did forward without it.
A stall of 1 s also reaches the resend timeout, which resent about 80 packs in some runs. One generator thread stays saturated for 1 s after a stall of 0.3 s.

What remains, with no attempt made yet:

- **`zone_outage`.** The 1,500 dials per second for new standbys make every gateway collect garbage each 7 s, with iterations of 10 to 20 ms.
  Those seconds have a p99 of 23 to 60, the zone's return 30, and all others at most 15.
- **`failover`.** While a replica catches up on the CPUs and the disk of the others, packs take up to 27 ms, and a generator thread lags by up to 45 ms.
  [251](251-catching-up-under-load.md) tried pacing.
- **`slow_nodes`.** The floor is two delayed crossings and one pack interval, about 97. On this contended host the gateways reached 100%.

## Stress scenarios

They run the public client or the benchmark against gateways of at most one core. The first series, at 3b8fe4d with fewer heartbeats, ran three
scenarios at a time, and the second, at 80d60bf, two or three.

| Scenario | First | Second | Bound |
| --- | --- | --- | --- |
| Opening of 8,000 clients: p99 | 30 | 158 | 470 |
| 16,000 calls of `Connect`: failures | 0 | 0 | 0 |
| Three times the load; CPU contention: worst second | 893; 840 | **1,163**; 664 | 1,100; 5,200 |
| Limited link: recovery in s | **15** | 6 | 14 |
| Pause after a restart: worst second | 192 | **873** | 680 |
| Reordering: p99 | 183 | 93 | 190 |
| CPU quota: p99 | 223 | 381 | 900 |
| Outage of 4 s: stall | 4,873 | 5,068 | 6,000 |
| Limited packet rate: p50 | 4.3 | 5.2 | 55 |

The two failures of the second series were then run alone on a quiet host, at b2edf85. The pause after a restart gave 175 and 192. Three times the load
gave **1,122**, so steal does not explain that failure. It is the first second of the overload, in which the sockets drop up to 11,000 packets;
[291](291-saturated-gateway.md) had none, and 647. Side by side, the overload then gave 623 with this code on CPUs 4 to 15, and 1,155 with Nagle's rule
restored on CPUs 18 to 29. So removing that rule did not cause it. All three values above the bound are from CPUs 18 to 29; the cause is not known.

In the run with 873, the client processes were 96% busy before the fault. The Go client takes 51 to 55 µs per request with 2,000 sessions on one core, 39% of it
in system calls. Moving the idle session's timer (52 to 55 µs), stopping the idle probe timer (53 to 54) and writing without the writer goroutine
(50 to 52) gained too little to keep.
