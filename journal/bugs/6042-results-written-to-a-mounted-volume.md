# 6042: `results-digest` was written to a volume mounted over the data directory (S4)

Found by a model-run test of disks and clocks.

**Effect.** The replica created or overwrote that file there until it exited.

**Cause.** Each write opened the path.

**Fix.** It opens the file relative to the descriptor of the directory.

**Tests.** `TestResultsAreNotWrittenToADirectoryThatReplacesTheirOwn`.

**Cost.** None.
