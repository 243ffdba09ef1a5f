# Execution speed of the inventory

## Problem

The aim is under 60 ns per event on 10 million seats. The first version took about 200 ns. On this machine a load beyond the 1 MiB
L2 costs 200 to 350 ns and a prefetched line about 9 ns (033), so one missed prefetch per request costs 60 ns per event.

## Method

`BenchmarkOnSale/seats=10M`: the on-sale mix from 60,000 clients, 500 requests per prepare, median prepare. Old and new binaries
alternated three times on a shared machine with a load average of 11 to 25, so only the figures of one row are comparable.

| Change | Before | After (ns per event) | Verdict |
| --- | --- | --- | --- |
| Leaf bound kept in free tickets (021) | 208, 209, 194 | 188, 181, 165 | Kept |
| Passes over 64 requests with ordinary loads, instead of a pipeline that advances per request (d457759) | 188, 181, 165 | 187, 185, 168 | No gain |
| Passes with prefetch instructions; per-show section array instead of a hash table; taken bits only where best available is used (f48f9de; timed together) | 154, 169, 159 | 119, 123, 121 | Kept |
| Runs of one-seat events validated once; records looked up once per event; cache of show indexes | 124, 120, 121 | 92, 87, 95 | Kept |
| Prefetch per seat range instead of per seat, and no tickets for holds | 92, 87, 95 | 88, 92, 95 | Within noise; kept for its fewer lines fetched |
| Sequence written with each result instead of in a second loop | 92, 92, 98 | 85, 94, 96 | Within noise; kept |
| Prefetch of new tickets and of the next bucket splits | 85, 94, 96 | 89, 94, 85 | Within noise; dropped |
| Groups of 32 and of 128 requests instead of 64 | 89, 94, 85 | 88, 96, 97 and 87, 95, 91 | 64 kept |
| Profile-guided optimization | 85, 94, 96 | 83, 86, 88 | 7%; it would recompile the standard library in the first `go run` |
| Passes interleaved with execution (233f33c; five simultaneous runs) | 73 to 90 | 90 to 97 | Slower; removed |

## Wrong guesses

- Independent loads in a loop without branches should overlap as well as prefetch instructions. They did not: the slot pass alone
  took 33 ns per event, and the whole batch of prefetch instructions that replaced all passes takes 14.
- Those 14 ns are stalls on a full miss queue, so spreading the passes between requests should hide them. It was 10% slower, probably
  because its short loops mispredict more.

## Result

The aim is missed on the shared machine: 85 ns at 10 million seats, 72 at 1 million, 88 with 50 requests per prepare, and 130 with
customer limits. With a state that fits the L2 the same code takes 46 ns, so about 40 ns is memory: some 11 cache lines per request.
Making `table.mutate` inline, after those figures were taken, brought 10 million seats to 76 to 78 ns (three runs, not alternated).
The profile has no item above 7% except the prefetch instructions. What is left to try: the hash node inside a 64-byte reservation
record (1.5 fewer lines per release, for 16 more bytes per reservation), and running the prefetch passes' address computation on
the decoding thread.

## Best available

Holding two seats at the end of a nearly full 50,000-seat section, and releasing them (`BenchmarkBestAvailable`):

| Free seats before the match | Each group read on demand | Each group read once |
| --- | --- | --- |
| None | 0.8 µs | 1.1 µs |
| 1 in 100 | 6.5 µs | 4.6 µs |
| Every other seat | 9.3 µs | 4.8 µs |
| Blocks of 3, each of which would leave a single seat | 10.5 µs | 6.4 µs |

These are single runs. A section remembered the smallest quantity that failed until a seat was freed. That did not bound a
whole prepare of searches; 100 has the hints that replaced it.
