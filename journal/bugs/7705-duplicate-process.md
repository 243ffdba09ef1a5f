# 7705: A second process on a copied disk changed the view

**Found by** a model-run test of consensus, and repeated on real processes.

**Effect.** With one replica down, a process on a copy of the backup's disk caused 22 view changes in 15 s, and one on the primary's 26. The control had none. No event was lost.

**Cause.** No peer sends to it, so it stays in `StatusRecovering`. Its messages overwrote the `peer.state` of the running process.

**Fix.** `isDelayedClaim` ignores every message of a recovering process with an earlier echo than the live one's, not only those with a new generation. Both runs then had no view change.

**Test.** `TestDuplicateProcessCausesNoViewChange`.

**Cost.** While a killed process still counts as live, its successor is heard only once it has received a message from that peer.
