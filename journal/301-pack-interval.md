# 301: The pack interval as a control loop

Machines and notation are those of [300](300-one-uplink.md). The variants alternated every 3 s inside one run, and a cell is the median
of four seconds.

| Interval, 40 gateways | Packs/s at a replica | p50 / p99 |
| --- | --- | --- |
| The link time, at most 6 ms ([194](194-pack-interval.md)) | 10,100 | 20.0 / 38.5 |
| 3 ms | 12,600 | 19.8 / 39.4 |
| 5 ms | 7,800 | 19.6 / 38.1 |
| 8 ms | 4,900 | 21.6 / 39.7 |

The optimum is flat, and the old rule is on it. Its fault is the limit: more gateways raise the total rate without bound.

| Interval, 160 gateways on the same machines | Packs/s | p50 / p99 |
| --- | --- | --- |
| The link time, at most 6 ms | 25,900 | 35.8 / 57.5 |
| The lowest link time, at most 4 ms, plus the queueing above it | 17,000 | 30.0 / 54.4 |
| The same with twice the queueing | 11,200 | 29.6 / 54.3 |
| 16 ms, chosen by hand | 10,900 | 28.9 / 51.2 |

The second row is kept. It is a window of one pack per gateway, so the queue in front of the primary holds about one pack of each,
whatever the network carries. With 40 gateways it gave 19.3 / 38.9 against the old rule's 21.2 / 41.6 in the same run, which is
within the noise. A gain of 2 was no better and is one more number.

An interval that the primary derives from its own input delay was not built. The queue is in the network: with 160 gateways the
round trip of the primary's embedded gateway stayed near 1 ms, while that of the others was 10.

The estimates also fall to twice the latest sample at once. Before, a stall of 1 s left the interval at its limit for about 40 packs.
That follows from the weights and has a test; it was not timed alone.
