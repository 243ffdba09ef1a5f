# 2420: Measurements of the tour

**Questions.** Does version 0.5 meet the tour's targets on one machine, and is `on_sale` as fast as in version 0.3? **No to both.**

**Method.** `packlog bench --workload workloads/NAME.json` with default settings. Each section had its own otherwise idle virtual machine
with 32 AMD EPYC vCPUs, and lists every run. *Steal* is the CPU time that the host took; a quiet run has at most 5 s.
*Lag* is the p99 of the generator's delay, which is part of the latency. No run that finished had a violation.

## The tour (1b18b013)

Every request was acknowledged. The targets are a p99 of 25 ms in the opening (500,000 requests/s) and 8 ms at the peak (400,000).

| Run | Opening: requests/s | p50 / p99 / lag, ms | Peak: requests/s | p50 / p99 / lag, ms | Steal, s | Criteria met |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 461,000 | 688 / 2,908 / 7.6 | 414,000 | 45 / 1,752 / 0.5 | 1.9 | 5 of 10 |
| 2 | 490,000 | 203 / 934 / 1.9 | 404,000 | 40 / 268 / 0.8 | 7.8 | 5 |
| 3 | 462,000 | 575 / 2,546 / 5.5 | 411,000 | 103 / 1,850 / 3.8 | 46 | 4 |

All five latency criteria fail in each run, and run 3 has an archive lag of 3.4 s against 2. The peak inherits the opening's backlog.
A request at the peak takes 23 µs of CPU time in the gateways, 22 in the generator and 14 in the three replicas: with the consumers and checks, 25 of the 32 vCPUs.

`packlog bench` without flags (262,500 requests/s) alternated with those runs. It passed each time; its only criterion is that every request is acknowledged.

| Run | Wall time, s | Peak: p50 / p99 / lag, ms | Steal, s |
| --- | --- | --- | --- |
| 1 | 41 | 10.2 / 238 / 21 | 4.2 |
| 2 | 40 | 7.0 / 127 / 1.9 | 6.4 |
| 3 | 41 | 6.4 / 109 / 1.0 | 8.3 |

## `on_sale` against version 0.3

The runs alternated, each version with its own generator, and every request was acknowledged. Cells are p50 / p99 / lag in ms, then steal.

| | Run 1 | Run 2 | Run 3 | Replicas' CPU per request, µs |
| --- | --- | --- | --- | --- |
| 2989d7ee | 3.36 / 1,530 / 297; 3.3 s | 2.94 / 30 / 8.5; 5.6 s | 2.73 / 58 / 44; 1.5 s | 13.4 to 13.7 |
| Version 0.3 | 2.76 / 7.0 / 0.6; 11 s | 3.13 / 99 / 82; 17 s | 2.49 / 5.1 / 0.3; 1.6 s | 10.5 to 10.8 |

**Version 0.5 is slower**, and steal does not explain it. Its generator lagged in all three runs, but the cluster has a longer tail too: 11,000 to 160,000
requests over 16 ms had `execution` as their longest stage, against at most 1,314. The cause was not identified.

## Other workloads (2989d7ee, one run each)

| Workload | Result | Lag, ms | Steal, s | Criteria met |
| --- | --- | --- | --- | --- |
| `tour_flood` | Fans: all acknowledged, p99 29.6 ms and 35.8 for confirms, against 25. 1,095,000 requests/s in all. | 395, with the bots | 18 | 5 of 7 |
| `tour_faults --gateways 6` | **No result, and so no checked history.** The measurement's timeout of 135 s ended it. The load lasts 60 s, and `tour` needs 55 to 63 s beyond its load, so the timeout may have been too short. A hang is not excluded. | | | |
| `tour_pipelined --duration 5s` | 638,000 of 1,000,000 requests/s, then 694,000 of 3,000,000; 62% acknowledged | 1.6 | 5.0 | 3 of 5 |
| `tour_pipelined --packs --rate 6000000 --clients 4096 --duration 4s` | 860,000 requests/s, then 971,000 with almost no successful hold; 31% acknowledged | 1.4 | 0.3 | 2 of 5 |
| `delayed_replicas` | p50 8.65 ms, p99 11.1 | 0.5 | 0.2 | 3 of 3 |
| `failover` | p50 6.0 ms, p99 2,126; all acknowledged. The kill stalled writes for 69 ms, and **the pause for 1,948 ms**, against 100. | 50 | 21 | 3 of 12 |

In `failover`, the restarted replica had not caught up after 8 s, when the next primary paused. That probably left no quorum until the pause ended.
Version 0.3 stalled for 63 to 68 ms in quiet runs. One contended run cannot separate a regression from the host's effect.

`deployed`, `trickle`, `stalls` and `overload` were not run.
