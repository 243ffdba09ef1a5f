# 132: Release checks after the latency work

## The simulator

Seeds 2,000,000 to 2,099,999 had one failure, of liveness. In seed 2058785 replica 0 of four heard everyone but reached only
replica 1, and had executed the most. Replica 1 forfeited each of its views to replica 0, replicas 2 and 3 forfeited theirs to
replica 1, and replica 0's own views timed out. A replica now stops forfeiting once a view change has timed out.

My first fix read the wrong bit of the state flags and blamed an unsynced view. The seed still failed, so it was discarded.

## What came after that fix

Entry 131's check on separate machines, the race detector and the figures in `docs/guide/performance.md` precede the fix, which is one condition.
The seeds, `.ci/run` and a local promise check with four replicas were repeated.

## Separate machines, old against new

Six alternating pairs of `on_sale` over UDP (24 gateways, 24 load machines, 6 s phases), c555a25 against the latency work, with 6 to 57% CPU steal.

| | Old | New |
| --- | --- | --- |
| Median p50, ms | 24.5 | 24.4 |
| p99, ms | 69 to 105 | 56 to 131 |
| p99 of the warm-up, ms | 755 to 1,737 | 63 to 160 |
| Busiest replica, µs per request | 2.7 to 3.0 | 2.2 to 2.4 |

The null server had a p99 of 105 ms, so these machines cannot show a gain or a loss in the tail.

## Open: soak

300 s of `soak` on a contended host had a p99 of 10 s and dropped requests, without a violation. Its 250,000 connections need
13 generator and 16 gateway processes, so no loop is pinned and the replicas have no CPUs of their own. That is the suspected cause; it was not profiled.

A second run of 200 s, with 632 s of CPU steal, acknowledged everything at a p99 of 189 ms. Both runs fail the RSS growth criterion
(1.21 and 1.11), which was 1.0 before the buffer pool. A heap that now takes minutes to reach its goal may explain that, and so may
backlogs. A leak has not been ruled out.
