# 10020: Where the time goes in release 0.6

These tables are the starting point of 0.7. They were measured on ad0ee9df, and no run had a violation. Latencies are p50 / p99 in ms.
Scripts sampled the machines then. The benchmark's [report](../docs/reference/benchmark.md#processes) now has those figures ([10024](10024-processes-in-the-report.md)).

## The tour at full size

`tour --profile multi_machine` ran on 86 shared AMD EPYC virtual machines, joined by user-space tunnels. Five replicas and the coordinator had 8 cores each, and 40 gateways and 40 load machines 4.

**The limit** of an idle cluster is three round trips and one log write: 7.4 ms. Under load it is the null server plus 5 ms.
That null server is the one of 7491e622, because [ad0ee9df's failed with TLS](bugs/10025-null-server-refused-late-clients.md).

| | Opening, 1,000,000/s | Peak, 500,000/s |
| --- | --- | --- |
| Null server, two runs | 4.3 / 59 and 4.4 / 91 | 2.3 / 40 and 2.2 / 30 |
| **Limit** | **9 / 64 to 96** | **7.4 / 35 to 45** |
| Run 1 | 48 / 214 | 28 / 274 |
| Run 2 | 24 / 111 | 14 / 46 |
| Run 3 | 24 / 114 | 17 / 111 |
| Run 4 | 357 / 3,379 | The primary lost power; see below |

On good hosts the peak is within twice the limit, and the opening within three times. Nothing is in reserve.

### Who finished when

The p99 inside the median gateway, the one at the 90th percentile, and the last:

| | Opening | Peak |
| --- | --- | --- |
| Run 1 | 244, 254, 392 | 307, 338, 416 |
| Run 2 | 100, 119, 258 | 33, 44, 111 |
| Run 3 | 82, 119, 135 | 33, 61, 196 |

### What the machines did

Percent of the CPU time of the median machine in run 1, in the opening and at the peak:

| | packlog | Tunnel and kernel | Steal | Idle | Disk |
| --- | --- | --- | --- | --- | --- |
| Replica | 28; 21 | 16; 17 | 17; 26 | 37; 36 | 303 MB/s and 60% busy; 190 and 64% |
| Gateway | 18; 15 | 34; 29 | 8; 5 | 41; 51 | |
| Load machine | 15; 13 | 24; 21 | 8; 7 | 52; 59 | |

The mean wait of a request over the whole run, in ms:

| | For its pack | Link to the primary | For a prepare | A majority's sync and execution | The primary's execution |
| --- | --- | --- | --- | --- | --- |
| Run 1 | 4.0 | 8.7 | 0.8 | 20.9 | 7.3 |
| Run 2 | 2.1 | 4.8 | 0.4 | 7.4 | 0.5 |
| Run 3 | 2.3 | 5.0 | 0.4 | 7.3 | 0.8 |

### Why the last were last

- **Slower machines.** The host took 38 to 69% of the time of each run's last gateway, and 5 to 8% of the median one's. The null server has the same tail.
- **Waiting for the primary.** In run 1 all gateways were slow at once. The primary's host was contended when the first holds expired, and the primary passed its role to a replica that was no faster.
- **One apply thread.** A replica with 45% steal fell 1.3 GB behind in the opening of run 1, beside its idle cores. In run 4 one had executed less than half of the opening at its end.
  That run's samples of the replicas were lost, so its cause is not proved.

### Beyond the tour

One run each on the same machines. Two figures are those of the opening and the peak.

| Load | Result |
| --- | --- |
| Steps up to 1,500,000/s | All acknowledged. The last step had 32 / 125, and the null server 5.8 / 32. |
| Pipelined, 2,000,000/s offered | **Saturates at 1,600,000/s,** with a p99 of 3.9 s |
| Half over HTTP, with 200,000 reads/s | 29 / 892 at 500,000/s, and 19 / 217 at 400,000/s. Over 1% of the peak's reads failed, perhaps because the generator had too few connections for them. |
| One show of 150,000 seats | 24 / 76 and 16 / 79. The feed's lag had a p99 of 5 s. |
| 2,000 client processes | 30 / 510 and 16 / 91. The generator's lag had a p99 of 32 ms. |
| Disks limited to 250 MiB/s | 104 / 413 and 22 / 98, and the feed lagged by 11 s. A replica receives about 130 bytes per request, and writes 310 to 440. |
| The primary is cut off and loses power at the peak, and returns after 7 s | The longest stall was 83 ms, and nothing acknowledged was lost. The p50 doubled for 14 s. |

## One machine

Three replicas, the gateways and the load shared 32 AMD EPYC vCPUs. The null server has 0.64 / 1.1 without TLS and HTTP. With a log write and two wake-ups, **the limit is about 1.5 / 3.**
The host took 0.1 to 97 CPU-seconds per run, and under 13 in the run with the best figure of each range.

| Workload | Runs | Result | What limits it |
| --- | --- | --- | --- |
| `tour`, opening | 3 | 8.3 to 13 / 54 to 247 | |
| `tour`, peak | 3 | 5.9 to 9.8 / 50 to 101 | A request costs the gateways 23 µs, the generator 21 and all replicas 13. |
| `tour_pipelined --packs --rate 3000000` | 3 | **Saturates at 1,260,000 to 1,490,000/s** | The apply thread |
| `season`, 400,000/s offered | 3 | **Saturates at 190,000 to 211,000/s** | The apply thread: on a Xeon about 4,500 ns per request, and 1,200 in the tour |
| `returns`, 400,000/s | 3 | 20 to 70 / 56 to 271 | The apply thread: 2,200 ns on that Xeon |
| `storefront`, 250,000/s offered | 3 | **Saturates at 149,000 to 163,000/s,** and reads fail | Presumably HTTP, at about 90 µs per call. It was not profiled. |
| `contended_hosts`; `--profile slow_primary` | 3 | 18 / 41 in the one quiet run; 37 to 44 / 69 to 103 | The slow primary keeps its role. |
| `slow_feed_source` | 1 | The feed's lag has a p99 of 7.9 s. | The subscription keeps its replica. |
| `pipelined --rate 2000000` | 3 | **Saturates at 673,000 to 774,000/s,** and 7491e622 at 713,000 to 918,000 in alternating runs | The apply thread. On a contended host it took 1,500 to 1,750 ns per request, and 700 to 760 in c11c07fd. |
| `on_sale` | 1 | 2.6 / 18 | |
| `trickle` | 1 | A p50 of 1.1 | |
| `failover`; `tour_faults` | 1 | 6 of 12 criteria; 5 of 6, with a worst second of 212 | |
