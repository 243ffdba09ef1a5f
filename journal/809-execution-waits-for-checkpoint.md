# 809: Execution waits for a stalled checkpoint writer (open)

**Found.** A model-run review of the journal (032).

**Cause.** Once the copy buffer and the undo log are full, at 256 MiB each, the writer waits until every chunk is
copied. A fix must abandon that checkpoint and still guarantee that a later one completes. None was attempted,
because the round's time ran out.

**Test.** `TestKnownBugExecutionWaitsForAStalledCheckpointWriter`.
