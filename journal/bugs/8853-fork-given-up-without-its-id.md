# 8853: A fork that was given up without its ID stops the cluster (FORKS1, open)

**Found by** a model-run test of the fix of [8100](8100-forks-that-did-not-know-each-other.md).

**Symptom.** West was promoted, and lost with the record. East was promoted with the edited cluster file, or with `--abandon-inherited-log`. The
return of west stopped both regions.

**Cause.** Only IDs count as known, and the consent has none.

**Rejected, by reading.** The consent could make every lower fork number count as known. But if that machine's wall clock is ahead, a fork that west
begins later has a lower number too, and is replaced with its acknowledged requests. That is the loss of 8100, and this bug is an outage.
Writing the ID into the cluster file would cover the first trigger safely, and was not tried.

**Changed.** `recover` warns when it omits replicas, and its refusal and the runbooks say that they must return empty.

**Tests.** `TestKnownBugForkThatWasGivenUpWithoutItsIDStopsTheCluster`, and for the edited file, on real processes, `TestKnownBugPromotionThatOnlyTheClusterFileShowsStopsTheCluster`.

Two remainders of 8100 now have tests too: `TestKnownBugForkThatHasRemovedTheMembersOfAnotherReplacesIt` and `TestKnownBugIncompleteForkRecordReplacesAnUnknownFork`.
