# 261: In doubt, seats are not adjacent

## Problem

The parser assumed adjacency unless two comparable numbers jumped. So `A5` and `B1`, 2, `WC` and 21, and a row of only 4 and 6
were adjacent. A wrong gap costs best available one choice. A wrong adjacency separates customers who have paid.

## Decision

The default is reversed: two names must show that they are neighbors (`docs/reference/manifests.md`), and every other pair is reported.

| Option for a step of 2 | Verdict |
| --- | --- |
| Infer the numbering from the section's other rows | One added row would change the others, and sections mix numberings. |
| **Three seats with a constant step, in a run that turns at most once** | Chosen. A row of two odd seats needs `aisle_before=no`. |

The range patterns were anchored at the start of the cell and missed `Seats 1-10`. Rejecting every cell with two numbers would
refuse `Table 3 Seat 4`. A cell is now a range if a separator joins two values, or if one prefix precedes both.

## Checks

Before the change, `TestDoubtfulNeighborsAreNotAdjacent` failed for 14 of 19 rows, `TestSeatsSortedAsTextEqualTheCleanFile` for
2 of 3, and `TestRangeInOneCellIsRejected` for all 21 cells. Three rows of `TestAdjacencyFollowsSeatNumbers` have more gaps now:
1, 3, 7, 9; `2A`, `3W`; and `L1`, `R1`.

Of 112 generated variants of two manifests, as spreadsheets and editors save them, none with unchanged labels gave other
sections or counts without an error.
