# Seats above the header were dropped

Found by a model-run test of the HTTP API, the commands and the import. A file that was sorted with its header imported
200 of 600 seats, without a message.

Cause: Every line above the header counted as a title.

Fix: Such a line is an error if it is a valid record with a plausible seat name or capacity.

Tests that fail without the fix: `TestSeatsAboveTheHeaderAreRejected`. The original case, rerun on real processes, no
longer shows the bug.
