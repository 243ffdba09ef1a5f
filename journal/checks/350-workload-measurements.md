# Measurements of the fault and burst workloads

The client policy, the shared uplink and checkpoint pacing were each measured alone. These runs measure them together.
No run had a violation. Only `overload` met all its criteria. Every run is listed, and no miss was profiled.

## Method

Each series had its own virtual machine (32 AMD EPYC vCPUs) that ran only the cluster and the generator. The command was
`packlog bench --workload workloads/NAME.json --json FILE` on default settings, with `--gateways 6` for `zone_outage`.
Commits a0db470 and 838bfca have the same code. Latencies are in ms.

The host is shared. A run is quiet if its steal time is at most 5 CPU-seconds. Steal is the report's `steal_cpu_s`.
Release 2924e55 lacks that metric, so the comparisons read `/proc/stat` around the whole command, setup included.

## One run of each workload on a0db470

| Workload | p50 | p99 | p99.9 | Max | Steal | Quiet | View changes | Failed criteria: value (bound) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `stalls` | 4.8 | 1,152 | 1,377 | 2,041 | 32.4 | no | 0 | p99.9 at 9-11 s: 1,620 (425); p99 at 10.1-12 s: 1,166 (10); p99.9 at 14-17 s: 1,398 (1,300); p99 at 17.2-22 s: 30.9 (10) |
| `reconnect_storm` | 3.8 | 1,940 | 2,955 | 3,574 | 5.7 | no | 0 | p99 in `churn`: 52.6 (10); max in `storm`: 3,574 (1,500); p99 in `after_storm`: 611 (10) |
| `zone_outage` | 2.4 | 9.2 | 65 | 188 | 5.7 | no | 1 | worst second's p99 at 6-55 s: 23.8 (20) |
| `failover` | 2.6 | 26 | 76 | 136 | 1.4 | yes | 2 | worst second's p99 at 7-15 s: 38.9 (20) |
| `slow_nodes` | 2.0 | 86 | 106 | 205 | 1.1 | yes | 3 | worst second's p99 at 2-69 s: 167 (105) |
| `sell_out` | 2.5 | 195 | 332 | 572 | 0.9 | yes | 0 | p99 in `opening`: 285 (100); p99 in `sold_out`: 7.6 (5) |
| `overload` | infinite | infinite | infinite | infinite | 3.9 | yes | 0 | none |
| `trickle` | 1.31 | 1.9 | 2.4 | 2.4 | 0.02 | yes | 0 | p50: 1.31 (0.8) |
| `stadium` | 2.2 | 9.6 | 29 | 60 | 2.0 | yes | 0 | p99 in `peak`: 10.2 (6); worst second's p99 in `peak`: 30.5 (20) |

`overload` offers 6,000,000 requests/s, so most requests stay unanswered. Its worst second acknowledged 1,038,888, p99
afterwards was 6.5 ms, and RSS reached 993 MiB. `failover` stalled for 64, 71 and 6 ms. In `zone_outage` the worst second
at the start of the fault had a p99 of 151 ms, and the replica caught up in 3.1 s. In `slow_nodes` p99 was 3.1 to 9.0 ms
from 2 s after each of the eight faults.

## Release 2924e55 against 838bfca

The commits alternated. `on_sale`, phase `peak`, in the order of the runs:

| Commit | p50 | p99 | p99.9 | Max | Worst second's p99 | Steal | Quiet | CPU µs per request: gateways, replicas, generator |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2924e55 | 5.06 | 1,316 | 1,728 | 2,271 | 1,761 | 25.6 | no | 19.3, 9.9, 22.6 |
| 838bfca | 3.64 | 1,293 | 1,784 | 2,521 | 1,810 | 13.7 | no | 17.2, 11.2, 22.0 |
| 2924e55 | 2.43 | 662 | 1,026 | 1,779 | 1,057 | 0.7 | yes | 17.2, 10.1, 19.8 |
| 838bfca | 2.55 | 5.3 | 9.6 | 17 | 12.6 | 0.6 | yes | 15.8, 11.3, 19.0 |
| 2924e55 | 2.37 | 8.8 | 21 | 45 | 23.6 | 0.7 | yes | 17.0, 9.8, 18.6 |
| 838bfca | 2.42 | 5.2 | 8.2 | 13 | 7.9 | 0.4 | yes | 15.5, 11.0, 18.7 |

All six miss p99 <= 5 ms. In the quiet runs of 838bfca the tail is shorter, the gateways take 8% less CPU time and the
replicas 12% more. Each of these runs was followed by one of the following. None of the twelve had a view change.

| Workload | Commit | p50 | p99 | p99.9 | Max | Steal | Quiet | Failed criteria: value (bound) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `reconnect_storm` | 2924e55 | 18.8 | 3,559 | 4,280 | infinite | 58.9 | no | `churn`: 3,318 (10); `storm`: infinite (1,500); `after_storm`: 2,206 (10); acknowledged fraction: 0.99999 (1) |
| `reconnect_storm` | 838bfca | 4.5 | 2,095 | 3,047 | 3,443 | 3.8 | yes | `churn`: 58.7 (10); `storm`: 3,396 (1,500); `after_storm`: 794 (10) |
| `sell_out` | 2924e55 | 2.3 | 99 | 166 | 274 | 0.7 | yes | `opening`: 149 (100); `sold_out` passes with 3.8 |
| `sell_out` | 838bfca | 2.5 | 145 | 247 | 410 | 0.6 | yes | `opening`: 218 (100); `sold_out`: 6.7 (5) |
| `stalls` | 2924e55 | 2.5 | 1,022 | 1,285 | 1,887 | 0.7 | yes | p99.9 at 4-6 s: 228 (175); p99 at 4.5-6 s: 68 (10); p99.9 at 14-17 s: 1,491 (1,300); p99 at 17.2-22 s: 19.1 (10) |
| `stalls` | 838bfca | 2.7 | 1,294 | 1,640 | 2,096 | 0.7 | yes | p99.9 at 9-11 s: 446 (425); p99.9 at 14-17 s: 1,863 (1,300) |

The generator's scheduling lag, which counts as latency, had a p99 of 48 to 117 ms in these three workloads on the new code.

## A failed attempt to explain `sell_out`

`sell_out` was slower on 838bfca, but the benchmark gave it 5 gateways and 14 generator threads, and the release 4 and 12.
Three more pairs ran with `--gateways 5 --threads 14`. The release started 24 threads with those flags, and no run was quiet,
so the series does not compare the commits. All six runs fail both latency criteria. None had a view change.

| Commit | p50 | p99 | p99.9 | Max | Steal | p99 in `opening` | p99 in `sold_out` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2924e55 | 19.0 | 400 | 637 | 1,098 | 45.4 | 474 | 362 |
| 838bfca | 2.7 | 111 | 221 | 385 | 18.9 | 169 | 7.6 |
| 2924e55 | 13.1 | 360 | 680 | 891 | 13.2 | 457 | 302 |
| 838bfca | 2.7 | 90 | 138 | 219 | 12.9 | 125 | 7.7 |
| 2924e55 | 23.0 | 330 | 515 | 982 | 25.0 | 370 | 318 |
| 838bfca | 3.3 | 75 | 143 | 231 | 20.5 | 110 | 8.1 |

Without the setup, the steal of 838bfca's runs was 2.2, 4.9 and 19.1. Over the five runs of the new code, p99 in `opening` is
110 to 285 ms, which includes the release's 149. In `sold_out` it is 6.7 to 8.1 ms against 3.8 in the release's one run on
default settings: a probable regression, with an unknown cause.

## HTTP sale on 838bfca

One run of `go test ./test/interfaces -run '^$' -bench HTTPSale -benchtime 1x -timeout 30m -sale-duration 14m` passed:
99,993 writes/s for 14 minutes, no refusal, and the expected sold count in every section. p50 was 25.7 ms and p99 5,719 ms.
Steal was 4,666 CPU-seconds, 16% of the machine, so the latency on a quiet host is still unknown. The gateways took 132.5 µs
of CPU time per write, and replica 0 ended with an RSS of 5,909 MiB.
