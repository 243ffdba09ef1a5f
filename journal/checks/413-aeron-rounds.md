# 413: Searches, and a fairer comparison with Aeron Cluster

**The ratios of 2 and 5 are missed.** The profiles, rooflines and attempts are those of [411](../411-on-sale-rate.md) for independent clients and of
[412](../412-pipelined-rate.md) for pipelined ones. Rates are in thousands of requests/s. Parentheses hold the steal of the whole command, setup included, in CPU-seconds.

## The driver of [330](330-aeron-comparison.md) understated Aeron

| 256 × 64, consecutive runs | This module | Standalone driver |
| --- | --- | --- |
| A goroutine per request: 6.1 cores | 324 | 406 |
| **A goroutine per connection, with one write per read: 1.8 cores** | 349 (13 for two runs) | 356 (4) |

| 8,000 × 1, consecutive runs | |
| --- | --- |
| 4 event loops in the leader | 203 (10) |
| **10, as many as packlog's gateways get** | 373 (13 for two runs) |
| 14 | 368 (24) |

Four loops were the limit, so earlier ratios for independent clients are too high. dragonboat shares the new driver and was not measured again.

## Rounds

packlog's rate is the highest with a p99 of at most 20 ms in steps of 1.5 s. Aeron's is at any latency, for 3 s; its p99 was 39 to 72 ms.

| Round | Shape | packlog | Aeron | Ratio |
| --- | --- | --- | --- | --- |
| 1, Aeron with 4 loops | Independent | 391 (102) | 177 (13) | Not valid |
| | Pipelined | 1,067 (28) | 387 (16) | 2.8 |
| 2, the same with incompressible events | Independent | 275 (63) | 170 (18) | Not valid |
| | Pipelined | 640 (19) | 474 (1) | 1.4 |
| 3, Aeron with 10 loops | Independent | 476 (22) | 373 | 1.3 |
| | Pipelined | 1,509 (1) | 349 | 4.3 |

Round 3 also ran the confirmations of 20 s. The pipelined rate held, with a p99 of 16.6 ms. The on-sale's did not:

| Requests/s for 20 s | 476,000 | 457,000 | 423,000 |
| --- | --- | --- | --- |
| p50 / p99 in ms | 3.6 / 52 | 3.5 / 38 | 3.1 / 20.3 |

The run was stopped there, so about 420,000 is its limit, which is 1.1 times Aeron's rate. With incompressible events and independent clients
packlog is probably slower than Aeron; no round has both with ten loops.
