# A repeated import rewrote aisles

Found by a model-run test of the HTTP API, the commands and the import. A part of a row added an aisle, a price update
erased one, and a descending sort put one before every seat.

Cause: The gap of each existing seat was computed from the latest file alone.

Fix: An existing gap changes only if the file states it, or puts another seat between the two. Reversed neighbors are
neighbors.

Cost: merging two ranges no longer removes their aisle; `aisle_before=no` does.

Tests that fail without the fix: `TestRepeatedImportChangesOnlyStatedAisles`. The original case, rerun on real
processes, no longer shows the bug.
