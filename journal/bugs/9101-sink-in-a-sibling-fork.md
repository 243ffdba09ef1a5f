# 9101: After a sibling fork, the sink listed kept sales as lost

**Found by** a model-run test of the core on real processes.

**Symptom.** The sink had followed a promoted region, which was lost, and the first region was promoted back. `lost_changes` had sales of ops that both forks had inherited, a snapshot replaced
retained changes, and the message doubted that this was the expected cluster.

**Cause.** A fork lists only its ancestors, so the sink took a sibling for an unrelated history and compared nothing. The ops that a fork inherits without their commit have that fork's prefix.

**Fix.** If the sink's fork has the root of the cluster's, it compares its rows as in [8803](8803-sink-listed-inherited-changes-as-lost.md), from the last stored op of a listed ancestor. The equal rows get the prefixes of the
cluster's feed, and it continues after them without a snapshot.

A row that the first fork moved to `abandoned_changes` stays there when the second makes it valid again, since its payment may have been refunded meanwhile. It is then in both tables.

**Test.** `TestSinkKeepsTheChangesThatBothSiblingForksHaveInherited`.

**Cost.** Two further scans of `changes`. A sink of 0.5 has not stored the ID of its fork, so one that is upgraded only after the second fork compares nothing.

**Still open.** See `TestKnownBugSinkOfTheFifthReleaseListsTheChangesOfASiblingForkAsLost`.
