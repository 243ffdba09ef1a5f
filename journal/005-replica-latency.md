# 005: The replica's share of the latency, and the one-machine roofline

## Where a request's time goes

Means at 400,000 requests/s, from the nodes' own histograms, after entry 004:

| Stage | ms |
| --- | --- |
| Waiting for its pack to leave the gateway | 0.55 |
| Waiting for a prepare | 0.14 |
| Commit: the write in flight, then its own write of 0.85 ms | 1.6 |
| Execution job, including its wait behind those that committed with it | 1.0 |
| Links, and waiting for the gateway's loop to write the reply | 1.2 |
| Generator and client sockets | 0.6 |

## Changes

`on_sale` with 4 s phases, p50 / p99 ms; `trickle` at 100 requests/s, p50 ms. Two alternating runs each.

| Change | Without | With | Kept |
| --- | --- | --- | --- |
| 128 MiB heap ballast | 6.0 / 45.7, 5.8 / 40.1 | 4.6 / 21.0, 4.9 / 17.4 | yes; 256 MiB in a replica |
| Polling for 1 ms while a sync or commit is pending (6836f9d) | 4.6 / 21.0, 4.9 / 17.4 | 4.2 / 21.0, 4.4 / 18.8 | no |
| The same, `trickle` | 1.23, 1.35 | 1.88, 2.04 | |
| Log writes by AIO from the loop, `trickle` | 1.23, 1.35 | 1.10, 1.14 | on backups |
| The same, mean sync at peak in ms | 0.70, 0.75 | 0.46, 0.56 | |
| Decode, apply and encode always on three threads | 3.8 / 15.0, 4.5 / 30.0 | 5.3 / 14.8, 6.5 / 17.5 | only with a backlog |
| Executing on the loop only up to 16 KiB, not 128 KiB | 4.2 / 21.0, 4.4 / 18.8 | 3.8 / 15.0, 4.5 / 30.0 | no: within the noise |
| No prefilling of log segments (one run) | 12.0 / 26.8 | 12.0 / 32.3 | prefilling stays |
| Raw instead of compressed packs | 8.1 / 86, 5.1 / 12.0 | 6.9 / 23, 431 / 1,670 | compressed |

Polling made a lone request slower: the woken log thread lands on the CPU of the polling one. AIO is for backups only,
because `io_submit` can block on a stalled disk, which on a primary would stop its heartbeats. Prepares and
acknowledgements are also written at once instead of at the end of the iteration, and deadlines allow for the kernel's
50 µs timer slack; neither was measured alone. With all of it `trickle` had a p50 of 0.87, 0.94 and 0.93 ms on a quiet host.

The replica still allocates each pack, prepare and result pack: about three allocations per pack, none per request. Pooling
them needs reference counts across the log, the links and five lanes, and was not built.

## The first second of a sale

Every run began with a stall, because the seat array was first written, and so paged in, by the first holds. It is now made
resident in the background when sections are created. Longest stall in the first second, alternating runs on a busy machine:
54, 47, 147 and 6 ms before; 4, 52, 4 and 6 ms after. Doing the same for the first 300,000 tickets gained nothing (55, 11, 5, 5
and 20 ms against 9, 18, 39, 83 and 13 ms) and was dropped.

## A restarting backup stalled the others

`failover.json` allows 50 ms around a backup's death and restart, and measured 47 to 83 ms. I suspected the exit of the killed
process. The stalls began 0.1 s after the *restart*: its log scan put six reads of 32 MiB into the shared disk's one queue, ahead
of the other replicas' writes. Reads are now issued in pieces. At 250,000 requests/s on a busy machine, alternating:

| Largest read | Stall ms | Catch-up s |
| --- | --- | --- |
| Unbounded | 21, 44, 64; 21, 28, 37 | 3.3, 3.2, 5.4; 5.0, 4.9, 4.3 |
| 256 KiB (first series) | 14, 6, 8 | 5.6, over 6, 5.9 |
| **1 MiB** (second series) | 12, 16, 20 | 4.5, 4.8, 4.6 |
| 2 MiB (second series) | 21, 10, 10 | over 6, 4.3, 5.5 |

## Roofline per request, one machine

| Stage | CPU µs, 60,000 connections | CPU µs, 256 connections | Bound |
| --- | --- | --- | --- |
| Generator and client | 19 to 21 (UDP 18 to 19) | 3.3 | a write and a read in the kernel |
| Gateway | 20 to 22 (UDP 14 to 15) | 1.8 | the same |
| Primary | 3.7 | 2.2 | apply: 0.75 on one thread |
| Each backup | 2.6 | 1.7 | the same |
| Checks | 1.5 | 1.0 | |
| Sum | about 50 | about 12 | |
| Disk | 256 B on each of 3 replicas, and as much again while segments are prefilled | | one queue, no FUA |

- **T1.** 400,000 requests/s use 20 of 32 vCPUs. The null server alone has a p99 of 2 to 7 ms. Gateway and generator loops
  are 70% busy, so after a pause of 4 ms anywhere they need about three times as long to work off the burst of replies. Syncs
  and execution jobs each have a p99 of 4 to 8 ms. A p99 of 5 ms needs cheaper sockets or more machines.
- **T2.** 32 vCPUs / 50 µs is 640,000 requests/s with every vCPU full, and 32 / 38 µs is 840,000 for the null server.
  1,000,000 is beyond this machine with either transport. Attempts on the sockets: entries 050, 052 and 053.
- **T3.** The apply thread takes 0.75 µs per request in a running cluster (0.47 µs alone; entry 033), which ends at
  1.3 million requests/s. Saturated runs gave 1.10 million, 1.09 with all three stages on their own threads, 1.26 with pinned
  loops and 1.03 with `SCHED_FIFO`; data on tmpfs gave no more. The next step is to apply sections in parallel, which the
  global reservation index and linked chains across sections prevent today. The second bound is 16,384 requests in flight,
  which allow 2.5 million only below 6.5 ms.
