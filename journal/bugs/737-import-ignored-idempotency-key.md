# An HTTP import ignored its idempotency key

Found by a model-run test of the HTTP API, the commands and the import. A retry paused the sale again and undid a
capacity cut. Another body with the same key got 200.

Cause: The route never read the header.

Fix: The start and the success of an import are recorded as keyed requests with a digest of its path, parameters and
body. Another digest gets 422, and a retry after a success changes nothing. A retry after an error or a 409 runs the
import again.

The report passes through the show's state into the results of the second keyed request, so a retry repeats it. That
needs rules version 3, and costs 48 bytes per imported show.

Tests that fail without the fix: `TestKeyedImportAppliesOnce`, `TestKeyedImportRetryRepeatsTheFirstReport`,
`TestKeyedImportKeepsItsReportBesideAnotherImport`. The original case, rerun on real processes, no longer
shows the bug.
