# Attempts to speed up apply on the tour

**The roofline of 130 ns per request (journal 2221) is not approached.** All figures are from a loaded machine.

In `tour_pipelined --packs`, with 26% of the holds successful, apply took 1.4 µs per request: 26% to create holds, 21% to search,
15% for whole reservations and 12% to prefetch. So the successful holds dominate the opening, and their time is dependent cache
misses. They name no seats, so nothing was prefetched for them. `BenchmarkTourOpening` measures that phase.

The binaries ran in alternating slices of 100 ms. Each cell has the change of the median time in three such runs, in percent.
Below about 5% is noise.

| Attempt | Opening | Peak | Kept |
| --- | --- | --- | --- |
| 1. A show's roots in one array | -5, -5, -6 | -4, -7, -1 | Yes |
| 2. After 1: bound a block by the length that a release creates | +2, +3, +2 | +4, +5, -3 | No |
| 3. After 2: descend the trees of 64 requests together, and prefetch their sections and customers, and the tickets of whole reservations | -25, -17, -24 | | Yes |
| 4. After 3: prefetch the found seats, the change buffer and the second nodes of split buckets | -6, -11, +3 | | Yes |
| Prefetch only during the event, instead of 3 | | -6, -12, -7 | In part, as 4 |
| Offset each array, so that their headers are in different cache sets | -1, -9, -2 | +9, -11, -4 | No |
| Cache the class code of a pair of names | | +2, -4, 0 | No |
| A pass of its own for the trie of ended holds | | +15, +1, +7 | No |

Attempts 1 to 4 took the opening from 1,520 to 1,060 ns, and 1, 3 and 4 took the peak from 720 to 670 ns. `BenchmarkOnSale` is unchanged.
A prefetch of the counters and customers in the sweep gave -4, +32 and -26% of about 500 ns per expired seat, and was not kept.

The peak's profile is flat: no function has over 7%. The prefetch is now a third of the opening. What is left is to touch fewer
lines, with one ticket for a block instead of one per seat, or to execute shows in parallel. The first changes the checkpoint format.
