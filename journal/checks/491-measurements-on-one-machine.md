# 491: Measurements on one machine

Each series ran on a fresh 32-core AMD EPYC virtual machine on a shared host, with `CGO_ENABLED=0`,
`packlog bench --workload NAME.json`, three interleaved rounds and no warmup run. All 43 runs are listed in round order;
none had a violation. Latencies are in ms, for phase `peak` if present. Steal is `steal_cpu_s`; quiet means at most 5.

## Faults and bursts

The first four workloads ran at 1d65d75, the others at 5c1b478; the code differs in one error message. Both precede
the final commit, 3a4d990, which stops prefaulting a gateway's heap. `zone_outage` used `--gateways 6`.

| Workload | p50/p99/p99.9/max | Steal | Quiet | View changes | Failed criteria (bound) |
| --- | --- | --- | --- | --- | --- |
| stalls | 3.3/994/1189/1768 | 8.6 | no | 0 | p99.9 411 (175), 509 (425), 1491 (1300); p99 at 4.5-6 s 168 (10) |
| | 2.4/927/1011/1371 | 0.2 | yes | 0 | none |
| | 2.5/961/1034/1477 | 0.3 | yes | 0 | p99.9 at 9-11 s 453 (425) |
| reconnect_storm | 2.8/384/652/911 | 2.5 | yes | 0 | after_storm p99 10.4 (10) |
| | 2.6/264/536/756 | 0.3 | yes | 0 | none |
| | 2.7/294/587/926 | 0.5 | yes | 0 | none |
| zone_outage | 2.3/9.3/63/327 | 2.0 | yes | 1 | worst second's p99 at 6-55 s 23.6 (20) |
| | 2.2/8.8/57/505 | 0.8 | yes | 1 | same: 22.0 |
| | 2.2/8.7/55/216 | 0.9 | yes | 1 | same: 21.0 |
| sell_out | 2.4/155/252/348 | 0.3 | yes | 0 | p99 opening 220 (100), sold_out 6.6 (5) |
| | 2.4/191/283/471 | 0.3 | yes | 0 | same: 256, 6.5 |
| | 2.4/149/329/660 | 0.2 | yes | 0 | same: 266, 6.7 |
| failover | 2.6/20/80/120 | 0.5 | yes | 2 | worst second's p99 at 7-15 s 36 (20) |
| | 2.6/40/91/170 | 0.4 | yes | 2 | same: 87; 18-26 s 55 (20) |
| | 2.7/64/172/328 | 0.5 | yes | 2 | same: 28; 15-17 s 196 (150); 18-26 s 42 (20); 28-32 s 85 (20) |
| slow_nodes | 2.1/86/96/142 | 0.9 | yes | 3 | p99 with the primary's slow disk 11.8 (10) |
| | 2.1/64/96/131 | 1.1 | yes | 3 | same: 11.8 |
| | 2.1/65/96/130 | 0.8 | yes | 3 | same: 10.5 |
| overload | infinite | 0.3 | yes | 0 | none |
| | infinite | 0.3 | yes | 0 | none |
| | infinite | 0.3 | yes | 0 | none |

`overload` leaves most requests unacknowledged; its minimum rates were 1.07, 1.16 and 1.02 million requests/s.
The stalls in `failover` were 63, 68 and 64 ms (primary killed), 63, 64 and 65 (primary paused), and 8.8, 4.7 and 6.9
(backup killed).

## on_sale

Release 2924e55 against 7387081, two commits before the final one. The release's steal is from `/proc/stat` and includes
setup and checking; by that measure 7387081 had 81, 8.6 and 0.9 s. Here and below there was no view change, and
eventlog (`--application eventlog --consumers 0`) ran only twice, for lack of time.

| Build | p50/p99/p99.9/max | Steal | Quiet | Failed criteria (bound) |
| --- | --- | --- | --- | --- |
| 2924e55 | 7.3/530/816/1420 | 90 | no | p99 (5); worst second's p99 864 (20) |
| | 2.5/6.9/9.7/15 | 7.1 | no | p99 |
| | 3.3/200/333/603 | 61 | no | p99; worst second 365 |
| 7387081 | 5.5/60/96/174 | 60 | no | p99; worst second 103 |
| | 2.6/6.8/11/19 | 4.8 | yes | p99 |
| | 2.5/6.1/15/31 | 0.6 | yes | p99 |
| 7387081, eventlog | 2.3/8.6/17/35 | 8.0 | no | p99; worst second 24 |
| | 8.6/48/79/149 | 117 | no | p99; worst second 94 |

## deployed and pipelined

`pipelined` used `--rate 1400000 --duration 8s`.

| Run | p50/p99/p99.9/max | Steal | Quiet | Failed criteria (bound) |
| --- | --- | --- | --- | --- |
| deployed, d457b04 | 3.7/561/1373/2271 | 17 | no | p50 (2), p99 (4), p99.9 (10); opening p99 115 (15) |
| | 17/1026/1350/2037 | 114 | no | p50, p99, p99.9; opening 27; feed lag p99 23 (10) |
| | 3.0/16/34/70 | 1.0 | yes | p50, p99, p99.9 |
| deployed, 3a4d990 | 3.7/97/420/491 | 16 | no | p50, p99, p99.9; opening 23 |
| | 2.9/23/145/199 | 2.5 (35 with setup and checking) | yes | p50, p99, p99.9; opening 17 |
| | 2.6/5.4/8.4/16 | 0.4 | yes | p50, p99 |
| pipelined, d457b04 | 802/1039/1079/1125 | 22 | no | p99 (20) |
| | 36/181/263/349 | 44 | no | p99 |
| | 5.9/224/266/306 | 0.2 | yes | p99 |
| pipelined, 3a4d990 | 289/776/843/879 | 34 | no | p99 |
| | 8.3/41/54/79 | 0.7 | yes | p99 |
| | 7.0/161/178/195 | 0.3 | yes | p99 |
| pipelined, 3a4d990, eventlog | 7.8/15.7/20/40 | 15 | no | none |
| | 5.4/12.7/17/39 | 0.2 | yes | none |

The baselines have too few quiet runs to establish a gain or a regression.

## Earlier runs of deployed

Cells are p50/p99 and the steal. Pinned loops were tried because both loops of a gateway seemed to share a CPU ([420](../420-resumption.md)); the host hid any effect.

| Alternating pairs | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| d457b04 | 3.0/14 (1.6) | 3.0/47 (0.6) | 2.7/6.5 (0.6) |
| 3d64bd6 | 30/825 (12) | 2.8/8.7 (0.5) | 2.7/6.5 (0.7) |
| 06cdf75 | 3.3/268 (11) | 2.9/12 (2.4) | 9.1/51 (104) |
| 1d65d75 with `gateway.pin_loops` | 3.1/14 (9) | 3.7/27 (19) | 2.9/7.0 (4.9) |
