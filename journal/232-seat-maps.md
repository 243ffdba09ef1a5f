# Reads that bypass the log

## Problem

A seat map of 50,000 seats took 50 logged requests and 2.9 MB. 475 maps/s tripled the sale's p50, and each added 10 KiB to the
archive. The target is 20,000 maps/s from one gateway. Nothing listed a show's reservations or a customer's tickets.

## Options

Only the chosen one was built.

| Source of a map | Verdict |
| --- | --- |
| Logged scans, cached in the gateway | It still writes to the log, and 13 requests are not one state. |
| Each gateway follows the feed | Every gateway would receive the whole sale, and its start needs a replay. A snapshot has no sections or blocked seats. |
| **A backup reads its state between two prepares; gateways cache the result** | Chosen. `BenchmarkReadSeatMap` takes 0.2 ms for 50,000 seats, on a machine at a load of 40. |

The read is an execution job, so it needs no lock and its offset is exact. It is answered only once its op is committed in the
view in which it began. Removing that wait, or the pass through the decode lane, each fails
`TestStateReadsAreCommittedAndRecentWhileThePrimaryIsCutOff`.

The same test found two mistakes under a backlog of execution, with 1,800 reads offered. One deadline covered both waits, so
reads started just before it and then failed: 448 succeeded, and 670 with two deadlines. One read at a time waited for the whole
backlog each; groups of eight gave 981.

Changes since an offset are sent only from a map that the node itself has served. A per-seat time of change would serve any offset,
but misses a seat that was held and released between two of this node's maps while another node showed it held.

## Lists

An index by customer would add a hash insertion to every new reservation of the sale. The lists scan the reservation table on a
backup instead, in steps of about 0.25 ms. One logged lookup before each page supplies a `sequence` that the backup must have passed, which
makes the page linearizable.

## Times

One call each, in ms, on a machine at a load of 40 to 50 (`BenchmarkHTTPReads`, and the clients by script). The CLI's times include
its start.

| Seats of the show | 1,000 or fewer | 50,000 | 1,000,000 |
| --- | --- | --- | --- |
| HTTP: import | 41 | 283 | 2,643 |
| HTTP: seat map, not cached | 43 (first connection) | 20 (23 KB) | 23 |
| HTTP: layout, not cached | 14 | 72 (347 KB) | 751 |
| HTTP: up to 1,000 reservations | 14 | 25 | 24 |
| HTTP: a customer's tickets | 9 | 5 | 9 |
| HTTP: snapshot of the feed | 323 | 248 | 1,844 |
| The same with labels, from logged lookups | 347 | 915 | 12,654 |
| TypeScript: cached map; all reservations; labeled snapshot | 1.8; 16; 43 | 1.7; 586; 457 | |
| CLI: `seat-map`; `list reservations` | 36; 41 | 130; 1,947 | |

The worst gap was the labels: seven times the plain snapshot, and three logged events per seat. They now come from the backup's state
too, and took 4,776 ms beside 2,668 without labels. The CLI wrote each cell of a table with its own system call, and now buffers it.

## Maps beside a sale

`go run ./benchmarks/seatmaps` requested 20,000 whole maps/s of a 50,000-seat show (7.5 KB compressed, TLS) from the only gateway of a
sale at 20,000 requests/s. The machine was shared, at a load of 30 to 60. A map costs the gateway about 55 µs, a third of it in `write`.

| Run, in order | Maps/s; their p99 in ms | The sale's p50 / p99 in ms |
| --- | --- | --- |
| With maps, profiled, at the highest load | 19,952; 108 | 56 / 350 |
| Without | | 4.0 / 37 |
| With | 19,976; 1.4 | 1.8 / 6.5 |
| Without | | 1.7 / 4.6 |
| With | 19,967; 2.5 | 2.1 / 6.9 |

The noise exceeds any effect on the sale, and the full on-sale was not measured. A gateway needs one spare core for this rate.
