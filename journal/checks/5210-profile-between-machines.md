# 5210: A profile of the tour between machines, and a power loss

**Questions** that one machine cannot answer, because it has one disk and one page cache, its links have no delay, and its CPUs end near 500,000 requests/s:

1. Where does the latency of the tour go on separate machines, and why do its reads wait?
2. Does a real power loss of all replicas at the peak lose an acknowledged request, and does the [new recovery](../5200-recovered-before-verified.md) resume?
3. Is `on_sale` as fast between machines as it was in version 0.3?

The setup is that of [2200](2200-tour-on-separate-machines.md).

## A contended series

Commit 1ca5fa66. On the eleven sampled machines the hosts took between a tenth and over three times as much CPU time as the programs got, and
the null server had a p99 of 60 to 68 ms. One run each, without a violation. Latencies are p50 / p99 in ms.

| Run | Result | Null server |
| --- | --- | --- |
| `tour` | The opening reached 703,000 requests/s. The clients dropped 1.5% of all requests after 5 s. The last 20 s had a p99 of 133 to 297. | Peak 4.2 / 60 |
| `on_sale` | 28.8 / 142, and version 0.3 had 17.0 / 95 | 4.4 / 68 |
| Power loss of all five replicas at 500,000 requests/s, with their watermarks deleted | Writes resumed after 3.65 s, of which the restart waited 2. The final state equals the 34,638,841 acknowledged requests. | |

**Profile of the opening.** The primary's apply thread took about 900 ns per request: 49% in the requests and 46% in prefetching. A backup's machine had a steal of 31%.
An answer needs the results of a majority, so the third fastest apply thread sets the rate, and its wait shows as `sync`: 109 ms on average, against 3 for `execution`.
Each replica also took 0.3 cores to compress its own archive, and the tunnel 0.9.

**Roofline.** That thread ends at 1,100,000 requests/s on these processors, so the opening tolerates a steal of about 10%.

## The released code

The contended hosts left questions 1 and 3 open. Since then the sweep, the reads, the checkpoints' interval and the reports to backups have changed, so all three are asked again.

Commit a1996d0a, on a new set of machines. **They were contended too:** on eleven sampled ones the hosts took up to 0.8 times as much CPU time as the programs got, and about half on the replicas.
No run had a violation. Checks 2 and 7 need a local cluster.

| `tour` | Opening, requests/s | Opening | Peak | p99 of the reads | p99 of the feed's lag | Unacknowledged of 25 million |
| --- | --- | --- | --- | --- | --- | --- |
| Run 1 | 994,289 | 118 / 1,423 | 28.9 / 146 | 3,473 | 500 | 77 |
| Run 2 | 986,570 | 192 / 1,918 | 30.0 / 228 | 1,278 | 71 | 31 |
| Run 3 | 946,804 | 544 / 3,142 | 25.2 / 194 | 259 | 1,180 | 2,518 |
| Null server | 999,732 | 9.4 / 91 | 4.0 / 56 | | | 0 |

The null server alone misses the peak's 50 ms. The opening's backlog forms in its first second, and `execution` is the longest stage, with a mean of 30 to 48 ms.
That opening is worse than in [4200](4200-tour-on-separate-machines-again.md). The commits did not alternate, so the hosts and the changes, such as the background refresh of reads, cannot be told apart.
The reads' p99 is finite now, but still far above its 100 ms.

The attempts on this target were [more prefetching](2200-tour-on-separate-machines.md), which raised the opening from 601,000 to 668,000;
[direct paths](../3001-class-commands.md), to 995,000; and [a paced sweep](../5120-mass-expiry.md) and [reads without commits](../5220-reads-in-an-overload.md), whose gains here are within the hosts' noise.

| `on_sale`, alternating | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| a1996d0a | 18.2 / 125 | 16.9 / 74 | 27.7 / 126 |
| Version 0.3 | 19.6 / 99 | 23.6 / 122 | 16.4 / 90 |

The ranges overlap, and the null server had 4.7 / 136. So these runs show neither a difference nor equality.

**Power loss** of all five replicas at 500,000 requests/s: writes resumed after 5.3 s, of which the restart waited 2. The final state equals the acknowledged requests, of 34,225,507 checked.
The clients dropped 2.5% unsent after 5 s.
