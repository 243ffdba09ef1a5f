# 208: Packet loss between nodes

## Problem

With 1% loss the p99 was 115 to 185 ms. A link carries short bursts, so a lost segment is often the last one. TCP then waits for a round trip plus
200 ms, and so does its loss probe when one segment is in flight.

## Options

| Option | Verdict |
| --- | --- |
| A keep-alive frame soon after each burst, so that the peer reports the hole | Works on any kernel, but doubles the packets, whose rate sets the latency between machines (007). Not built. |
| Links over datagrams | A second reliable transport for megabyte messages. Not built. |
| **`TCP_RTO_MIN_US` of 4 to 20 ms on node links** | Chosen. The timeout still follows the round trip and its variance, and delayed acknowledgements shorten with it. |

It needs Linux 6.15. On older kernels `ip route change ... rto_min 5ms` does the same.

## Measurements

A network namespace with an MTU of 1,500, where nftables drops 1% of the TCP packets on input. Clients use datagrams, so only node links lose any.
50,000 requests/s, fan-out, one run each:

| | p50 | p99 | p99.9 | Retransmission timeouts |
| --- | --- | --- | --- | --- |
| No loss | 3.2 | 7.3 | 16 | 0 |
| 1%, before | 5.7 | 38 | 203 | 301 |
| 1%, after | 3.7 | 7.9 | 17 | 337 |

Without loss, 0.06% of the segments are needless probes. A first series without segmentation offload saturated the generator and said nothing.
Not measured: a round trip of several milliseconds, where 1% loss also limits each link's congestion window to about 12 segments.

Test: `TestNodeLinkHasALowRetransmissionTimeout`.
