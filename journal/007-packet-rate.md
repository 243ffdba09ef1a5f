# Latency between machines

**The target is missed.** It is a p99 within 10 ms of the null server's at 400,000 requests/s. The best single runs were 16 to 17 ms above it, and the usual ones 20 to 45.
[docs/guide/performance.md](../docs/guide/performance.md#method) has the method, and the series of version 0.3 is [at the end](#series-of-version-03). This entry has the reasons and the attempts. Figures are p50 / p99 in ms.

## Profile

The primary process uses 1.1 of 8 cores: execution 0.38, its event loop 0.37, the log 0.08. It is not the limit. The machine's tunnel processes use 0.8 cores or more, on the primary and on a TCP gateway.
A TCP connect to the primary takes 1.1 ms when idle, and 2.4 to 4.2 ms at the median and 7 to 16 ms at p95 under load. The hosts also took up to 28% of a replica's CPU time (`steal`), and up to 60% of a gateway's.

| Stage, mean ms | Primary with 1% steal | Primary with 10% steal |
| --- | --- | --- |
| Oldest request of a pack waits at the gateway | 4.4 | 5.6 |
| Wait for a prepare | 0.5 | 0.6 |
| Prepare to commit, of which a sync is 0.5 to 2.3 | 3.1 | 6.2 |
| Execution | 1.3 | 2.1 |
| Gateway to primary and back (the remainder) | about 5 | about 7 |

## Roofline

A request crosses the network twice with the null server and six times with replication. The null server's median of 2.2 to 4.4 ms is the price of two crossings under load. Four more add 4.5 to 9 ms, and a sync and
the execution 1.5 ms. So the *median* is at least 6 to 10 ms above the null server's without any queueing, and the p99 collects the tails of three machines instead of one. The measured medians are usually 10 to 18 ms above.
The part that software can still remove is the 2 to 3 ms of mean wait for a pack, and removing it raises the packet rate, which costs more.

## Attempts

From the fourth row on, the variants alternated every 3 s inside one run, and a cell is the median of six seconds. Separate runs differed more than the variants did.

| Attempt | Before | After | Kept |
| --- | --- | --- | --- |
| One gateway loop instead of two, which halves the packs (BBR, separate runs) | 34.7 / 195 | 23.9 / 146 | Below 8 cores |
| [Cubic](003-congestion-control.md) instead of BBR (separate runs) | 23.9 / 146 | 19.8 / 149 | Yes |
| [Datagrams](053-datagram-transport.md) instead of TCP, 24 gateways (separate runs) | 18.7 / 534 | 12.8 / 28.9 | As the client's option |
| 3 packs per round trip instead of 8 | 16.9 / 41.2 | 14.1 / 33.7 | |
| 2 packs per round trip, at most 6 ms apart | 16.9 / 41.2 | 12.9 / 32.4 | With fan-out |
| The same with 6 replicas | 19.3 / 48.1 | 16.8 / 43.8 | |
| Pipeline depth 1 and 1.5 ms instead of 4 and 0.5 ms | 14.1 / 33.7 | 13.6 / 28.7 | As depth 2 and 1 ms |
| The same with 6 replicas | 18.0 / 43.1 | 16.9 / 43.4 | |
| Both kept changes, TCP, 48 gateways | 34.7 / 93.4 | 30.3 / 64.4 | |
| 1 pack per round trip instead of 2, TCP, 48 gateways | 30.3 / 64.4 | 30.1 / 82.9 | No |
| No execution on the primary's event loop | 14.1 / 33.7 | 15.1 / 34.1 | No |
| [Results sent by the backups](006-pack-fan-out.md#results-sent-by-the-backups) | 14.1 / 33.7 | 13.2 / 31.2 | No |

The pack interval is a fraction of the round trip rather than a constant, so it stays under a millisecond on a fast network and grows by itself when the replicas' packet queues do.

With TCP, 24 gateways were too few: one to four machines, not the same in each run, had mean latencies of 40 to 430 ms and alone set the p99. With 32 it was 498 ms, and with 48 it was 41 to 81.
Clients do not leave a gateway that is slow but alive. Choosing by latency is the next thing to try; it would help the null server too.

## Runs that are not in the main series

| Setup | Null server | 3 replicas | 6 replicas |
| --- | --- | --- | --- |
| An earlier build, TCP, 48 gateways | 3.0 / 24.2 | 15.9 / 41.1 | 20.9 / 50.5 |
| The same with UDP | 2.6 / 16.0 | 17.6 / 38.7 | 18.0 / 67.3 |
| UDP, 24 gateways; the primary had 22 to 25% steal when sampled | 4.2 / 19.8, 4.3 / 21.0, 4.3 / 31.1 | 50.5 / 117, 16.4 / 72.4, 30.2 / 71.2 | 25.0 / 88.6, 26.7 / 53.1, 25.0 / 54.9 |
| TCP, 48 gateways, four of them with 35 to 60% steal; stopped early | 4.5 / 166, 4.2 / 134 | 39.7 / 8,500, 28.8 / 7,730 | 37.8 / 8,300 |

The last row was meant to escape the contention with new replica machines, which had 9 to 28% steal themselves. In it 0.8 to 0.9% of the requests timed out in their clients' queues. No answer was wrong.

## The highest rate

Two limits meet near 1,000,000 requests/s. Applying a request takes 0.89 µs of one thread on these processors, which allows 1,130,000. And every replica must receive 300 MB/s: at 770,000 requests/s one primary's
connect time was 16 ms at the median and 115 ms at p95, with its apply thread 68% busy. Only smaller packs or faster machines raise that limit.

## The first second

A jump from idle to 400,000 requests/s has a median of 400 to 600 ms in its first second and is normal by the third. The null server does not show this. A profile of the primary had 1.2 s in prefaulting and 0.5 s in the page faults of
reply cache segments, which every client needs once it has a second request in flight. Making one segment per session resident, with a separate thread for the snapshot buffers, gave 532 ms against 377 to 528 and cost 270 MiB.
It was reverted, and the cause is not established.

## Series of version 0.3

| Cluster | p50, ms | p99, ms | Runs |
| --- | --- | --- | --- |
| Null server | 3.8 to 4.3 | 19 to 50 | 3 |
| 3 replicas | 14 to 17 | 34 to 46 | 3 |
| 3 replicas, 2,000 client processes | 21 | 51 | 1 |
| 6 replicas | 24 | 46 | 1 |
| 3 replicas and a feed consumer, for 12 to 80 s | 13 to 22 | 30 to 49 | 3 |
| 3 replicas, 1,000,000 requests/s for 60 s | 31 | 76 | 1 |
| 6 replicas, 1,000,000 requests/s for 60 s | 43 | 385 | 1 |

- The target of 8 ms (p50) and 10 ms (p99) above the null server is not met. Replication
  [adds](302-floor-between-machines.md) two round trips of 3 to 6 ms, a sync, and half a pack interval.
- The consumer's lag had a p99 of 18 to 37 ms in two runs. In the third it did not keep up, and lagged by 9 s.
- The replicas' ingress ends near 1,000,000 requests/s. On another set of machines it ended at 963,000.
- 160 gateways instead of 40 added 10 ms to the median.
