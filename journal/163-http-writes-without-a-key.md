# 163: HTTP writes without a key, and 10,000 connections

## Problem

A key per write costs 64 bytes for 10 minutes: 3.8 GB at 100,000 writes/s. A hold is already identified by its reservation.
But a gateway resends its packs after a view change, so a write without a key needs another identity.

## Options

| Option | Verdict |
| --- | --- |
| A random key in the overflow ring | At most once only while the ring outlasts the resends, and it evicts callers' keys. |
| A high-water mark of pack sequences per gateway | No cached results, so every failover makes outcomes unknown. |
| Few sessions with 64 requests in flight | Needs the client's logic for gaps and `busy`, and one slow request holds a window. |
| **A pool of sessions with one request in flight each** | Chosen. No gap, no `busy`, 416 bytes per concurrent write. |

A request whose session is unknown moves to a new one only if its pack was transmitted once. Otherwise an earlier copy may have applied.

## Measurement

`BenchmarkHTTP` without TLS, closed loop, one event per request, 2 cores for the load, at a load average of 20. One run each:

| Connections | Keys | Gateway CPU per request |
| --- | --- | --- |
| 512 | yes | 112 µs |
| 512 | no | 111 µs |
| 10,000 | no | 130 µs |

The load reached 39,000 to 46,000 requests/s. 100,000 per second would take about 13 cores of gateways; it was not run.

Tests: `session_pool_test.go`, `TestKeylessWritesApplyOnceAcrossFailovers`, and the simulator, which applied 13,274 such
requests in 1,500 seeds.

## Connections

Beyond 512 connections the server closed the socket, which a Java client reported as a TLS error. Now up to 256 further
connections at a time get one 503, and the rest wait in the backlog (`TestServerAnswersEveryConnectionBeyondItsLimit`).
A default of 10,000 with the old static split would have taken 9,488 of 20,000 descriptors from the binary clients of every
gateway, so an HTTP connection borrows one only while it is open (`TestHTTPConnectionsBorrowOnlyUnusedClientDescriptors`).
