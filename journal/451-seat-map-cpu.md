# 451: Seat maps beside a busy gateway

## Problem

20,000 maps/s moved the sale's p99 ([304](checks/304-runs-on-separate-machines.md)). Here one gateway carries a whole sale from 9,000 clients, and
`tools/seatmaps` asks it for whole maps of 50,000 seats (9 KB compressed, TLS, 200 connections). Each run has 4 s without maps and then 7 s with them.

| Profile of a gateway with 2 cores, µs per map | Through net/http | Without it | Roofline, estimated |
| --- | --- | --- | --- |
| `write`, which on loopback includes the delivery | 22, in two calls | 15 | 12 |
| TLS, and the wait for the socket | 15 | 12 | 5 for AES-GCM |
| `read` | 5 | 3 | 1.5 |
| HTTP | 19 | 3 | 0.5 |
| Allocation and collection | 8 | 0.4 | 0 |
| Go scheduler | 6 | 11 | 0 |
| Sum | 75 | 45 | 19 |

Through net/http the gateway also collected garbage every 2 s, for 12 to 123 ms each. Without it, no collection ran during the maps.

## Attempts

Cells are p50 / p99 in ms, from one run each. The runs at 50,000 requests/s were profiled.

| Cores; requests/s | Attempt | Sale alone | Sale beside maps | Maps/s; their p99 |
| --- | --- | --- | --- | --- |
| 2; 50,000 | net/http | 2.7 / 8.9 | 484 / 1,418 | 18,352; 985 |
| | **Prepared responses without net/http** | 1.6 / 6.5 | 2.2 / 7.6 | 19,970; 3.1 |
| | Also `sched_yield` after each map | 1.8 / 7.3 | 1.9 / 9.6 | 19,886; 151 |
| | Also that, and one map at a time | 1.5 / 6.8 | 2.1 / 7.8 | 15,919; 2,530 |
| | Also scheduler slices of 100 µs for the loops | 1.7 / 13 | 2.3 / 8.5 | 19,987; 5.7 |
| 2; 75,000 | **Prepared responses** | 1.8 / 29 | 2.5 / 28 | 19,976; 5.6 |
| | Also one epoll goroutine for all map connections | 2.0 / 43 | 5.3 / 32 | 19,955; 23 |
| | Also that, on a thread at nice 10 | 1.8 / 25 | 5.7 / 42 | 19,961; 40 |
| 4; 75,000 | net/http | 1.8 / 4.0 | 2.2 / 15 | 19,990; 3.3 |
| | **Prepared responses**, p99 of each second | 4.5 to 6.2 | 3.7 to 5.6 | Not recorded; the run was stopped after 4 s of maps |

On 2 cores at 75,000 requests/s, "alone" includes the 200 simultaneous handshakes of the map connections, and the generator lagged by 24 ms
in the chosen variant's run. Its seconds say more: p99 was 3.0 to 4.4 before the handshakes, 26 to 39 during them, and 5 to 32 beside the maps.

## Decision

After four maps in a row, a connection leaves net/http. A strict parser recognizes further map requests, each is authenticated, and the answer is
one write. Any other input returns the connection to net/http. None of the ways to give the loops priority gained, so they stayed prototypes.

So the maps leave p99 about where it was if the gateway has one core to spare, and raise it otherwise. A burst of HTTPS handshakes still
delays the loops. The only run of the whole on-sale was void, because its p99 exceeded a second before the maps began.
