# The CPU time of an HTTP call

## Problem

The target is 30 µs of gateway CPU per encrypted write with labels, and 25 µs per read of counts or a map. **Both are missed.**
Only seat maps had a fast path, with a second parser on hijacked connections.

## Roofline and options

One run of each server with a fixed response of 300 bytes: TLS, 1,000 connections, 2 processors, on a loaded machine.

| Server | User + system, µs |
| --- | --- |
| A goroutine per connection that reads and writes `crypto/tls`, and parses nothing | 7.2 + 14.0 |
| `fasthttp` 1.80 | 11.9 + 15.2 |
| A loop around `http.ReadRequest` | 15.5 + 16.2 |
| `fasthttp` with its adaptor for `http.Handler` | 23.0 + 15.1 |
| `http.Server` | 26.6 + 15.8 |

So the floor of this design is 21 µs. On loopback, a write includes the delivery to the caller and its wake-up.

`Application.NewHTTPHandler` returns an `http.Handler`, so `fasthttp` would need its adaptor or a second set of routes. The node therefore has its own
loop around `http.ReadRequest`, which is also the parser that it had before. `TestServerAnswersAsNetHTTPDoes` compares it with `http.Server`.

## Attempts

1. [One logged request](2241-labels-in-one-request.md) instead of two.
2. The own loop: no second goroutine and no cancellable context unless a handler observes one, and one write per response.
3. Less work per request. The boot clock and the age of the input took up to five system calls. A timeout starts no timer until a request has waited for 50 ms. Results are encoded without reflection.
4. `recvfrom` and `sendto` without notifying the scheduler. A loaded machine showed 3 to 6% in `sysmon`, but a quiet one only 0.1%, so the file layer is most of what this saves.

`BenchmarkHTTPCPU`, stadium, three alternating runs on a quiet machine of 32 cores, in gateway µs per call. Attempts 1 to 3 were not measured separately.

| Call | d0ef514a | Attempts 1 to 3 |
| --- | --- | --- |
| Keyed hold or release by section, row and seat | 109, 91, 91 | 69, 52, 54 |
| Keyed `hold_in_show` or its release | | 62, 52, 54 |
| Counts | | 39, 29, 32 |
| Seat map | | 37, 30, 34 |

Attempt 4 has no quiet run. **Seat maps have become more expensive**, because the second parser allocated nothing and skipped the router. Three
alternating runs on a loaded machine gave 24, 35 and 19 µs for d0ef514a, and 74, 31 and 28 after attempt 4.

## Profile

The shares after attempt 3, scaled to 52 and 30 µs. No function has more than 6% by itself.

| Part | Write | Counts |
| --- | --- | --- |
| Kernel: write; the two reads | 11.5; 3.1 | 10.4; 2.7 |
| TLS, the poller, deadlines and the scheduler | 8.2 | 6.7 |
| `http.ReadRequest` | 4.3 | 3.2 |
| Decoding JSON | 4.6 | |
| Labels, events and results | 6.1 | |
| Submission, the wait and the gateway's loop | 5.9 | |
| The rest: routing, authentication and the response | 8.3 | 7.0 |

## What is left

A write of 30 µs leaves 7 beside the first two rows, so tuning cannot reach it. It needs the connections on `network/eventloop`, which has a cheaper record layer,
no goroutine and no read that fails with `EAGAIN`, and handlers that allocate nothing and decode without reflection.

## Two bugs

- A request can always cross the close of an idle connection. A stopping node now sends a 503 with the outcome `not_applied` before it closes one, and that
  answers such a request. Status 408 is the standard's choice, but the manual tells callers to repeat only after a 5xx.
- The end of a caller's input cancelled its feed, although it may still read. The stream now sends two progress lines 20 ms apart, of which the second fails if the caller has left.
