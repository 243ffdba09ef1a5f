# The numeric sort joined seats across an aisle

Found by a model-run test of the import fixes. In the row 101 to 104, an aisle, 2, 4, 6, best available held 6 and 101
as neighbors. 2c04144 did not.

Cause: That order is also text order, and entry 723 sorted it despite its aisle.

Fix: A row with a stated aisle at every jump keeps its order.

`TestRowWithAnAisleAtEveryJumpKeepsItsOrder` fails without the fix. The original case, rerun on real processes, no
longer shows the bug. Neither does that of entry 723.
