# A delayed write undid the next import

Found by a model-run test of the HTTP API, the commands and the import. The last write of a timed-out import arrived
after its repetition had succeeded. It blocked seats, or shrank a section.

Cause: The chain that creates or grows a section did not check the capacity that it presumed.

Fix: Each chain starts with a `create_section` at the presumed capacity, which any other capacity rejects. That also
works under rules version 2. No lookup returns the row length that this guard needs, so the import probes for it. Under
version 3, entry 721 rejects every other delayed write.

Cost: the change feed shows a new section at capacity 0, followed by `set_capacity`.

Tests that fail without the fix: `TestDelayedWriteLeavesTheNextImportIntact`. The original case, rerun on real
processes, no longer shows the bug.
