# 5221: The gateway's CPU time in a tour and per HTTP call

**Both targets are missed:** a p99 of 8 ms at the peak of `tour` on one machine, and 30 µs per labelled write and 25 per read.

| | Target | Figure |
| --- | --- | --- |
| `tour`, p99 at 400,000 requests/s | 8 ms | 139 ms in the last quiet whole run, before this entry. 62 and 123 in the two least contended runs below. |
| A gateway's time per request there | | 22 to 24 µs |
| A write with labels | 30 µs | 47 to 52 on an [idle machine](4111-http-allocations.md); 50 to 66 below |
| Counts or a map | 25 µs | 27 to 32; 34 to 39 below |

## Profiles

With `perf` and Go's profiler on a shared machine. The tour ran at 300,000 requests/s, before the first attempt below. No function has more than 7% by itself.

| A gateway in the tour | Share | A labelled write | Share |
| --- | --- | --- | --- |
| Sending datagrams, with their delivery on loopback | 27% | Sending, with TLS | 27% |
| The rest of the loops | 24% | Receiving, with TLS | 14% |
| HTTP: sending; receiving and parsing | 13%; 7% | The scheduler | 5% |
| Handlers of writes; changes of maps | 7%; 3% | Parsing; routing, authentication and the response's head | 5%; 15% |
| The scheduler; loading views | 5%; 3% | Decoding, labels and results | 17% |
| First writes to huge pages, within those | 3.7% | Submission and the gateway's loop | 16% |

## Rooflines

**The tour.** The kernel takes half of a gateway's time, for one packet in each direction per request. If all other code were free, 400,000 requests/s would need
4.5 of the gateways' 12 CPUs instead of 9. The generator needs about as much again, and the replicas [wait for CPUs](4050-tail-of-the-tour.md) on the other 8.
So the machine saturates near 520,000 requests/s, and the opening leaves no slack.

**A call.** A server that parses nothing takes [21 µs](2242-http-server.md). The first three rows of the write are 46%, or 23 of 50 µs. That leaves 7 µs for a write and 4 for a read.
The target is out of reach with a goroutine and `crypto/tls` per connection, and the [prototype without them](3062-http-cpu.md) gained only 4 µs.

## Attempts

Earlier ones: [changes copied from the encoded map](3061-gateway-cpu-in-a-tour.md), [early collections, huge pages and shared deadlines](4050-tail-of-the-tour.md),
[HTTP on the event loops, no timers, prefetches](3062-http-cpu.md) and [fewer allocations](4111-http-allocations.md). Three more:

1. **Reuse; kept.** Requests, their headers and URLs were 23% of the allocated bytes, and the buffers of views, events and queries 13%. They have left the allocation profile,
   and allocating fell from 5.2 to 4.1% of the time. Only a `NonRetainingHandler` gets reused requests, because another library's handler may keep one. The first two TLS records of a large body also leave together.
2. **A heap that is resident before the sale; removed.** A gateway grows from 400 to 1,000 MiB in the first 10 s, and the first write to a huge page takes about 6 ms on these virtual machines.
   A prefault removed those 3.7% from the profile. It takes 650 MiB more while idle and 300 under load, and the runs below do not establish a gain.
   Its first version lost the pages again: an early collection in the middle of the prefault made the runtime release them.
3. **Fewer threads; not adopted.** Four loops on six CPUs, with four spare processors or three.

The last two are in the commit "Experiment with a prefaulted gateway heap and fewer spare processors".

**The host took 15 to 230 CPU-seconds per run, which decides these results more than any variant.** The tour had an opening of 4 s and a peak of 10 s. No run had a violation.

| Variant, in the order of the runs | Steal, s | p99 of the opening; the peak; the reads, ms | Gateway µs at the peak | Write; counts; map, µs |
| --- | --- | --- | --- | --- |
| Before | 146 | All infinite | 40.8 | 66; 38; 37 |
| 1 | 230 | All infinite | 25.4 | 64; 35; 37 |
| Before, 4 loops | 15 | 429; 62; 15 | 21.9 | 57; 38; 39 |
| 1 and 2 | 145 | 5,698; 5,734; 934 | 19.6 | 63; 36; 35 |
| Before | 75 | 2,503; 2,050; 315 | 19.4 | 50; 34; 35 |
| 1 and 2, 4 loops, 3 spare processors | 99 | 2,433; 2,109; 426 | 17.7 | 63; 37; 39 |
| Before, 4 loops | 107 | 2,822; 2,261; 133 | 17.7 | |
| 1 and 2, 4 loops | 17 | 92; 123; 11 | 21.9 | |
| Before | 88 | 1,690; 1,474; 72 | 19.9 | |
| 1 and 2 | 76 | 800; 193; 62 | 21.1 | |

The last column is `BenchmarkHTTPCPU` with default settings, so only attempt 1 applies, and it shows no gain. A backlog lowers the time per request, because replies then share packets.
All runs include [the change to the reads](5220-reads-in-an-overload.md). They still miss their 25 ms if the gateways and the generator lack CPU time.

## Not tried

The event loops made a fifth of the remaining allocations, while their groups' buffers grew. Decompressing and splitting maps made another fifth.
