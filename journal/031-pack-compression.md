# Pack compression

## Problem

Raw events are 240 MB/s at peak, per link, and a link between test machines carries about 120 MB/s. Each
pack is compressed once by a gateway and decompressed by every replica, at up to 11 million events/s.

## Options

`BenchmarkCompression`, on a shared Zen 5 virtual machine under other load. Holds have the content of the
on-sale workload: 32 fresh random bytes per event and 32 per request, so 39 bytes per event cannot be
compressed. Times are nanoseconds per event.

| Content | Codec | Bytes per event | Encode | Decode |
| --- | --- | --- | --- | --- |
| 450 holds | copy (raw) | 128 | 3.1 | 3.0 |
| | s2 | 49.7 | 85 | 30 |
| | word mask, portable | 51.1 | 32 | 17 to 23 |
| | **word mask, AVX-512** | 51.1 | 3.4 | 3.3 |
| 5 holds | s2 | 57.4 | 174 | 45 |
| | word mask, AVX-512 | 56.6 | 9.4 | 8.4 |
| 450 random events | s2 | 128 | 11 | 3.2 |
| | word mask, portable | 130, so sent raw | 32 | none |
| | word mask, AVX-512 | 130, so sent raw | 3.4 | none |

s2 is 3% smaller on large packs and takes 25 times as long to encode. With AVX-512 the word mask costs
as much as a copy, so there is no rate at which raw packs save CPU, and incompressible events lose only
the 3.4 ns of the attempt. A second advantage: the decoded size follows from the header, and a body is
valid exactly if its masks count its words, so validation is a population count.

In the executor's on-sale benchmark, whose releases and lookups carry random user data too, a prepare
takes 72 bytes per event with all headers and trailers and one pack in five left raw. Results take 13
instead of 34.

## Steps

| Change | Own gain |
| --- | --- |
| Portable encoder unrolled by four words, then without bounds checks | 43 to 32 ns per event for the second step |
| `VPCOMPRESSQ` and `VPEXPANDQ` | Decode stage 33 to 18 ns per event, encode stage 35 to 19 |

Wrong guess: the branch-free portable encoder was expected to take about 8 ns per event, one or two cycles
per word. It takes 32, and the data does not matter, so the cost is instructions, not mispredictions.

Masks precede all words instead of their own words, so that the position of the next mask does not depend
on the previous population count. The two implementations must agree, or replicas with different CPUs
would diverge: validation is shared Go code, and a fuzz target compares the rest.
