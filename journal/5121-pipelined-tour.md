# 5121: The pipelined tour: its rate and its memory

**The target for its rate is missed. That for its memory is unproven: three disturbed runs stayed below the limit, one exceeded it, and none had the full rate for 30 minutes.**

## The rate

The target is `tour_pipelined` at 3,000,000 requests/s with a p99 of 20 ms, and 6,000,000 with `--packs`.

**Figure.** With `--packs` on an idle machine the replicas carried 1,379,000 to 1,535,000 requests/s ([3001](3001-class-commands.md)). The last idle run through gateways is older, and
had 694,000 ([2420](checks/2420-measurements-of-the-tour.md)). Neither was repeated for this entry.

**Profile.** The apply thread is the limit, and its profile is flat. These shares are of a replay at 500,000 requests/s, after the first holds have expired.

| Share | Part |
| --- | --- |
| 34% | Holds in a show: creating the hold 12%, the search 12%, expiring its seats 5% |
| 23% | Prefetching, half of it in the instructions themselves |
| 13% | The sweep, including 5% to compact abandoned reservations |
| 10% | Confirmations and releases |
| 7% | Counts, named holds and lookups |

**Roofline.** A request of the peak needs 13.5 cache lines and about six unpredictable branches: 150 ns before any instruction ([3000](3000-prefetch-pipeline.md)).
The two targets leave 333 and 166 ns. Replays of the peak take 315 ns at best, and real runs 650 to 725. The threads that decode and that send would each also miss 166 ns.

| Attempt | Its gain in apply | Entry |
| --- | --- | --- |
| Descend the trees of 64 requests together | 17 to 25% of the opening | [2231](2231-apply-on-the-tour.md) |
| Prefetch between the requests, and direct paths for searches and counts | 702 to 477 ns | [3000](3000-prefetch-pipeline.md), [3001](3001-class-commands.md) |
| No digest and no reply cache, as the bound for a further stage | 14%; not built | [3000](3000-prefetch-pipeline.md) |
| Profile-guided optimization | 2 to 4%; not kept | [3000](3000-prefetch-pipeline.md), [4071](checks/4071-cost-of-named-seats.md) |
| Prefetch for writing, and cheaper change records | 3% | [4071](checks/4071-cost-of-named-seats.md) |
| A paced sweep | A fifth of the backlog in a mass expiry, for 4% more time | [5120](5120-mass-expiry.md) |
| Prefetch the chains of the key pool, and the buckets to be split less far ahead, in a replay of `tour` | 625 to 617 ns, within the noise; not kept | This one |

The last attempt addressed the three loads with the most samples, 6% in all. So a load's samples overstate what its removal gains.
A replay of `on_sale` has no instruction above 1.5% except the prefetch loop, and got no further attempt after [4071](checks/4071-cost-of-named-seats.md).
What remains is to execute shows in parallel, which the one table of reservations and the one digest prevent.

## The memory

The target is 30 minutes at 500,000 requests/s without a refusal, in flat memory of at most 4,096 MiB.

**Figure.** [3063](3063-memory-of-a-long-sale.md) has 3,712 MiB in 30 minutes at 346,000 requests/s, and 4,301 after a stall at the full rate.
Two further runs with `--packs` shared an overloaded machine, so their clients dropped requests after 5 s. Neither had a violation.

| | Minutes | Acknowledged | View changes | Longest stall | Peak RSS, MiB |
| --- | --- | --- | --- | --- | --- |
| With the paced sweep | 9 | 74% | 7 | 1,359 ms | 3,683 |
| Also with the last two attempts below | 8 | 86% | 4 | 460 ms | 3,674 |

Each replica's mappings were sampled whenever it grew by 60 MiB. None grew with a stall, so the 4,301 MiB remain unexplained.
The second run was still growing by 70 MiB per minute at its end, because its last minutes had its highest rate.

**Profile** of the first, in MiB: ended holds 1,320, the other state 1,130, the copy buffer and the undo log 512, and the Go heap and the rest 690.

**Roofline.** Five minutes of IDs are 45 million records of 21 bytes, or 900 MiB. With the other state and a live heap of 257 MiB, that is 2,290 MiB.

| Attempt | Its gain | Entry |
| --- | --- | --- |
| Records instead of expired tickets and tombstones | No table fills. An abandoned order takes 72 to 93 bytes instead of 56 plus 64 per seat. | [2010](2010-ended-holds.md) |
| Forget dated IDs at the limit | No refusal at up to 1,100,000 releases per second | [2261](2261-ended-holds-at-their-limit.md) |
| A skewed trie, whose pages split at different times | See below | This one |
| A collector's percentage of 20 instead of 50 | About 50 MiB between the two runs above. Not kept: by calculation it adds a quarter to the collections. | This one |

With uniform hashes all pages of a partition split at nearly the same size, so its memory depends on the rate. `getTriePath` makes one end of the trie twice as dense as the other.

| Bytes per record, after 31 s of releases per second | 100,000 | 130,000 | 150,000 | 170,000 | 200,000 | 3 minutes of `BenchmarkSustainedCheckouts` |
| --- | --- | --- | --- | --- | --- | --- |
| Uniform | 27.5 | 33.5 | 36.6 | 32.4 | 27.5 | 38.2 |
| Skewed | 31.0 | 30.6 | 31.2 | 31.7 | 31.0 | 35.4 |

The mean is about the same. But the worst case is lower, and this workload is near it: by calculation it saves 120 to 230 MiB. A replay of `on_sale` gave the same results, in 782 instead of 795 ns per request.
