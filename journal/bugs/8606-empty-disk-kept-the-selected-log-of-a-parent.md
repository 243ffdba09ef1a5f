# 8606: An empty disk kept the selected log of a parent

**Found by** seed 7312408 of `ticketing-forks`.

**Effect.** A fork had given up a selected log with `--abandon-inherited-log`. Two empty replicas restarted during it, so it needed a repetition, which asked for that flag again.
The operator could not tell that from a new loss.

**Cause.** An empty disk takes the selected head of any history. Only the entry into a fork as a founder cleared it, and these replicas had joined without one.

**Fix.** The replica records the history with the head, and uses it only in that history.

**Test.** `TestSelectedLogOfTheParentDoesNotBindAnEmptyDiskThatJoinsTheFork`.

**Cost.** None.
