# Decomposed names were imported, but not found

Found by a model-run test of requests. Holds with the manifest's own bytes got 404, and `set_seat_class` created a
second allocation with the same visible name.

Cause: Only the import normalized names to NFC.

Fix: The HTTP API, the commands, and Go's `ResolveSection` and `ResolveSeat` use the composed form if the show lacks the
given one, so stored decomposed names are still found. The state machine must not normalize, because Unicode tables
differ between builds.

Open: other binary events of the Go and TypeScript clients still compare bytes
(`TestKnownBugBinaryEventMissesADecomposedClassName`).

Tests that fail without the fix: `TestDecomposedNamesOfAManifestAreFound`. The original case, rerun on real processes,
no longer shows the bug.
