# Deleting a show

## Problem

Nothing was ever freed: slots, sections and section indexes came from the end of their tables. A default cluster ended after about 690
labeled stadium shows, or after 1,026 shows with section ID 65535, each of which took 65,536 section indexes.

## Options

| Option | Result |
| --- | --- |
| Free everything in the event | A stadium is 100,000 removals, and the largest show 60 million. |
| A state "deleting" in which the ID is reserved | Results would depend on the progress of the clean-up, which the reference model cannot predict. |
| One feed change per freed ticket | They would follow the changes of a new show with the same ID. |
| A list of tickets per show | Two more random writes in each hold and release. Slots find seated tickets, but not pool tickets or expired ones. |
| **Gone at once for every rule; a background pass scans the tables** | Chosen. |

The deleted entry keeps its index and moves to another hash bucket. A reservation drops its tickets of deleted shows when it is read,
as it does expired ones. One pass serves all shows that were deleted before it started: tickets, tombstones, then each show's
sections. The feed has one change, and a snapshot skips the tickets that remain.

A pass has a fixed budget per prepare, plus a share for each new label, hold, section and show. A share per *event* was the first idea.
A removal costs several times an average event, so at peak load it would have made each prepare longer and the next one larger.

Free slots are ranges with boundary tags in lists by size class. A buddy allocator would round 50,000 seats up by 31%, and cannot take the
unaligned ranges of the old rules without splitting them. A show's dense section indexes now cover at most 64 IDs per section, and at most
4,096. Other IDs are in a hash table, so the usual lookup keeps its one load.

## Figures

`go test ./internal/inventory -run NoEndOfLife -lifetime-show-count 10000 -timeout 40m -v`: 10,000 labeled shows of 50,000 seats are
imported, sold out, refunded in 4% and deleted, on default limits, with five alive at a time and no empty prepare. It took 819 s on a busy
machine.

| Shows | Sum of the tables' highest indexes | Peak RSS |
| --- | --- | --- |
| 1,000 | 1,137,451 | 202 MiB |
| 5,000 | 1,135,659 | 203 MiB |
| 10,000 | 1,134,251 | 204 MiB |

On three real replicas, a show of 20 million seats and 2 million tickets was freed within 3 s. Another session's lookups had a p50 of
1.8 to 2.2 ms and a p99 of 6 to 12 ms meanwhile, against 1.7 to 2.2 and 5 to 10 on the idle cluster.

## Further cases

- `create_show` answered `repeated` for a show with other settings. It is `show_conflict` now.
- A cache of labels would name the wrong seat after an ID is reused. `lookup_show` returns an incarnation: the number of deletions before
  the show's creation, so it stays 0 in a cluster that never deletes.
- A live hold in a deleted show must not retain its reservation's expired tickets in other shows.
- Shows that are deleted and created again within one prepare all count until a pass has run. The simulator's limit of 16 shows was
  reached that way, and is 128 now. Only seats are returned at once, because an import right after a deletion needs them.
- The new traffic moved the simulator's seeds onto two mistakes of its own. One checked a restore before the last committed op was executed.
  The other chose a replica with an undetected corruption for a bare majority.

## Tests

`TestMachineMatchesModel` and the simulator delete and create shows, also in chains that fail; the former ends each seed by deleting all
shows and requiring empty tables. `TestClusterHasNoEndOfLife`, `TestDeletionIsSpreadOverPrepares`,
`TestDeletionNeedsForceWhileSeatsAreHeldOrSold`, `TestDeletionKeepsTheSeatsOfAReservationInOtherShows`,
`TestShowsOfRulesVersion0CanBeDeleted`, `TestHighestSectionIDExhaustsNothing`, `TestSectionIDsInAnyOrderMatchTheModel`,
`TestRangeAllocatorNeverOverlapsAndMergesEverything`.
