# 5300: The figures of release 0.5

The machine is the [single one](../../docs/guide/performance.md#method) of the manual, with nothing else in the guest. [5210](5210-profile-between-machines.md) has the runs on separate machines.
Latencies are p50 / p99 / p99.9 in ms, and steal is in CPU-seconds. No run had a violation. The tours ran with `--no-restore-check`.

## First series

Commit d9518780. The earlier versions were meant to alternate with it, but their source archive lacked `cmd/packlog`.

| Workload | Steal | Result |
| --- | --- | --- |
| `tour` | 88.6 | Opening: 487,647 requests/s, 466 / 2,898 / 3,232. Peak: 20.3 / 366 / 500. The p99 of the reads was 140, and of the feed's lag 259. Two view changes. Under 0.0001% unacknowledged. RSS 2,655 MiB. |
| `on_sale --duration 3s` | 5.1 | 3.06 / 6.45 / 8.35 |
| The same | 3.2 | 2.60 / 8.21 / 46.3 |
| The same | 1.7 | 2.48 / 6.13 / 8.17 |

## Second series

Commit 84a1d441. The three versions ran today's `on_sale.json`, each with its own generator, with phases of 5 s and with encryption. Their order rotated in each round.
The baseline's steal covers its whole process, and its generator had a lag of 6 to 9 ms at p99.

| `on_sale`, then steal | Round 1 | Round 2 | Round 3 | µs per request: replicas, gateways | Replica RSS, MiB |
| --- | --- | --- | --- | --- | --- |
| 84a1d441 | 2.97 / 41.9 / 79.0; 4.0 | 2.21 / 6.40 / 8.47; 0.2 | 2.21 / 7.03 / 11.9; 0.2 | 14.1 to 14.6, 15.5 to 16.5 | 1,420 to 1,443 |
| c11c07fd (0.4) | 3.52 / 14.2 / 20.6; 2.2 | 3.14 / 6.75 / 14.3; 0.6 | 2.83 / 5.16 / 10.5; 0.1 | 11.7 to 11.9, 15.1 to 16.1 | 969 to 982 |
| edd5f7337dbc (baseline) | 22.6 / 60.3 / 87.8; 3.1 | 17.2 / 44.7 / 56.4; 1.0 | 15.8 / 49.7 / 65.5; 0.3 | 11.3 to 11.5, 25.3 to 26.3 | 576 to 581 |

The median is 16 to 30% below that of 0.4 in each round. The p99 is higher in two rounds of three, and the replicas take 22% more CPU time and 46% more memory.
The three replicas wrote 374 to 383 MB/s together.

| Workload | Steal | Result |
| --- | --- | --- |
| `tour` | 1.1 | Opening: 499,947 requests/s, 7.49 / 73.3 / 112. Peak: 5.11 / 709 / 955. The p99 of the reads was 6.1, and of the feed's lag 15.6. All acknowledged, no view change. RSS 2,555 MiB. |
| `tour_members` | 1.1 | All criteria met. Stalls of 4.5, 53.8, 94.6, 133 and 2.9. 14.7 / 668 / 1,248, with a generator lag of 68 at p99. The worst second, 1,475, followed the addition of two replicas. |
| `tour_flood` | 0.5 | All criteria met. The fans' p99 was 13.2, that of their confirms 16.5, and their worst second 39.2. |
| `tour_flood_shared` | 1.1 | All criteria met: 13.8, 18.2 and 24.7. |

**The tour's mass expiry is not solved.** On a quiet host, the three seconds from 20 s after the opening had a p99 of 664, 995 and 541. A quiet run before [5120](../5120-mass-expiry.md)
had 157, 183 and 68 there, and 139 in its whole peak. These are single runs on different hosts, and the cause was not traced.

**Not run on the released code:** `failover`, `tour_faults`, `deployed`, `tour_flood_http`, `tour_pipelined`, `delayed_replicas`, `trickle`, the whole 20 s of `on_sale`, version 0.3 on one machine,
and the benchmarks of HTTP, the sink and the clients.

## Figures that left the manual

They are from earlier builds of 0.5, or from version 0.3.

One process in a closed loop of `hold_in_show` and `release_reservation`, with TLS, against three replicas and a gateway on the same virtual machine (32 AMD EPYC cores on a busy host):

| Client | Concurrent calls | Calls/s in 6 runs | p99 | Client CPU time per call |
| --- | --- | --- | --- | --- |
| Java | 200 | 14,500 to 65,000; median 42,000 | 9 to 43 ms | 130 to 360 µs |
| Python, asyncio | 64 | 3,200 to 4,900; median 4,000 | 17 to 25 ms | 200 to 310 µs |
| Python, blocking (3 runs on 24 shared cores) | 16 | 3,000 to 3,400 | 14 to 16 ms | 370 to 420 µs |

The sink's views scanned a million rows in about 2 s. `pin_loops` lowered the p99 by about a third. At 200,000 on-sale requests/s the recorded changes grew by 42 MB/s and the log by 56.
One connection's worst requests took 2 to 19 ms, and indexing a show of 4,000 sections 7 ms after a restart and 1 ms after a new ranking.
