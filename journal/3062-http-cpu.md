# 3062: Four more attempts at the CPU time of an HTTP call

**Problem.** The targets are 30 µs per labelled write and 25 per read of counts or a map. [Entry 2242](2242-http-server.md) has the roofline.

## Profile

| Share of the gateway's CPU time | Write, before attempt 1 | Map, after it |
| --- | --- | --- |
| `sendto`; two `recvfrom` | 19%; 5% | 30%; 7% |
| The rest of TLS and the poller; the scheduler | 12%; 5% | 21%; 5% |
| `http.ReadRequest` | 8% | 10% |
| The handlers, with routing and authentication | 36% | 17% |
| The gateway's loop | 7% | 1% |

## Attempts

1. No timer per request. A socket keeps an earlier deadline until it expires, and one timer ends all waits for replies. A connection compares its token instead of hashing it twice.
   The profile gave those parts 7% of a write.
2. An own parser in place of `http.ReadRequest`. By itself it takes 1.7 µs and 5 allocations instead of 2.7 and 11.
3. Prefetches of a connection's state when its goroutine wakes.
4. Connections on the gateway's event loops, which decrypt, parse and write. Handlers run on a stack of goroutines or, for reads, on the loop. The prototype has no streams, limits, timeouts or drain.

`BenchmarkHTTPCPU`, stadium, three alternating rounds at a high priority on a shared machine, in µs. Attempts 2 to 4 each include attempt 1.

| | Write | Counts | Map |
| --- | --- | --- | --- |
| Before | 35.9, 37.9, 35.4 | 17.6, 19.1, 18.9 | 18.4, 20.0, 20.3 |
| 1 | 30.9, 37.4, 40.3 | 16.3, 19.8, 20.9 | 15.8, 19.3, 19.8 |
| 2 | 35.5, 35.5, 33.3 | 18.0, 18.4, 18.6 | 17.0, 19.1, 19.3 |
| 3 | 34.8, 37.4, 34.5 | 15.6, 19.8, 17.8 | 15.5, 19.6, 18.9 |
| 4, on goroutines | 32.9, 28.9, 35.0 | 16.8, 15.1, 17.8 | 16.9, 15.8, 15.9 |
| 4, reads on the loop | 30.9, 29.8, 33.5 | 14.1, 14.6, 16.0 | 15.5, 14.5, 15.1 |

The state of the host matters more than any attempt. With all of its CPUs busy, attempt 1 took 53 to 56 µs per write and 27 to 30 per read, and the last row 52 and 21.
**So writes miss their target, and reads meet theirs only at times.**

## Decision

Attempt 1 stays, although these runs do not resolve its gain. Attempts 2 and 3 are within the noise, and 2 would replace a well-tested parser.
Attempt 4 gains about 4 µs and still misses the target for writes. It would need a second implementation of streams, limits and the drain, and handlers that never block.
All three are in the commit "Prototype HTTP on the event loops, an own parser and prefetches".

The wrong guess was that goroutines and `crypto/tls` are the cost. What remains is a write's handler, about 13 µs in dozens of small steps.
