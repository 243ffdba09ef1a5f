# Tuning the peers

The target of ten times the best peer means something only if each peer runs at its highest rate. `benchmarks/peers`
therefore exposes each peer's parameters through `--set`, and the defaults are the fastest values found here.

All figures are requests/s from a 32-vCPU virtual machine that other work shared (load average 5 to 27). Unless stated,
they are the `pipelined` shape with 1 s of warm-up and a 3 s window, one figure per run. Differences under 10% are noise.

## dragonboat

| Change | Before | After | Kept |
|---|---|---|---|
| Tan instead of Pebble (GOGC 800) | 142,001 / 157,517 | 206,712 / 228,831 | yes |
| Proposal queue of 32,768 instead of 2,048 (GOGC 800) | 336,890 / 376,879, with 141,077 / 89,279 rejections | 206,712 / 228,831, with none | measured again below |
| GOGC 300 instead of 100 | 283,101 / 310,028 | 351,796 / 378,002 | no |
| GOGC 800 instead of 100 | 283,101 / 310,028 | 206,712 / 228,831 | no |
| Yield once before flushing a socket | 313,609 / 341,557 / 355,350 | 350,533 / 346,573 / 386,066 | yes |
| Snapshot and compact every 200,000 entries (GOGC 300; 4 s + 4 s) | 281,335 / 286,932 | 401,637 / 408,411 | yes |
| GOGC 100 instead of 300, with compaction (4 s + 4 s) | 401,637 / 408,411 | 417,854 | yes |
| Proposal queue of 32,768 instead of 2,048, with compaction | 315,824 / 335,732, with 190,470 / 132,101 rejections | 359,360 / 386,636, with none | yes |
| No goroutines for a connection with one request in flight (8,000 connections) | 284,529 / 284,760, driver 12 cores | 293,276 / 291,009, driver 8.7 cores | yes |

Two first guesses were wrong: that a high GOGC helps, and that disabling snapshots is the fastest case. Without compaction
the rate was bimodal. GOGC 300 and 800 both gave 372,000 after 1.5 s of warm-up and about 164,000 after 6 s. A profile of the
slow mode had 23% of the leader's time in `memmove` into new buffers. The probable cause is that this virtual machine returns
free pages to its host, which makes the first access to a page slow, and both a large heap and a growing log keep taking new
pages. Compaction halved the page cache (8.6 GB to 4.3 GB after 8 s of load) and removed the slow mode from these runs.
The first five rows were measured before that, and partly show which mode a run was in.

To check that the TCP protocol and the driver are not the limit, the replica answered without proposing: 2,005,991 in the
`pipelined` shape and 401,294 with 8,000 connections (before the last change in the table). The first is five times
dragonboat's rate. The second is only 1.4 times, so the `independent` figure is in large part the cost of Go's sockets with a
goroutine per connection, and an event-loop front end might raise it.

Connection counts: 156,365 (1,000), 221,154 (2,000), 225,255 (4,000), 271,529 (8,000), 211,239 (19,000).

## NATS JetStream

| Configuration | Requests/s |
|---|---|
| GOGC 800, no deduplication, every connection to the stream leader | 39,790 / 42,459 |
| GOGC 100 (**kept**) | 41,468 / 46,991 |
| GOGC 800 with `Nats-Msg-Id` deduplication | 25,851 / 32,950 |
| GOGC 800 with connections spread over the three servers | 33,286 / 32,359 |

packlog always deduplicates, but NATS is measured without it because that is its higher rate.

## etcd

| Configuration | Requests/s |
|---|---|
| GOGC 800, other server parameters at their defaults, every connection to the leader | 26,751 / 29,236 |
| GOGC 100 (**kept**) | 27,645 / 28,917 |
| GOGC 800 with a backend batch interval of 1 s instead of 100 ms | 28,318 / 28,417 |
| GOGC 800 with a snapshot count of 1,000,000 instead of 10,000 | 24,473 / 26,369 |
| GOGC 800 with connections spread over the three members | 27,047 / 29,212 |

No parameter moved the rate. The driver calls the gRPC service directly, without the retry layer of `clientv3`.

## TigerBeetle

Not measured: no official server binary was available. The driver ran once per shape against a source build of 0.17.8, only to
check that it works. Its flags come from earlier experiments on that release:

- The default connection limit admits 32 sessions; `--limit-pipeline-requests=57` admits 64.
- The default commit stall limits 64 sessions to about 250 requests/s; `--commit-stall-probability=0/1` gives about 2,400.
- Sharing 4 sessions among 10,000 callers gives 47,000 to 73,000, because only the client library combines requests.

## One round with the defaults

| Peer | 2,000 connections | 8,000 | 19,000 | `pipelined` |
|---|---|---|---|---|
| dragonboat | 215,986 | 264,306 | 234,346 | 376,155 |
| NATS | 40,616 | 47,318 | 42,899 | 33,500 |
| etcd | 24,715 | 22,668 | 19,201 | 22,015 |

The round took 130 s. dragonboat is the peer to compare with in both shapes. The expectation that the best peer would reach
about 43,000 with independent connections was wrong: it had left dragonboat out because dragonboat has no client protocol.
