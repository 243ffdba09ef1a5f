# 4200: The tour on separate machines, after the faster apply

**Questions** that one machine cannot answer, because its gateways and generators use up its CPUs near 500,000 requests/s:

1. The replicas alone now carry 1,400,000 requests/s ([3001](../3001-class-commands.md)). Do five of them behind 40 gateways carry the opening of 1,000,000, with every request acknowledged?
2. Is `on_sale` as fast between machines as it was in version 0.3?
3. Does a real power loss at the peak lose an acknowledged request?

The setup is that of [2200](2200-tour-on-separate-machines.md).

## A contended run

The hosts of the first set of machines took 22 to 47% of the CPU time of the four that were sampled, so this run of 987889c7 answers nothing.
Its opening averaged 748,000 requests/s and ended at 930,000 to 980,000. The clients dropped 66,000 requests after 5 s, and the peak had a median of
about 250 ms. One replica fell behind and fetched two checkpoints. The run's time limit ended its final check, and the machines were given back.

## Two runs of the tour

Commit 9b5abd11, on other machines, whose steal was not retrieved. Every request was acknowledged without a violation. Latencies are p50 / p99 in ms.

| | Opening, requests/s | Opening | Peak | p99 of the reads | p99 of the feed's lag |
| --- | --- | --- | --- | --- | --- |
| Run 1 | 997,076 | 36 / 263 | 23 / 225 | 1,450 | 668 |
| Run 2 | 994,450 | 62 / 590 | 22 / 104 | 451 | 154 |

Most seconds of the peak had a p99 of 50 to 90 ms, and the worst followed the mass expiry. There was one view change.
Alternating, `on_sale` had 32 / 89, 21 / 61 and 26 / 147, and version 0.3 had 23 / 93, 14 / 55 and 21 / 60.
Question 3 stayed open, and [5210](5210-profile-between-machines.md) continues.
