# 10160: Cheap holds in many shows

**Problem.** In `season` (4,000 shows, most requests succeed) the apply stage took two to three times as long per request as in `returns` (one show).
Named seats took twice as long as in release 0.4 (c11c07fd).

## Method

`tools/replaybench -workers 1 -pipeline=false` replayed logs that release 0.6 had recorded. Each replay reproduced the results, the feed and the state hash.
The development machine had a load average of 25 to 70 and no performance counters. One binary varied by 30% within minutes, so the builds of a row ran at the same time,
from the third row on with their CPUs rotating every 0.2 s. **Only figures of one row compare,** and each is a single run unless it has a range.

## What a hold in a show reads

Estimated from the code, for two seats in a section of 600 with one price level.

| Cache lines | Before | Now | Least |
| --- | --- | --- | --- |
| The class of the event: cache, names, show | 10 after a miss, which was the rule | 1, and 1 generation | 1 |
| Class and tree | 6 | 2, and 1 or 2 if the summary changes | 1 |
| Section, counters, groups, parts | 13, in 4 allocations | 7, in 1 | 2 |
| Replicated, at random addresses: show, settings and quota 3, section 1, slots 1, tags of ended holds 2, bucket and node of the reservation 2 and of the customer 2, nodes of split buckets 2 | 13 | 13 | 5 |
| Replicated, consecutive while the tables grow: tickets, their links and classes, entries | 6 | 6 | 3 |
| Longest chain of dependent loads; those of them that no prefetch covered | 16; 15 | 6; 0 | 3; 0 |

The prefetcher now requests 39 lines per request of `season` that it has not requested recently, 16 in `returns` and 19 in `on_sale` (counted by a temporary filter of 4,096 lines, with the executor's own buffers).
At the 5.8 ns per overlapped miss of [3000](3000-prefetch-pipeline.md) that is 225, 95 and 110 ns. Its six mispredicted branches add 70 ns, and a write has more.
**So the roofline of `season` is about 300 ns with this layout, and about 150 ns with the last column. The result is far from both.**

## Changes

| Change | ns of apply per request | Kept |
| --- | --- | --- |
| 1. The class cache is one table with a line per slot. It grows with the shows, and a generation per show replaces emptying it. The cache of show IDs grows too. The prefetcher covers shows, best available holds in a section and the slots of a search. | `season` 2,727 to 1,697 | Yes |
| After 1: huge pages for the whole Go heap | `season` 1,930 to 1,655 | As 2 |
| 2. The index is in an arena with huge pages, with one allocation per section. Only a searched counter maintains bounds. A tree's summary fits registers. | `returns` 1,307 to 1,197 (1,214 before 1); `season` 2,065 to 1,850, without rotation | Yes |
| 3. No prefetch steps for a small index or for few shows. The slots of a search again, which 2 had dropped. | `season` 2,024 to 1,971; `returns` 1,270 to 1,205 | Yes |
| 4. One description of the changes of a confirmed or released block, and fewer copies of events | `season` 1,902 to 1,887; `returns` 986 to 983: within the noise | Yes |
| 5. With few classes, a prediction starts at the class | `returns` 1,077 to 1,070; `tour` 492 to 483 | Yes |
| After 3: groups of 64 events | `season` +5%, `returns` -1%, `on_sale` -3%, `tour` -6% | No |
| After 3: profile-guided optimization, trained on the same logs | `season` -2%, `returns` -5%, `on_sale` -6%, `tour` -8% | No: every package is built twice |

All changes together, against 74b30bd5, at a load average of 40 to 125:

| Log | Pairs | Time of apply, new over old: median (range) | The pair with the lowest old time, ns |
| --- | --- | --- | --- |
| `season` | 5 | 0.53 (0.49 to 0.64) | 2,851 to 1,525 |
| `returns` | 5 | 0.94 (0.90 to 1.10) | 1,035 to 929 |
| `on_sale` | 7 | 1.05 (0.96 to 1.23) | 563 to 578 |
| `tour` | 7 | 1.03 (0.96 to 1.09) | 391 to 420 |

In the three pairs in which `on_sale` was 17 to 23% slower, the unchanged decode stage was too. The ratios also depended on which process started first.
So only the gain in `season` is beyond the noise, and a loss of a few percent in `on_sale` or `tour` is not excluded. No quiet machine was measured.

Indexing a show of 4,000 sections after a restart takes 2.4 to 3.0 ms instead of 3.9 to 4.8 (`BenchmarkIndexShow`, medians of two pairs).
**A rejected hold in a show is about 10% slower on the serial path** (`BenchmarkRejectedHoldInShow`, 161 to 178 ns before, 171 to 188 now), probably because each round of the prefetcher has more lists.

The arena frees nothing singly. Once more than half of it and more than 16 MiB are discarded, the index starts again, which costs less than building the discarded parts has.
An instance starts with 8 KiB of heap, and takes huge pages beyond 1 MiB.

Wrong guesses:

- The layout of the index was expected to gain as much as the cache. Once the loads are prefetched, a line costs little, and the gain is about that of the huge pages.
- A new index first trusted a section's counts to skip its slots. Old rules could leave a wrong count of blocked seats, and replicas build the index at different times, so it compares the slots with zero instead.
- Much of the prefetcher was expected to become unnecessary. It has grown instead, and only skips the steps of a small index. No build without it was measured.

## Why named seats cost twice what they did

`BenchmarkOnSale/seats=10M`, three rotating runs, in ns per event:

| c11c07fd | Today's code with its rules (version 3) | Today's code and rules | The same with changes recorded |
| --- | --- | --- | --- |
| 67 to 76 | 105 to 114 | 138 to 147 | 155 to 160 (c11c07fd: 82 to 88) |

Half of the increase is the ended holds: each hold probes their trie and two buckets, and each release inserts a record. The other half is the code.
By the profiles, the pipeline of 3000 takes 1.6 times the time of the passes that it replaced, and execution takes 1.4 times, spread over the hooks for the index, the actors and the write keys.
None of this is repaired.

## What stands in the way

The profiles are flat. In `season` the prefetch instructions take 8% and the splits of hash buckets 4%, and no other function has more than 3%, apart from copies.
A confirmation inserts a tombstone and a digest per seat, and a release three records of ended holds. Those and the chained hash tables are replicated,
so a smaller count of lines needs a new layout with a migration. No single table has a share that would justify one.
