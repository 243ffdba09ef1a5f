# An import put removed seats on sale

Found by a model-run test of the HTTP API, the commands and the import. After `set-capacity` had removed a row, an
import of another row failed, and left the removed row free with the new row's class.

Cause: A shrink keeps labels, and the import took every index beyond the capacity as unlabeled.

Fix: The import grows the section with blocked seats, reads their labels, and assigns indexes again. Removed seats stay
blocked.

Cost: one more lookup for each seat that is added to an existing section.

Tests that fail without the fix: `TestRemovedSeatsStayWithdrawn`. The original case, rerun on real processes, no longer
shows the bug.
