# 313: Collections and CPU time at peak

From `GODEBUG=gctrace=1` and allocation profiles of `deployed`, over 270 s at 400,000 requests/s:

| | Steady allocation | Collections | Marking |
| --- | --- | --- | --- |
| Replica | 13 MB/s, in small objects per message | Every 37 s | 3 to 10 ms |
| Gateway | Under 1 MB/s | Only the runtime's, every 2 min | 23 to 36 ms |

That is 0.03% of the time, so pooling the messages would move neither p99 nor p99.9, and was not done.

The first seconds of a sale are different. Buffers grow to their working size: about 290 MB in a replica and 90 MB in a
gateway, whose heap has 160 MB of headroom. The handshakes before the sale leave any part of that headroom used. So an
idle node now collects once a quarter of it is used. The effect on p99 was not isolated. A gateway that is overloaded
in those seconds allocates more, and still collects.

## CPU time against 2924e55

| | 2924e55 | Now |
| --- | --- | --- |
| `BenchmarkOnSale/sessions=256,tasks=16` under each build's latest rules, five runs side by side: apply, ns per event | 90 to 93 | 90 to 96 |
| The same, decode | 44 to 46 | 43 to 47 |
| The primary at 600,000 pipelined requests/s, one run, µs per request | 1.73 | 1.76 |
| The gateway in that run | 5.6 | 4.6 |

The gateway's profile had three new entries of 35 to 45 ns per request: the weight of a request, the uplink's copy of
the replies, and the cache misses in reading that copy. The last is now prefetched, without a measurement of its own.
