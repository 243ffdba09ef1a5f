# 1723: A replaced disk keeps a peer's stale first op

**Found by** a model-run test of [entry 1620](1620-read-from-oldest-omitted-an-unknown-archive.md), whose fix caused it.

**Symptom.** After the oldest archive files of an event log were deleted by hand, a replaced disk never confirmed its first op. Reads succeeded through its peers.

**Cause.** An idle peer reports the first op of its last listing, and `pollFeedStatus` stops at the first confirmed one.

**Open.** Time ran out before a fix was tried; polling until the replica itself is confirmed should do. Entry 1620 stays, since its bug omitted events silently.

**Test.** `TestKnownBugPeerReportsAStaleFirstOpAfterADeletion` shows the stale report, but not the end of the polling.
