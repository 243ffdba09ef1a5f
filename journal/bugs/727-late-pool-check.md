# Too small a pool failed after the show had changed

Found by a model-run test of the HTTP API, the commands and the import. The import failed with changed limits and new
blocked seats.

Cause: The check before the writes left out the public part.

Fix: The check covers the public part, and a total below the allocated tickets.

Tests that fail without the fix: `TestTooSmallAPoolFailsBeforeAnyChange`. The original case, rerun on real processes, no
longer shows the bug.
