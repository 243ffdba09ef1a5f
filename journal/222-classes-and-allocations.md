# 222: Classes and allocations

## Problem

A tour could not run a presale, and best available gave wheelchair spaces to the first buyer.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Names | 16 bytes in the event | Numbers behind labels cost every client a round trip and a cache. |
| Several price levels | One event per section and level, on one exclusive order line | A mask needs numbers, has no order of preference, and mixes prices in a block. |
| Storage | 11 bit planes per 64 seats, touched only in sections with classes | 2 bytes per seat make a search visit each seat. |
| Counts of a seated class | A scan, only for a lookup or a rejection | Counters for up to 2,048 classes would each have to follow the lazy expiry. |
| Search hints | None for a filtered search, and at most 65,536 seats | A hint holds for one filter. |
| A class change of a taken seat | Allowed. The ticket keeps the class of its hold. | Refusing it makes a repricing impossible during a sale. Comparing a retry with the seat's new class makes it a conflict. |
| A pool's part | Taken from the public part | Adding it to the total could exceed the venue's capacity by accident. |
| Sale states | The show's and the allocation's must both be open | With independent ones, a restore or a deletion would have to stop each. |

## Cost

A section without classes pays a test of one flag and a read of its show's allocation states. `BenchmarkOnSale` of
`internal/executor` ran with 60,000 sessions, ten times each in alternation, on a machine with a load of about 40. 2924e55 applied an
event in 88 to 105 ns, median 94, and all of rules version 2 in 89 to 104, median 98. That benchmark runs rules version 0, so for these
runs its fixture was set to each build's latest rules.

`BenchmarkFilteredSearch`, one run, where only the last four seats match:

| Seats | Hold and release | Rejection |
| --- | --- | --- |
| 500 | 1.0 µs | 0.6 µs |
| 65,536 | 22 µs | 40 µs |

The request's work budget counts these scans. A gateway's weight does not, because it cannot see which sections have classes.
