# A range renamed its end seats

Found by a model-run test of the HTTP API, the commands and the import. `001` to `12` created `01` to `12`, so a line
for `001` added that seat again.

Cause: The range took the smaller width of its ends.

Fix: A range whose names do not include both ends is an error.

Tests that fail without the fix: `TestRangeContainsBothOfItsEnds`. The original case, rerun on real processes, no longer
shows the bug.
