# 7705: A second process on a copied disk changes the view (open)

**Found by** a model-run test of consensus, and repeated on real processes.

**Effect.** With one replica down, a process on a copy of the backup's disk caused 22 view changes in 15 s, and one on the primary's 26. The control had none. No event was lost.

**Cause.** No peer sends to it, so it stays in `StatusRecovering`. Its messages overwrite the `peer.state` of the running process.

**Attempt.** `isDelayedClaim` ignored every message of a recovering process with an earlier echo than the live one's, not only those with a new generation. Both runs then had no view change, and the
tests of `vsr` passed. It also delays the first messages of a restarted replica whose old link has not closed. No test of the simulator failed with it, but no run of them was complete, so it was not kept.

**Test.** `TestKnownBugDuplicateProcessCausesViewChanges`.
