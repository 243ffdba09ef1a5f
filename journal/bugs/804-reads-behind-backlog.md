# 804: State reads failed behind a backlog

**Found.** A model-run audit of the tests: `TestStateReadsAreCommittedAndRecentWhileThePrimaryIsCutOff` passed only
because it issued at most 8 reads per node.

**Cause.** A group had at most 8 reads, and each group waited behind the prepares in flight.

**Fix.** A group takes all ready reads and is one job. Time bounds it instead: the reads that have not started after 20
ms move to the next group, and may wait 3 s in total. No test measures that bound. A first attempt with one job per read
still failed, because those jobs took the prepares' slots.

**Test.** The same test, without its cap.
