# 5210: A profile of the tour between machines, and a power loss

**Questions** that one machine cannot answer, because it has one disk and one page cache, its links have no delay, and its CPUs end near 500,000 requests/s:

1. Where does the latency of the tour go on separate machines, and why do its reads wait?
2. Does a real power loss of all replicas at the peak lose an acknowledged request, and does the [new recovery](5200-recovered-before-verified.md) resume?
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
