# 460: Packet loss between machines

## Problem

With 1% loss on every machine, the on-sale's p99 was 1.6 to 2.0 times the healthy one; the target is 1.5. Two percent of
the requests lose a packet, so the p99 is the median latency of those: the probe timeout, one round trip and, for a lost
request, the whole commit. The timeout was the smoothed latency plus four deviations plus jitter, about 45 ms at a
latency of 20 ms.

## Options

400,000 requests/s on 84 machines, with the variants alternating every 3 s. Cells are each second's p99 in ms. The healthy
p99 was 35 to 48 at the end of the second run, and 38 in a run just before the first.

| First early probe | Run 1, median | Run 2, seconds with loss |
| --- | --- | --- |
| Four deviations and jitter | 67 | 71, 76, 74, 74, 80, 77 |
| Also while the gateway lags | 60 | |
| Also after the client's own repeated losses | 58 | |
| Without jitter | | 54, 59, 71, 74, 66, 68 |
| Two deviations | | 53, 59, 76, 67, 57, 60, 65, 67 |
| **Two deviations, without jitter** | 53 | 56, 50, 111, 68, 52, 54 |
| One deviation, with all of the above | 54 | |

The guards of rows 2 and 3 stay, because they prevent feedback loops ([290](290-datagram-loss-recovery.md)).

The chosen variant failed two tests of the fleet model as it stood. With a steady latency its margin is 1 ms, so a busy
server caused probes that sustained its own delay: p99 86 and 123 ms. The margin is now at least the 4 ms from which a
server withdraws *lossy path*, which leaves steady latencies with the old timeout.

A needless probe also restarted the round-trip sample, which lowered the estimate and caused more probes.

| `TestRandomLossAddsLittleToAVariableLatency`, three seeds | p99 / healthy p99 | Packets per request |
| --- | --- | --- |
| Before | 1.58 to 1.79 | 1.05 |
| The shorter timeout | 1.18 to 1.23 | 1.26 to 1.28 |
| That, and early probes do not restart the sample | 1.22 to 1.41 | 1.13 to 1.14 |

Allowing early probes until a client's third loss was rejected: 5% of a limited link then carried duplicates, instead of 1%.

## Result

One run of 0e4cb49 on 84 machines, with three periods of loss of 10 s each. Cells are the medians of each second's p99.

| | Period 1 | Period 2 | Period 3 |
| --- | --- | --- | --- |
| With loss | 38.9 | 39.2 | 40.2 |
| The 8 s before and after | 25.5 | 25.5 | 27.3 |
| Ratio | 1.52 | 1.54 | 1.47 |

The p99 consists of the timeout (about 21 ms), the gap report's round trip (3) and the median latency (15, of which the
losses on the node links add 2). A timeout at the median would still give 33 ms, or 1.3 times, and add half a packet per
request. A probe that carries the request would save the 3 ms; it was not built, because needless probes would then add
an eighth to the bytes on a link that is already losing packets.

In the same run a gateway with 100 ms of delay left the p99 at 25 ms. The primary's zone was cut off twice for 8 s, and the
longest wait was 643 ms.
