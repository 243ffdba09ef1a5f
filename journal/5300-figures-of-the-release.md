# 5300: The figures of release 0.5

The machine is the [single one](../docs/guide/performance.md#method) of the manual, with nothing else in the guest. [5210](5210-profile-between-machines.md) has the runs on separate machines.
Latencies are p50 / p99 / p99.9 in ms, and steal is in CPU-seconds. No run had a violation. The tours ran with `--no-restore-check`.

## First series

Commit d9518780. The earlier versions were meant to alternate with it, but their source archive lacked `cmd/packlog`.

| Workload | Steal | Result |
| --- | --- | --- |
| `tour` | 88.6 | Opening: 487,647 requests/s, 466 / 2,898 / 3,232. Peak: 20.3 / 366 / 500. The p99 of the reads was 140, and of the feed's lag 259. Two view changes. Under 0.0001% unacknowledged. RSS 2,655 MiB. |
| `on_sale --duration 3s` | 5.1 | 3.06 / 6.45 / 8.35 |
| The same | 3.2 | 2.60 / 8.21 / 46.3 |
| The same | 1.7 | 2.48 / 6.13 / 8.17 |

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
