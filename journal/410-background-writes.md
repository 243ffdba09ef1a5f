# 410: Sending large packs outside the uplink's thread

## Problem

Since [300](300-one-uplink.md) the first loop encrypted and sent three copies of every loop's packs. That was 65% of its time
([315](315-pipelined-rate.md)), and one gateway process ended at 1.0 to 1.2 million requests/s, where release 2924e55 reaches 1.7.

## Options

| Option | Verdict |
| --- | --- |
| Several uplinks per process | Not built. It raises the message rate at the replicas, and switching by load would reorder a client's requests. |
| Each link on another loop | Not built. Every pack would wait for a second loop's iteration, also at low rates. |
| A goroutine per link while a write has 64 KiB or more | Chosen. Smaller writes take the old path, and the packs do not change. |

## Measurements

`pipelined` with one gateway process of eight loops, offered 2.2 million requests/s for 2.5 s. Each column is a series of
consecutive runs. Cells are millions of acknowledged requests/s, with the steal in CPU-seconds.

| | Series 1 | Series 2 | Series 3 |
| --- | --- | --- | --- |
| Release 2924e55, with eight uplinks | 1.72 | | 1.86 |
| All writes on the first loop | 1.16 (0.3) | 1.20 (0.4) | 1.00 (1.0) |
| The same with pinned loops | 1.22 (1.4) | | |
| First version: one background write at a time | 1.02 (0.7) | | |
| **Second version: the goroutine drains a shared buffer** | | 1.46 (1.0) | 1.57 (0.8) |
| The same with pinned loops | | 1.47 (1.8) | |
| The same with two processes | | | 1.63 (0.8) |
| The same with four processes | | | 1.61 (1.6) |

The release reports no steal. Further processes gained almost nothing in these series.
[412](412-pipelined-rate.md) has the remaining distance to the release.

The first version treated a connection as write-blocked until the loop had handled the goroutine's completion. Later packs then went into
newly allocated chunks, and the page faults ([411](411-on-sale-rate.md)) cost more than the writes had. The second one
swaps two buffers and tells the loop only about a full socket.

The uplink now takes 0.42 µs of its loop per request, so it would end at 2.4 million. The process takes 3.0 µs instead of 2.5,
for one more copy and the wake-ups. The replicas got 5,100 messages/s instead of 4,700, at a rate that is 22% higher.

## The first loop's share of the connections

The uplink is 6% of a gateway's CPU time in the on-sale, and 7% without background writes. With eight loops and equal shares, the
first would be at least half as busy again as the others. One run each, with 30,000 clients on a contended host; p50 / p99 in ms:

| Requests/s | 350,000 | 425,000 | 500,000 | Steal |
| --- | --- | --- | --- | --- |
| **Fewer connections for the first loop** | 11 / 28 | 15 / 55 | 17 / 60; 496,000 acknowledged | 21 |
| Equal shares | 3.8 / 25 | 13 / 45 | 29 / 78; 487,000 acknowledged | 13 |

The rule shows a gain only near saturation, and that is one noisy pair. It stays for the measured share. `pipelined` does not need it: 1.50 million (2.3) with equal shares in series 2.

## One process is not enough on a slower machine

On another quiet machine, `pipelined` at 1,400,000 requests/s alternated between d457b04 with four gateway processes and 3d64bd6 with one.
The first acknowledged 1.36, 1.40 and 1.40 million, with a p50 of 20, 9 and 28 ms. The second acknowledged 1.07, 1.34 and 1.35 million, with a
p50 of 3,228, 708 and 467 ms. So the benchmark adds gateway processes again, and one process remains slower than that of 2924e55.
