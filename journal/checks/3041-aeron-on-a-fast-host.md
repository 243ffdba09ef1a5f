# 3041: Aeron Cluster again

**The ratios of 2 and 5 are missed.** [3040](../3040-tail-of-the-on-sale.md), [411](../411-on-sale-rate.md) and [412](../412-pipelined-rate.md) have the profiles and the attempts.
`peers` now reports packlog's latencies and cores as well.

Aeron Cluster 1.52.3 and 2d1e0048 alternated for two rounds on 24 of 32 CPUs, with other work beside them; the load average fell from 41 to 33.
Both had 8,000 independent clients, or 256 with 64 requests in flight. Aeron ran closed-loop for 3 s, unencrypted. packlog was offered
a fixed rate for 2 s, encrypted, so its figures are no result of a search. Cells are thousands of requests/s, then p50 / p99 in ms.

| | Independent, round 1 | Round 2 | Pipelined, round 1 | Round 2 |
| --- | --- | --- | --- | --- |
| packlog | 998; 8.1 / 23 | 1,001; 7.2 / 19 | 1,511; 9.2 / 97 | 1,498; 5.3 / 87 |
| Aeron, events of 128 bytes | 586; 12 / 38 | 734; 11 / 20 | 493; 21 / 110 | 1,075; 13 / 31 |
| Aeron, events of 57 bytes | 748; 10 / 20 | 816; 9.4 / 18 | 840; 20 / 44 | 1,729; 8.6 / 19 |

At a similar p99, packlog has 1.2 to 1.7 times Aeron's rate with independent clients. Pipelined and at equal stored sizes, Aeron was faster in one round of two.
A comparison on an idle machine, with searches, is still missing.
