# 000: Baseline

The tag `baseline` is commit `edd5f7337dbc`, the first that ran `on_sale.json` with 60,000 connections and no
violation. It already has checkpoints, state transfer and compressed packs. Nothing in it was tuned on a whole
cluster.

32 vCPUs (AMD EPYC, a Firecracker guest with one virtio disk queue), three runs, nothing else in the guest. The
host is shared: the vCPUs waited 18 to 71 CPU-seconds for it per run.

| `on_sale`, peak phase | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| p50 ms | 21.3 | 34.2 | 26.6 |
| p99 ms | 234 | 148 | 135 |
| Worst one-second p99 ms | 295 | 201 | 216 |
| CPU µs per request: replicas, gateways, generator | 12.9, 22.4, 22.3 | 11.5, 21.7, 21.7 | 12.1, 22.6, 22.6 |
| `trickle` p50 ms | 1.22 | 1.39 | 1.30 |

An earlier run, in which the vCPUs waited 181 CPU-seconds, did not keep up: 373,000 requests/s and a p99 of 2.6 s.
The null server had a p99 of 194 ms then. Host contention outweighs every change that follows, so only alternating
runs can be compared.
