# 292: TLS handshakes as coroutines of the loop

## Problem

A handshake ran on a thread of its own. Where every core has a loop, that thread took a loop's CPU for whole scheduler
slices. A gateway also could not tell a standby's handshake from that of a client without service.

## Decision

The loop steps each handshake with `iter.Pull`, after its input and output, which also removes the semaphore and the
locks. A client marks an optional connection by ALPN, and the gateway defers that handshake before its key exchange.

Two gateways of one core, 50,000 requests/s and 900 reconnections/s, in two alternating pairs. The generator's
handshakes changed in the same way.

| | Median second's p50, ms | Its p99 |
| --- | --- | --- |
| Threads | 6.3, 2.3 | 33, 32 |
| **Coroutines** | 2.0, 1.4 | 7.2, 4.9 |

## What failed

The first version ran one step per iteration, and gave handshakes an eighth of a loop with a backlog. When 8,000
clients connected within 5 s, p99 was 192 and 1,729 ms, against 124 with threads: the queue grew, the newest went first
from a wait of 200 ms, and the oldest timed out. With half of the loop, at most 1 ms per iteration, and arrival order
up to a wait of 1 s, p99 was 32, 130 and 49 ms.

## Cheaper handshakes

Median CPU time in µs of 600 handshakes on a busy machine, server / client.

| Key exchange | Full | Resumed |
| --- | --- | --- |
| **X25519MLKEM768** | 449 / 648 | 393 / 492 |
| SecP256r1MLKEM768 | 413 / 618 | 360 / 459 |
| P-256 | 309 / 441 | 260 / 295 |

The Go client now resumes sessions, with a ticket per gateway. The key exchange stays: P-256 gives up the post-quantum
protection, and a client that offers only the other hybrid would lose it silently behind a proxy that lacks it. A
restarted or different gateway cannot resume, since that would need a ticket key shared by the cluster, for a gain of 12%.
