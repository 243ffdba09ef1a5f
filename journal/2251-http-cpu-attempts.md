# Further attempts at the CPU time of an HTTP call

## Problem

[The connection loop](2242-http-server.md) misses 30 µs per labelled write and 25 µs per view. **Both are still missed.**

## Profile

Shares of a write, after the first change below: `sendto` 19%, the two `recvfrom` 5%, the rest of TLS and the poller 12%, `http.ReadRequest` 8%,
the gateway's loop 7%, submission and the wait 8%, labels and events 7%, the scheduler 5%, decoding 2%. Allocation is 8%, spread over those.

## Attempts

One gateway switched between the variants every 15,000 calls of `BenchmarkHTTPCPU`. These are medians in µs, of two series of 2 to 8 samples.
**The machine had a load above 100, and no quiet one was free.** Variants that cannot affect a map gave 34 to 39, which is the noise.

| Variant | Write | Map | Decision |
| --- | --- | --- | --- |
| Base, with the new decoder | 77, 73 | 36, 41 | |
| Only `encoding/json` | 83, 82 | 36, 39 | The new decoder is kept. By itself it takes 0.6 µs instead of 3.3. |
| Without `direct_socket.go` | 77, 76 | 41, 39 | The file is kept. The means of maps suggest a gain of 2 to 5 µs, which needs a quiet run. |
| No socket deadlines | 70, 67 | 35, 35 | An upper bound, since they are needed. The profile gives them 1.3%. |
| No timer in the wait for a reply | 71, 69 | 37, 34 | Also an upper bound |
| One hash of the token instead of two | 70, 75 | 37, 37 | Within the noise, and 0.7% of the profile |
| A collection every 16 MB, so that new objects are in the cache | 86, 88 | 40, 42 | Worse |
| Two spare processors instead of four | 77, 76 | 35, 38 | No gain |

The new decoder takes a flat object of plain strings and small integers, for `/v1/operations`. `encoding/json` takes every other body and reports every error,
and `FuzzEventDecodesAsWithEncodingJSON` compares the two.

A cached body of 4 KiB or more is no longer copied twice into pooled buffers. That change was not measured.

## What is left

The timers are the next candidates: one sweep over all connections could replace the three that each write sets.
Another header parser would gain at most 8%, and was not tried.
