# 141: What bounded `overload` and the opening of `sell_out`

## Problem

With 6 million requests/s offered, the cluster acknowledged 1.0 to 1.4 million, against 1.7 to 1.9 million in `pipelined`.
T7 asks for 90% of the highest rate.

## The generator did not deliver the overload

The runs had two modes. In the slower one the gateways spent 9 to 10 µs per request instead of 2 to 3, and the generator's lag
was the queue timeout, 500 ms. A stream took 512 arrivals per iteration for its 333 clients, so nearly every request had its own
write. Twelve threads at 11 µs end at 1.1 million, and the generator dropped the rest itself. The null server ended at 1.5 million too.

A stream that is 100 ms late now takes 8,192. That is a repair of the measurement, not a gain of the product.

## Attempts

Mean acknowledged requests/s of the overload phase, in millions, one figure per run.

| | 512 arrivals | 8,192 when late |
| --- | --- | --- |
| Replicas on 8 CPUs of their own | 1.36, 1.03 | 1.07 (34 s of steal), 1.46 |
| Gateways' window of 16 instead of 64 MiB, so that packs stay in the cache | 1.05, 1.10 | |
| Nothing pinned | 1.02, 1.12 | |
| **Loops pinned, replicas on all CPUs** | 1.14, 1.08; 1.41 with the smaller window | **1.65 (25 s of steal), 1.86** |
| Null server | 1.49 | 3.80 |

Neither change gains much alone. At that rate three replicas use 7.5 cores, and five of their eight CPUs were shared with the
checker, while the loops' 24 were half idle. So above 1 million offered requests/s the replicas get their own CPUs only if four
remain for each. In the last row the primary's apply thread is 95% busy, which is the bound of [entry 125](125-pipelined-limits.md).

The highest rate of these 4,000 clients with p99 <= 20 ms was 854,000 in one run, because a client then sends requests one by one.

## The opening of `sell_out`

60,000 requests arrive at one instant, on top of 400,000 per second. At 20 µs each, twelve gateway loops need 100 ms for them
alone, and have a third of their time to spare. p99 of the phase is about the 80th percentile of that burst. The null server
had 142 ms where the cluster had 185, both on a contended host. The limit of 100 ms therefore needs cheaper sockets or more cores;
[entry 052](052-gateway-cpu.md) has the attempts.
