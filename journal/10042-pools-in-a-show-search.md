# 10042: Pools in a search of a show

**Problem.** `hold_in_show` searched only seated sections, so it answered `sold_out` for a price level whose 3,000 pool tickets `availability` listed as free.

| Option | Verdict |
| --- | --- |
| Answer `wrong_section_kind` | True, but every page that offers price levels needs a second code path. |
| Pools as leaves of the counter trees | Pools could have ranks. But a pool's expiries are counted per second and refreshed with a write, and the index must write nothing. Every pool hold would also update a tree. |
| Search the pools after the trees have rejected | Chosen. |

The index of a show lists its pools with a mask of their price levels. The cache entry of a class has one bit for whether a pool matches, in padding of its cache line. So a rejection at a level without
pools, which is all of the tour, reads no more memory than before. With pools it also reads each one's counters, which are those of `availability`.

A search without a price level takes pool tickets too, because it means any level, and `sold_out` would be as false there. The promise check showed the price of that: its venue has a pool of markers, which such
searches would take. A pool that is not for the public needs an allocation.

The tickets belong to the order line, so retries, ended holds and refunds need no new rule. Their numbers are chosen as for a transfer, so that a redelivered event for an earlier ticket cannot address them.

**Cost.** Three alternating runs on one core of a busy machine, median ns per request, before and after all four changes of rules version 6. They show no difference beyond the noise.

| Benchmark | Before | After |
| --- | --- | --- |
| `BenchmarkRejectedHoldInShow`, 100 sections | 152, 99, 124 | 108, 107, 116 |
| `BenchmarkTourOpening` | 448, 388, 395 | 448, 384, 447 |
