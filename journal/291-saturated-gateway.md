# 291: Where a saturated gateway keeps its backlog

## Problem

Two gateways of one core were offered 240,000 requests/s for 4 s by 15,000 clients, three times their usual load. With
the loss recovery of [290](290-datagram-loss-recovery.md) they still dropped up to 84,000 packets per second, and 15% of
the requests were never acknowledged. A loop wrote two replies for each request that it read, so the backlog formed in
the socket, which holds 30 to 50 ms.

## Decision

Reading a packet costs a fraction of sending one. A loop now writes to at most 512 connections per iteration. The
backlog then forms in the flush queue, where it is bounded by the connections, served in turn, and merged per client.
The two cores then serve all 240,000 requests/s.

| Single runs | Dropped packets | Worst second's p99, ms |
| --- | --- | --- |
| Without the limit | 610,000 | Above 10,000 |
| With it; *saturated* only from the input delay | 1,800 | 1,294 |
| *Saturated* also while the flush queue has not been empty for 20 ms | 1,600 | 1,647 |
| ***Saturated* also when a connection has waited 20 ms in that queue** | 0 | 647 |

The first run preceded the client policy of [280](280-client-policy.md).

## Not adopted

When all gateways pause for 0.5 s, the sockets still overflow, and p99 is normal 1.5 s after the pause. Four sockets
per loop, with 32 MiB, cut the drops from 64,000 to 20,000. The p99 of that second stayed at 1.1 s, and the kernel's time
per request rose by 5 to 12%.
