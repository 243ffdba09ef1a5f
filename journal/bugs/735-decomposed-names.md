# Decomposed names were imported, but not found

Found by a model-run test of requests. Holds with the manifest's own bytes got 404, and `set_seat_class` created a
second allocation with the same visible name.

Cause: Only the import normalized names to NFC.

Fix: From rules version 3 the state machine tries the composed form if the show lacks the given one, so stored
decomposed names are still found. It composes only characters of Unicode 15, whose normal forms no later version changes.

Failed attempt: Composing in the HTTP API, the commands and Go's `ResolveSeat`. That missed all other binary events.

Tests that fail without the fix: `TestDecomposedNamesOfAManifestAreFound`, `TestBinaryEventsFindDecomposedNames`.
