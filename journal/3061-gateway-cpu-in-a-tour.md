# 3061: The gateways' and the generator's CPU time in a tour

**Problem.** At the peak of `tour` a request takes 23 µs in the gateways and 22 in the generator ([entry 2420](checks/2420-measurements-of-the-tour.md)), which leaves one machine no spare CPU.

## Profile

One whole run on 24 contended cores. HTTP has 5% of the requests, and as many reads again, but half of the gateways' time.

| Gateways, 295 CPU-seconds | Share | Generator, 246 CPU-seconds | Share |
| --- | --- | --- | --- |
| Event loops: sending datagrams; the rest | 21%; 21% | Sending, which on loopback includes the delivery | 38% |
| Changes of seat maps: decoding, comparing, encoding | 4.1%; 4.2%; 3.0% | Other system calls | 15% |
| Encrypting and sending responses | 11% | Prefetches of the connections' state | 9% |
| Handlers of writes, of which `encoding/json` is 1.4% | 11% | Decoding HTTP responses | 1.8% |
| Reading and parsing requests | 8% | Drawing requests; recording them | 3.3%; 1.3% |

The checks take 1.4 µs per request and the consumers 0.55. System calls are 38% of the gateways' time and 53% of the generator's, which is the floor with a socket per client.
**The generator, the checks and the consumers are unchanged:** their parts that belong to the tour are each below 2 µs.

## Changes of seat maps

A reader's `since` is any of 24 earlier maps, and 52 shows have four new maps per second. So most requests computed their own changes, and the cache hardly helped.

| Option | Verdict |
| --- | --- |
| Replicas also send a binary map | A second form on the wire, and the changes must still be encoded. |
| Fewer earlier maps | More whole maps of 25 KB, which cost both sides. |
| Copy from the encoded map | Chosen. A node finds each section's text once, compares bytes, and encodes only the runs. It stops at half of the whole map, which it sends then. |

`TestCopiedChangesEqualEncodedChanges` requires the bytes of `encoding/json`. `/v1/requests` also got the decoder of [entry 2251](2251-http-cpu-attempts.md).
