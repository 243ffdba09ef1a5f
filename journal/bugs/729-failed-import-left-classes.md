# A failed import left classes to other seats

Found by a model-run test of the HTTP API, the commands and the import. Seats with empty class cells got the allocation
of a line that was no longer in the file.

Cause: Classes were written before labels, and the next import reused the unlabeled indexes.

Fix: A new seat gets its label, its class and its unblocking in one chain. Resetting a reused index cannot work, because
no event clears a price level. The limit of class names is checked before any change. Classes that an older build's
failed import has left remain.

Tests that fail without the fix: `TestFailedImportLeavesNoClassToOtherSeats`. The original case, rerun on real
processes, no longer shows the bug.
