# A row with an aisle stayed in text order

Found by a model-run test of the HTTP API, the commands and the import. Best available held seats 1 and 10 as neighbors.

Cause: Any stated gap disabled the numeric sort.

Fix: Only a gap before a range disables it.

Tests that fail without the fix: `TestRowWithAnAisleIsSortedByNumber`. The original case, rerun on real processes, no
longer shows the bug.
