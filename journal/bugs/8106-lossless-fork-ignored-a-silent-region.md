# 8106: `--no-old-disk` ignored a silent region (CORE4)

**Found by** a model-run test of the core.

**Symptom.** West was promoted from another machine, sold a seat, and went down. Two replicas of east returned, and `recover --trust-disk
--no-old-disk` without the record paused nothing. The seat was sold again.

**Cause.** Only repetitions asked whether a silent region may have been promoted.

**Fix.** Such a region also makes the fork pause the sales. If it returns, both histories stop ([8100](8100-forks-that-did-not-know-each-other.md)).

**Test.** `TestSalesArePausedIfAnotherRegionIsSilent`. `TestSalesStayOpenOnlyIfTheAnsweringDisksIntersectEveryMajority` had west stopped, and so
expected the bug. West now runs in both of its cases.

**Cost.** A pause although nothing is lost, while a standby region is down.
