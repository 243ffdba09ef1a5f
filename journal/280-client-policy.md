# 280: Clients amplified a disturbance, or stayed without service

## Problem

With release 2924e55, 8,000 clients that connected within 5 s had a p99 of seconds, a pause of 150 ms caused thousands of handshakes,
and a stall of the replicas was followed by seconds of pings. Five faults left clients without service for good. The policy had two
connection state machines, two budgets that both leaked, and opened connections on demand.

## Instruments first

The benchmark hid this. A generator thread sent 512 requests per iteration and read 256 replies, ran timers ahead of its unread input,
and skipped datagram probes when it was busy. It now sends 64, and runs every timer up to the time to which it has read its sockets.

The *fleet model* in `internal/clientcore` runs real sessions in simulated time. A gateway is one CPU with a queue (13 µs per packet,
600 µs per handshake), and the clients share a link. At 69% utilization, each extra packet per client delays the recovery from a stall
by a third of a second. The released policy ran in it through an adapter.

| Fleet model | No extra traffic | 2924e55 | Now |
| --- | --- | --- | --- |
| Replicas stall for 0.5 s: time until normal | 1.04 s | 1.78 s | 1.09 s |
| Both gateways | 1.60 s | 2.65 s | 1.96 s |
| The link | 1.60 s | 2.83 s | 1.96 s |
| Opening of 8,000 clients: p99 | | 1,512 ms | 244 ms |
| A pause of 150 ms after a restart: handshakes; p99 | | 5,246; 2,316 ms | 312; 228 ms |
| Both gateways pause for 60 of every 300 ms: p99 | 81 ms | 606 ms | 279 ms |
| A zone fails: longest wait; behind a load balancer | | 5.7 s; over 9 s | 253 ms; 235 ms |
| One gateway pauses: p99.9 of that second | | **20 ms** | **47 ms** |

The last row is the price. A margin of 20 to 40 ms instead of 12 means that a checkpoint or a garbage collection causes no probe.

## Design

[The policy](../docs/internals/client-policy.md) has one page. Every dial is a *candidate*, so the active connection and the standby are always
open or absent. That removed the second state machine, and no connection closes before its replacement is open.

Each mechanism, removed alone:

| Without | Result |
| --- | --- |
| The immediate rise of the estimate after a slow pong | A pause of both gateways is not over after 3.5 s. A slower cluster costs 8% extra packets instead of 2 to 4%. |
| The handshake spread, which the gateway's connection count sets | Opening 1,430 ms; pause after a restart 1,522 ms; 7,847 handshakes instead of 642 in an outage of 4 s |
| Zones | Zone failure 3.8 s |
| The token bucket; only its doubling of the margin; the hold-off after a move | Both gateways stutter: 335, 351 and 327 ms instead of 295 |
| The wait after a slow pong | Replica stall 1.51 s |
| Probes for late replies | In the simulator a delay of 5 or 25 ms and a stutter of 20 ms are not hidden. |

The budget is per time, not per reply: it then bounds the load of 60,000 clients whatever they send, and a kiosk that sends rarely has tokens too.

## What failed

- **The first version was no better than the release** when both gateways paused (2.74 s). The recheck after a raised estimate compared
  that lagging estimate with a draining queue, and caused moves. It now waits until the latency stops falling, which leaves one ping per client.
- **Damping the stutter of both gateways.** Moves that cost tokens (286 ms), a longer hold-off (282), half the refill rate (283), a margin of 30 ms (279)
  and a gateway that remembers its own pauses for a second (299) gained nothing over 287. The first pause looks like the fault of one gateway, and with 11% headroom the clients
  that it moves saturate the other.
- **The hold-off delayed a failover.** On separate machines a zone outage had a longest wait of 1,925 ms. The model gave 1,698 ms for clients that had just moved,
  and 698 ms once half a second of silence ends the hold-off.
- **Three ways to absorb a constant delay,** found by running the simulator's scripts with 24 to 50 seeds: the estimate rose while no token was spare; a late
  reply overtook its pong, which then had nothing to compare; and the recheck was cancelled below an absolute latency. One of 240 runs still misses twice the healthy p99,
  by 1%. In two of 24, the start of a common stall causes 6 to 8 copies among 100 clients, because a lightly loaded standby gateway has not noticed it yet.

## Real processes

`stalls.json` on 32 otherwise idle cores, three alternating runs, with the corrected generator on both sides and the released transport:

| | Released policy | This policy, before the last two items above |
| --- | --- | --- |
| p99.9 after 100 ms | 162, 174, 657 | 134, 696, 136 |
| After 300 ms | 1,690, 455, 527 | 794, 871, 487 |
| After 1 s | 1,975, 1,655, 1,960 | 1,354, 1,560, 1,273 |
| Copies per request | 0.85 to 1.7% | 0.05 to 0.26% |

The second run of the new policy was at a p99 of 680 ms before its first stall, and the first had 242 ms five seconds after its last. The cause was not traced.

With the final policy and the new transport, on the same kind of machine. Misses are bold:

| Workload | Runs (steal, CPU-seconds) | Result, ms | Limit |
| --- | --- | --- | --- |
| `zone_outage`: longest wait | 3 (8.6, 2.5, 1.2) | 317, 229, 504 | 1,000 |
| Worst second's p99 at the fault; later | | 155, 151, 123; **56, 22, 23** | 250; 20 |
| `slow_nodes`: worst second of a paused, delayed, stuttering and killed gateway | 1 (4.2) | 42, 42, 37, 10 | 105 |
| Their p99 from 2 s | | **13.9**, 4.2, 8.4, 6.7 | 10 |
| Worst second of a delayed primary; healthy p99 | | **170**; **5.6** | 105; 5 |
| `stalls`: p99.9 | 1 (3.1) | 149, **567**, **1,656** | 175, 425, 1,300 |
| p99 afterwards | | 3.8, **28**, 8.0 | 10 |
| `stalls`: p99.9 on a contended host | 1 (38) | 141, **1,848**, **1,901** | |
| `reconnect_storm`: p99 of the churn; longest wait; p99 afterwards | 1 (23) | **115**; **3,299**; **638** | 10; 1,500; 10 |
| `overload`: p99 after the overload; its other criteria hold | 1 (27) | **11.7** | |

The generator lagged by about 100 ms at p99 in `stalls` and `reconnect_storm`, so those runs include its own backlog. In the storm a reset client
waits for its new connection although it has a standby, as the workload has always been defined.

`zone_outage` first had a p99 of 100 to 1,200 ms for the whole outage, and a longest wait of 4 s. The generator's 8 threads were saturated by the handshakes of new
standbys, and by rescanning the connections to the paused gateways. The table has 12 threads and no rescan; the two changes were not measured apart.

Through the public Go client, with gateways of one core on a busy machine:

| | 2924e55 | This policy, released transport | With the new transport |
| --- | --- | --- | --- |
| Opening of 8,000 clients: p99 | 8,652 | 1,816 | 102, 19 |
| 16,000 calls of `Connect` in 1 s: failures | 4,012 | 912 | 0, 0 |
| A pause of 150 ms after a restart: worst second | 3,106 | 511 | **2,317**, 175, 183, 175, 183 |
| A CPU quota on all gateways: p99 | 3,424 | 4,370 | 271, 223 |

In the run with 2,317 ms the client processes were saturated from the step in the rate on, while the gateways were half idle. The cause was not traced. A connection
has since stopped keeping the handshake's stack and a 16 KiB buffer, and the last three runs have that change.

## Other decisions

- **`Connect`** retries timeouts, resets and full gateways until its deadline. It still fails early on a closed port or a wrong certificate, which a command must report at once.
- **A refusal** ends a running client only if most attempts of two rounds were refused. "All gateways" would never end it while one is down.
- **A stopping gateway sheds its clients** over up to 8 s. With 12,000 clients, most without a standby, the handshakes peaked at 1,150 to 1,300 per second instead of 3,090.
- **A first late reply stays out of the estimate.** In it, one reply of 7 ms raised 2 ms to 3.25, so the next was not late and the client stayed on the slow gateway. With a delay of 5 ms
  or a stutter of 20 ms, `TestOneSlowGatewayDoesNotSetTheP99` failed in 11 of 96 runs over 48 seeds, and then in none.
- **Refusal frames and epochs** are gone. No gateway ever sent one, and without them a request is *not applied* exactly if it was never transmitted.

## Tests

These failed with the released policy: `TestCommonStallIsNotAmplified`, `TestStandbysDoNotDelayAnOpening`, `TestShortPauseAfterARestartCausesNoHandshakeStorm`,
`TestClientsDoNotOscillateBetweenThrottledGateways` and `TestZoneOutageDelaysNoRequestForASecond` with the figures above; `TestOneSlowGatewayIsHidden` behind a load balancer;
and, with clients that had no service after 20 s, `TestClientsFindAGatewayThatServes` (one address, four addresses without a primary, outdated registries) and
`TestClientLeavesAGatewayWithoutAPrimaryAfterACommonOutage`. `TestStandbyIsUsableAfterALongFault` waited 5 s. The TypeScript client also matched 1,500 traces, of which 18 are committed.
