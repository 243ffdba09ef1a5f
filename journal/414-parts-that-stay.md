# 414: Hand-written parts that were removed or measured

| Part | Measurement | Decision |
| --- | --- | --- |
| `gateway.fill_delay`, `gateway.max_pack_batch_count` | They only reproduce the policies that lost in [051](051-packing-policy.md). | Removed as settings. A cluster file with them loads, and the gateway warns. The simulator still sets the core's options. |
| The workload decoder | | Replaced by `mapstructure` and one hook for profiles. The error for an unknown field no longer lists the known ones. |
| The TLS record layer | Below | Stays |
| The size of the cipher's state, by reflection | Below, and [293](293-gateway-rate.md) | Stays |
| The SVG plotter, 200 lines | A program that draws one line with `gonum.org/v1/plot` has 9 modules and 11.7 MB. The benchmark is part of the 32 MB server binary. | Stays |
| Delayed output for fault injection, 41 lines | One atomic load per write. `netem` needs privileges. A proxy would need TCP and UDP, and would double the socket work of the runs that it measures. Neither was built. | Stays |
| Metrics that control behavior | The pacer has its own estimates since [301](301-pack-interval.md), and no code in the gateway reads `Statistics`. | Nothing left |

## The record layer alone

8,000 connections in memory, in random order. Both ends seal and open a request of 600 bytes and a reply of 200. Cells are µs of thread
CPU time per request, in four alternating rounds on a busy machine.

| | |
| --- | --- |
| `crypto/tls` | 6.7, 6.2, 8.2, 9.8 |
| The record layer | 3.0, 3.9, 4.1, 3.7 |
| The same, with the keys and cipher states of 16 connections prefetched | 1.7, 2.0, 2.5, 2.0 |

Requests over datagrams do not pass through it. Every pack does, and so do the requests of TypeScript clients and of Go clients that pipeline. The
[background writes](410-background-writes.md) need an output key that can move to another goroutine.
