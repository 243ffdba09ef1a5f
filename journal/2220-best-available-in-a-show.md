# Best available in a show

## Problem

Fans ask for the best seats at a price in one show, and over 90% are turned away. Version 0.4 needed one event per section
and price level, at most 64, and a request before them that checked the sections. Each rejected event read every seat of its
class, about 1.3 µs, only to choose its status. With 8 sections the cluster saturated at 75,000 requests/s.

## The counters are derived, not replicated

| Option | Consequence |
| --- | --- |
| Tables in the checkpoint | A format, a migration at the start of rules version 4, an allocator for trees, a table limit with its `state_full`, and a write guard and an undo record for each update. Not built. |
| **An index on the Go heap, built on first use** | None of that. State of 0.4 needs no migration, and a show that nobody searches pays one nil test per write. |

The price is a rule: the index differs between replicas, so nothing replicated may depend on it. It therefore writes no table,
and scan work is a function of the result alone. A rolled back chain reads its changed groups of 64 seats again.
`TestSeatIndexDoesNotAffectTheCheckpoint` compares the bytes with and without reads and restarts. One trap was found by
reasoning: after a rollback, a read could build the index at the time of the discarded state, and free seats too early.

A counter has the free, sold and blocked seats of one class in one section. Above the counters of a class is a binary tree in
the order of the ranks. A node has the longest block, the highest free count, a mask of the quantities that are
`temporarily_held`, and the earliest expiry. So the root alone gives the status that the list of all sections would give.

- The proposal was a bitmap per class and block length. That is 63 words for 4,000 sections, up to 64 writes per change, and
  says nothing about the status. A tree update stops at the first unchanged node.
- The longest block is an upper bound. A release raises it, and a failed search makes it exact. An exact value would need a
  search at each write.
- The sweep updates the counters. While it lags, a search descends only into nodes with a due expiry, reads only the groups
  with one, and stops at the first section with seats. After the expiry of all holds of 200 sections, a search reads one.
- A range or a group uses a second tree, in the order of IDs or groups, and branch and bound on the rank. Its rejection is
  logarithmic. Its success can visit many sections if the ranks are unrelated to the IDs.

Once it has a section, the event is an exclusive `hold_best_available` there, also in the change feed. So no rule of retries,
ended holds or limits is new, and a list that is redelivered as a hold in the show gets `repeated`.

## A set of price levels in 16 bytes

The first version (55fe4f63) had a mask of level numbers. Each client then needed a lookup and a cache. Worse, an import creates
levels in concurrent requests, so after a restore and a new import a cached number could sell another price. Now the event has the
XOR of the names' 128-bit digests, and the cluster solves for the subset by Gaussian elimination over at most 63 digests. An unknown
name passes with a probability of 2^-65. The cost is that `class_not_found` cannot say which name is unknown.

## Lists of sections

A client omits the check for sections and classes that the results of its earlier searches have shown to exist. A check inside the
cluster would also cover the first search, but would make unlinked events fail together.

## Checks

The reference model tries each section in turn. 1,200 seeds of 250 requests agreed with it, of which the test keeps 200. Each of
six deliberate omissions of an update of the index failed the tests.

## The calls

Median ms of sequential calls on three local replicas, on a loaded machine. Ranks were shuffled.

| | 500 seats | 50,000 seats in 100 sections | 4,000 sections of 25 |
| --- | --- | --- | --- |
| Go: a seat lookup, for comparison | 1.0 | 1.0 | 1.5 |
| Go: `HoldInShow`; with a set and a group | 0.9; 1.0 | 1.1; 1.2 | 1.2; 2.0 |
| Go: a list of 4 sections; `SetSectionRanking` | 0.9; 0.8 | 1.2; 1.0 | 1.5; 1.3 |
| Go: the first search after a new ranking | 1.0 | 1.3 | **4.7** |
| TypeScript: `holdInShow`; a rejection | 1.9; 1.6 | 1.7; 1.9 | 1.5; 1.4 |
| CLI: `hold` in a section; in the show | 47; 32 | 45; 36 | 45; 51 |

The worst was indexing 4,000 sections again. Sorting integers instead of records took it from 2.3 and 2.5 ms to 1.0 and 1.2
(`BenchmarkIndexShow`). Each request of an import into an open show of that size can cause it once.
