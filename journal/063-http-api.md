# 063: The HTTP API

## Problem

An HTTP caller has no session, yet a retry through any gateway must return the first result. The aim is 100,000
requests/s through one process.

## Deduplication

| Option | Verdict |
|---|---|
| The gateway keeps sessions and a table of keys | Lost with the gateway, and unknown to the others. |
| One replicated session per key | Three commits per request, and a session is far larger than a key. |
| A keyed batch: a hash of credential and key, deduplicated by the replicated state (chosen) | One commit. The gateway keeps nothing but a label cache. |

The state compares the events, so they must be a pure function of the body. That rules out two conveniences that the
command line has: drawing a reservation ID, and confirming a whole reservation by reading it first. Labels are safe
because they never change.

Reads are query batches without a key, so they use no table space.

## Throughput

512 connections, one event per request, closed loop, on a shared machine with a load average of 15 to 24.

The first version reached 57,000 requests/s at 155 µs of gateway CPU each. The guess was JSON decoding; the profile put
it at 9%. Garbage collection took about 13%, and far more in latency: the heap is small and every cycle scans
hundreds of stacks. `GOGC=800` in all processes, as a probe, gave 106,000 and 123,000 against 64,000 and 70,000.

A process-wide `GOGC` would also multiply the heap of a replica that never sees HTTP. So the server allocates a 128 MiB
ballast when its 32nd concurrent connection arrives. Alternating runs, this change alone:

| Run | Before: requests/s | CPU | After: requests/s | CPU |
|---|---|---|---|---|
| 1 | 43,600 | 126 µs | 75,500 | 95 µs |
| 2 | 51,900 | 119 µs | 106,800 | 95 µs |
| 3 | 81,400 | 125 µs | 79,700 | 96 µs |

A later run under heavier contention gave 40,000 requests/s at 118 µs.

What remains is 25% system calls, 15% scheduler, about 30% the rest of net/http and 29% the handler, a third of it JSON
decoding. A faster JSON library could gain 10% at most. The next real step is to parse HTTP on the gateway's event loop,
where a request costs 10 to 24 µs. It was not built: it means an HTTP parser of our own on an untrusted port, and a
caller that needs that rate can send 64 events per request (10 µs per event) or use the binary protocol.

The ballast has since moved to every server process (entry 005).
