# 548: `tail --archive` printed what `restore --to-op` had discarded

**Found by** a model-run test of the backup tools. The new history uses those sequences again.

**Cause.** It read a history to its end.

**Fix.** It fails before the first event after an op from which another archived history was restored, and names both
offsets. An offset within the discarded part still reads that.

**Cost.** None.

**Test.** `TestSecondRestoreKeepsTheEventsOfTheRestoredCluster` failed in a build with the backup and archive fixes
disabled. The find had no script; this test runs real processes.
