# Datagrams against TCP for clients

**Problem.** Client sockets bind the system. A client sends a request every 150 ms on average, too rarely for TCP to piggyback the acknowledgement of a reply, and TCP arms timers on both sides for each exchange.

## Two designs

1. Unreliable frames, with the session's resend as the only recovery. The resend timeout would have to be short, and cannot tell a lost packet from a slow commit, so every failover or overload would multiply the load. Backpressure, fair share, large requests and the loss of every control frame would each need a second mechanism. Not built.
2. A minimal reliable stream below the frames (chosen). The gateway core and the session logic are unchanged. It keeps the saving because acknowledgements ride on the next request or reply however late that is, and only the client has a timer. `docs/reference/datagram.md` has the protocol.

In the benchmark every client has its own connected UDP socket, as real clients would. Sharing one socket per thread would look better and describe nobody.

## Results

CPU µs per request, gateway + generator, three alternating runs on a shared machine.

| | TCP | UDP |
| --- | --- | --- |
| Null server, 15,000 clients, 100,000/s | 17.7 to 20.3 + 17.9 to 20.4 | 13.9 to 14.6 + 17.0 to 17.7 |
| The same with TLS | 23.2 to 23.5 + 22.9 to 23.1 | 14.9 to 15.4 + 18.2 to 18.8 (third run: see below) |
| `on_sale.json`, 3 replicas, 3 s phases, machine saturated | 18.3 to 21.1 + 19.4 to 20.8 | 13.0 to 14.7 + 17.5 to 18.8 |
| The same with TLS | 22.4 to 23.8 + 22.5 to 24.4 | 13.7 to 15.4 + 18.0 to 20.1 |

UDP takes about 30% less gateway time, and 40% less with encryption. On a quiet machine at 400,000 requests/s, the null server's p99 was 5.2 ms on TCP and 1.6 ms on UDP, and the cluster's 18 to 25 ms and 14 to 18 ms, before the replicas were tuned.

## Congestion collapse in the first version

Some UDP runs fell to a median of 670 ms where TCP did not. Replies lay unread in the sockets of a lagging generator while its 40 ms timers expired, so it resent and probed, and lagged more. The fix has three parts, measured together: no timer check while the loop has unread events, a scan interval that grows with the number of waiting connections, and a first timeout of 100 ms.

300,000 requests/s offered to a null server by 15,000 clients; acknowledged per second, two runs.

| Bottleneck | TCP | UDP before | UDP after |
| --- | --- | --- | --- |
| Generator (3 threads) | 198,000, 218,000 | 138,000, 140,000 | 225,000, 255,000 |
| Gateway (2 loops) | 299,000, 304,000; p99 0.15 s | 290,000, 257,000; p99 1.5 to 2.2 s | 273,000, 243,000; p99 2.3 to 2.5 s |

A saturated gateway remains UDP's weak case. TCP then reads several requests per call and loses nothing. UDP pays per packet, and the likely cause of its tail is overflow of the shared socket buffer followed by backoff.

## Decision

UDP ships as a client option, and gateways accept it by default. TCP stays the client's default: it passes more firewalls and degrades better under overload, and a packet of 1,232 bytes cannot batch a pipelining client's requests as a TCP segment does (not measured). A run with gateway kill and pause, primary kill, reconnections and all four misbehaving client types had no violation on UDP with TLS. Loss, duplication and reordering are tested on the stream alone, not on a real network.
