# 304: The runs of 838bfca

[The performance page](../../docs/guide/performance.md#method) describes the machines.

## Separate machines

The runs of the first three rows alternated. Cells are p50 / p99 in ms.

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| 3 replicas | 17.3 / 43 | 16.1 / 58 | 20.6 / 52 |
| Null server | 3.8 / 50 | 4.3 / 30 | 4.1 / 19 |
| Release 2924e55 with `loop_count = 1` | 16.8 / 68 | 19.2 / 46 | 19.1 / 60 |
| Release 2924e55 | 44.7 / 82 | | |
| 3 replicas, 2,000 client processes | 21.1 / 51 | | |
| 6 replicas | 24.2 / 46 | | |
| 3 replicas and a feed consumer, for 12, 12 and 80 s | 21.9 / 49 | 13.3 / 33 | 13.4 / 30 |
| That consumer's lag, p99 | 9,044 | 37 | 18 |

| 1,000,000 requests/s for 60 s, one run each | Acknowledged | p50 / p99, ms |
| --- | --- | --- |
| 3 replicas | All | 31 / 76 |
| 6 replicas | All | 43 / 385 |

| Fault | Effect | The replica is current again |
| --- | --- | --- |
| One gateway is delayed by 100 ms | p99 at most 72 ms | |
| 1% packet loss on every machine | p99 77 to 98 ms | |
| Power loss on the primary | Stall of 82 ms | 8 s after its start |
| The same, and its disk is replaced | Stall of 111 ms | 15 s after its start; it votes after 12 |
| The primary's zone is cut off for 10 s | Stall of at most 84 ms; longest wait 930 ms | 10 s after its return |
| The next primary's zone is cut off for 30 s | Stall of at most 84 ms; longest wait 623 ms | 4 s after its return |
| Power loss on all replicas, restarted after 4 s | Stall of 7.4 s, and normal latency 5 s later. Requests that waited 5 s in their client were not sent. | |

- The set had 87 machines, of which 40 generated the load; the target asks for 100. The medians of three runs are 17.3 / 52 against 19.1 / 60
  for 2924e55 with one loop, and 4.1 / 30 for the null server.
- Four loops cost 37 µs of CPU per request at 10,000 requests/s per gateway, and one loop of 2924e55 costs 26. The difference is probably wake-ups.
  The null server costs 58, because it has no pack interval and so wakes its uplink for every group. That may raise its p99.
- 1% packet loss raised p99 to 1.6 times the healthy one, where the target is 1.5.
- After the power loss on all replicas, service resumed 3.3 s after the restart, where the target is 2. The first primary was the replica with the
  most to replay, and handed over after 2.6 s.
- Two of five fresh clusters changed their view while the benchmark created its venue. In the one that was examined, the primary's loop had paused for 66 ms.
- 100,050 simulator seeds passed, half of them with datagrams: 1,150 from each of 400,000 + 1,150 n for n below 87, plus 10,000,000 for odd n.

Three of the experiments in [300](../300-one-uplink.md) to [302](../302-floor-between-machines.md) ended with reported violations. The script had
erased the cluster for the next run, and bootstrapped it under the same ID, while the previous coordinator still read the final state. Every listed violation was
in that final read or comparison. Their latencies were measured before it. Later runs waited for their coordinator, and none had a violation.

## One machine

The host was contended, and no run was quiet. Cells are p50 / p99 in ms, with the CPU-seconds that the host took where they were recorded.

| `deployed`, alternating | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| 838bfca | 3.5 / 343 (49) | 5.3 / 27 (44) | 3.5 / 33 (20) |
| 2924e55 | 187 / 836 | 16 / 446 | 24 / 511 |

| 838bfca | Runs |
| --- | --- |
| With an archive | 4.7 / 14.8 (9) |
| Shows of 50,000 seats | 2.8 / 12.5 (7) |
| The same, while one of the sale's gateways serves 20,000 seat maps/s | 5.8 / 116 (15), 4.1 / 33 (10) |

That gateway served 19,935 and 19,975 maps/s. They take about one core, and the gateway had two, for two busy loops. So the maps moved the sale's p99.

`soak` failed after about 100 s: one of its two consumers fell behind until no replica retained its offset. The sale itself had a p99 of 12 to 53 ms
per 10 s. The cause was not traced, and the memory bound was not measured.

The comparison with the peers was stopped in its second round. Thousands of requests/s; the peers' cells are for events of 128 and 57 bytes.

| | Independent, round 1 | Independent, round 2 | Pipelined, round 1 |
| --- | --- | --- | --- |
| packlog, p99 <= 20 ms for 20 s | 414 | No rate was confirmed | 1,156 |
| Aeron Cluster, p99 44 to 80 ms | 298, 209 | 198, 159 | 356, 775 |
| dragonboat, p99 60 to 94 ms | 239, 241 | 183, 220 | 337, 387 |
