# 6023: A lagging sink stopped for a fork that had lost nothing (F5)

Found by a model-run test of the feed and the sink.

**Effect.** It exited with status 2 instead of storing a snapshot.

**Cause.** It took a snapshot only if its offset had the prefix of the present history.

**Fix.** `isInherited` decides in one place whether the history has everything before an offset.

**Tests.** `TestSinkStoresASnapshotForAGapWithALosslessFork`.

**Cost.** None.
