# A small manifest took gigabytes in a node

Found by a model-run test of requests. The dry run of 153 bytes took the primary to 3 GiB.

Cause: The HTTP route had the command's limit of 16,777,216 seats.

Fix: The route accepts 1,048,576 seats. The same request is now refused, at a peak of 538 and 623 MiB in two runs.

Cost: a larger manifest needs the command.

Tests that fail without the fix: `TestImportLimitsTheSeatCountInANode`. The original case, rerun on real processes, no
longer shows the bug.
