# 3001: Direct paths for the tour's events

**Problem.** 70% of a tour's requests are holds in a show and counts. Each passed through ten functions of the general path, resolved
its names in the prefetcher and again in the event, and looked up its reservation two to four times.

## Changes

None changes the format. The fourth [delays some expiries](checks/4040-check-of-the-speed-work.md) under the rules of 0.5. All but the last were timed together with the prefetcher (journal 3000), so the table has the
share of apply that each addressed, in the first 4 s of an opening.

| Change | Share before |
| --- | --- |
| The decode stage validates a search or a count. A cache maps its show and names to their numbers in one line. | 8% |
| Each class remembers the first counter that may fit 1 to 8 seats, so most searches descend no tree. A change that leaves a counter's summary alone reads no tree. | 12% |
| A hold links its customer once, not per seat. A release, a confirmation and the sweep update the counters once per block. | 4% |
| A run of taken seats does not look up its customer. | 4% |
| The decode stage computes the SHA-256 digests of an operation ID, so its tombstones can be prefetched. A Bloom filter answers whether a new reservation has a tombstone. | Not separated |
| Small arrays start in different cache sets. | Not separated |
| A release raises a block bound only to the length of the block around it, and the tree's path is prefetched. | Alone: 477 to 446 ns |

`TestCompiledCommandsMatchTheGeneralPath` compares results, changes and state with the general path on a new index.

## Result

Mean ns of apply per request in the replays of journal 3000, on a machine with a load of 60 to 100 on 32 CPUs.

| Seconds of the sale | 0 to 1 | 1 to 5 | 5 to 10 | 10 to 20 | 20 to 22: expiry | 22 to 26 |
| --- | --- | --- | --- | --- | --- | --- |
| `tour`'s mix, 703cc24a | 1,065 | 802 | 755 | 748 | 972 | 961 |
| Now | 686 | 473 | 439 | 471 | 593 | 591 |
| `tour_pipelined`, 703cc24a | 1,099 | 797 | 682 | 741 | 1,057 | 917 |
| Now | 717 | 493 | 418 | 468 | 649 | 594 |

In a quieter minute the second row began with 621, 357 and 315. Decoding rose from 115-125 to 135-170 ns.
**The goals of 500 ns in the first second and in the expiry, and of 250 at the peak, are missed.**

Real runs alternated on an otherwise idle machine of 32 vCPUs: d0f5722d, and the same commit without these changes. Each cell has three
runs, and none had a violation. The phases were shortened to 4 s, and the opening of `tour` to 8 s. In `tour` the steal was 11, 16 and 0.9 s without, and 6.6, 4.3 and 0.4 s with.

| | Without | With |
| --- | --- | --- |
| `tour_pipelined --packs`, opening: thousands of requests/s, of 1,000 | 778, 808, 951 | 999, 999, 1,000 |
| Its first second | 505, 641, 713 | 779, 737, 951 |
| Its p99, ms | 1,128, 966, 516 | 248, 302, 96 |
| Its peak, of 3,000 | 909, 935, 1,024 | 1,379, 1,461, 1,535 |
| `tour`, opening, of 500 | 443, 466, 498 | 498, 499, 499 |
| Its p99, ms | 2,804, 1,953, 505 | 405, 526, 405 |
| The p99 of its peak, ms | 2,415, 2,079, 391 | 234, 208, 169 |

The peak is a third slower than the replays predict, and was not profiled on that machine. `tour` keeps a p99 of hundreds of ms
at under half of the rate that the replicas now carry alone, so its tail has another cause.

## Not built: one ticket per block

That was the plan. But all of `createTickets` is 17% of the first three seconds, of which the customer's entry, the counters and
the change records would remain. A hold's tickets are adjacent, so further seats cost instructions and few misses. The estimated gain was
under 10%, for a second layout of tickets in 25 files, beside the one that released logs need.

## What remains

| Share at the peak | Part |
| --- | --- |
| 19% | The prefetcher's steps |
| 11% | Its prefetch instructions |
| 24% | Holds in a show: 14% to search and hold, 6% to show that the ID is new |
| 10% | Releases |
| 15% | Named holds, lookups and counts |
| 10% | The executor: digest, reply cache, its loop |

No function but the prefetch loop has over 4%. 6,000,000 requests/s also exceed the thread that decodes and admits (190 ns per request) and the
replica's event loop (250 ns, mostly system calls and TLS). The next steps, by expected gain:

1. Answer a group's rejections, counts and lookups inside the steps, and again in order only if a write of the group touches them. That saves the second traversal: an estimated 25%.
2. Move the digest and the reply cache to the encoding thread: at most 14%. Backups would need that thread too, and a snapshot would follow it.
3. Split the buckets of a growing hash table in bulk: about 5% of the first second.
