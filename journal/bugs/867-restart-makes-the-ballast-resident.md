# 867: The restart for a successor history made the heap ballast resident

**Found by** a model-run check of [entry 502](502-history-after-a-lost-majority.md). An idle gateway grew from 26 MiB to as much as
538 MiB at its first restart, and a replica to 620 MiB at its third. In three runs a gateway still refused connections seconds later.

**Cause.** Each restart within the process allocated another ballast. The runtime zeroes an allocation that reuses pages.

**Fix.** The heap is configured once per process.

**Test.** `TestRestartWithinTheProcessAllocatesNoSecondBallast` failed before. After three restarts, the real gateway now has at most
52 MiB and the replica 150 MiB. The refused connections did not recur in 8 runs of their two cases. No stack was captured during
one, so that they had this cause is an inference.
