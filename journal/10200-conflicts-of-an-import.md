# 10200: An import keeps every value that an operator may have changed

**Problem.** A manifest gained one row and was imported again during the sale. The import put a pool that an operator had lowered to 60 back to 100,
returned 20 seats to a closed presale, and exited with 0. Only blocks were protected ([2023](2023-imports-and-operators.md)).

| Option | For | Against |
| --- | --- | --- |
| A three-way merge with the previous import's values | An edited file needs no flag. | A second class per seat in the replicated state, and no base for existing shows |
| Refuse the whole import | Nothing is half done. | The new row cannot be added until the file repeats every change of the operators. |
| **Keep the show's value, name the conflict, exit with 2** | It is the rule of blocks, and needs no state. | An intended change needs `--overwrite`. |

**Decision.** The third. Without `--overwrite` the import writes no existing capacity, class or ranking at all, so it cannot race with an operator either.
A seat's first price level is the exception: no operation removes one, so writing it undoes nothing.

An operator can clear a ranking, so a missing one is a conflict too. An interrupted import would then conflict with itself, so the ranking moved into
the chain that creates its section. `blocked=yes` still applies without a flag: it can only withdraw a free seat.

The record of a keyed import has 48 bytes, all in use. Its tag now says whether there were conflicts, so a retry keeps its status code, and lists the present ones.

**Cost.** One read per 8 existing seats with a class cell, instead of one write per 62.

## Odd and even sides

An export listed 2, 4 ... 10, 11, 13. Its steps all ascend, so it counted as consecutive numbering with gaps: 10 and 11 were neighbors, and 8 and 10 were not.
A step of 1 now ends a run if two steps of 2 adjoin it. A step of 2 on both sides would not do as the rule: it would split the tables for two in 1, 2, 4, 5, 7, 8.

The flag for sorted files takes a number instead of yes or no, because many houses number their sides 1 to 28 and their center consecutively from 101.
