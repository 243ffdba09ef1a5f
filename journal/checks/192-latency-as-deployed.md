# 192: The on-sale's latency as deployed

`packlog bench` now encrypts, uses fan-out, runs consumers, and times a fault from its start. It used to start the interval once the killed
process had ended, which hid most of the stall. All figures are from 32 vCPUs, in three alternating runs per variant.

## Stages

Each node keeps histograms of the stages of a request. Mean ms at the peak of `deployed`; waits for a CPU overlap the other stages.

| | Socket | Pack wait | Link | Prepare wait | Sync | Reply | CPU wait | p50 | p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Datagrams, before 193 and 194 | 0.12 | 0.67 | 0.6 | 0.37 | 1.7 | 0.16 | 1.1 | 4.1 to 4.7 | 8.3 to 10.6 |
| d89690d, quiet host | 0.13 | 0.24 | 0.5 | 0.22 | 1.0 | 0.12 | 0.4 | 2.6 | 6.8, 11.7 |

Over TCP the tail was in the reply stage, with a mean of 3 ms; see [211](../211-reply-plateau.md).

## Attempts

| Change | p50, ms | Verdict |
| --- | --- | --- |
| None | 3.9 to 4.4 | |
| Prefill log files during the load | 3.6 to 4.3 | The tail grows |
| Prefill them while idle | 3.1 to 3.7, once 4.4 | Kept: [193](../193-log-reserve.md) |
| 10 loops each for gateways and generator | 3.9 to 4.0 | p99 6.1 to 6.7 instead of 7.3 to 9.2 |
| With 193 and [194](../194-pack-interval.md) | 2.7 to 3.4 | The base of the following rows |
| Four prepares in flight | 2.85 to 3.05 | Within the noise |
| Kernel AIO for all writes | 2.7 to 2.9 | Within the noise |
| Replicas on CPUs that no loop uses | 2.4 to 2.7 | Kept. It is a gain of the benchmark, since a deployment has separate machines. |
| That, with the loop and the apply thread pinned | 2.3 to 2.45 | Not a safe default |
| Coalescing input for 100 µs | 2.5 to 2.7 | Costs 1.3 µs per request |

The kept changes together, on `deployed`: p50 4.18, 4.44, 6.38 became 2.88, 2.96, 3.22, and p99 9.1, 9.5, 17.5 became 7.6, 8.5, 8.7.

## Open

T1 and T5 are missed. Three writers need 0.35 ms per synced overwrite on this disk, and a request waits for about two writes. Checkpoints and the host make the tail.
Other designs of the commit path were not built, and T9 was not run.

In one run with 147 s of waiting for the host, d89690d had a p99 of 1,067 ms and a view change. 3e80a47, before standby connections and adaptive
timeouts, had 15 ms with 63 s of waiting. Whether those changes amplify contention is not known.

## `on_sale` against the release

03700a4 has a higher p99 than 2d8a5a7 in all six alternating pairs of `on_sale --duration 5s`. At 96a73d8, before standby connections, adaptive
timeouts and the record layer, it was no slower. Cells are p50 / p99 in ms.

| | Seconds of waiting for the host | Unencrypted TCP, star | Encrypted, fan-out, default transport |
| --- | --- | --- | --- |
| 2d8a5a7 | 64, 80, 146 | 7.0 / 17, 8.9 / 21, 24 / 99 | 69 / 235, 21 / 102, 35 / 311 |
| 03700a4 | 257, 159, 11 | 33 / 358, 13 / 61, 3.5 / 198 | 96 / 604, 26 / 233, 2.9 / 409 |

Contention does not explain the last run. The handshakes of standby connections may fall into so short a phase; that was not verified.
