# An omitted allocation shrank the public part of a pool

Found by a model-run test of the HTTP API, the commands and the import. The public part had 450 tickets where its line
said 750.

Cause: The total was the sum of the listed parts, while omitted parts kept their tickets.

Fix: The import reads all allocations of a pool in one request, and adds the omitted ones to the total. A first version
also kept an omitted public part. `TestPresaleFromAManifest` failed with it, and it would double a pool whose only line
gains an allocation, so it was dropped.

Tests that fail without the fix: `TestOmittedAllocationsKeepTheirTickets`. The original case, rerun on real processes,
no longer shows the bug.
