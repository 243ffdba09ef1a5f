# 8100: A fork replaced a later one that it did not know (rest of 7101)

**Found by** reading. [7017](../checks/7017-check-of-the-arguments.md) named the fix.

**Symptom.** West was promoted on a machine whose wall clock was ahead, and failed. East was then promoted without the record. When west
returned, east stopped voting, west served on, and `status` advised emptying east.

**Cause.** The fork number decided alone. Between forks that did not know each other it is only a comparison of two wall clocks.

**Fix.** The `ForkRecord` lists the forks that its forced quorums knew and did not continue: those of the operator's record, of every node
that answered, and of the initiator's peers. A replica that hears of a served fork with a lower or equal number, which is neither an
ancestor nor listed, stops voting for good, as the replicas of that fork do. It stores that fork as its `SuccessorID`, so restarts, notices and
the refusals of `recover` need no new rule. The operator stops one side, and forks the other with `--abandon-inherited-log`.

The record holds 8 ancestors and 16 other forks, and fills the metadata to 3,973 of 4,096 bytes. Every fork up to the number of a dropped one
counts as known, and so does every fork for a history that 0.5 has begun.

**Rejected.** Stopping only if the other fork can still have a majority would spare a cluster that meets one stale replica. But former
machines can complete that majority at the same indexes.

**Also fixed.** Founders that had stopped voting counted as about to be verified, so `ForceQuorum` answered that it was not needed.

**Tests.** `TestForksThatDidNotKnowEachOtherBothStop`, `TestForkAfterAConflictContinuesEitherHistory`,
`TestForkReplacesAKnownForkWithoutAConflict`, `TestForkRecordKnowsEveryForkThatItHasDropped`, and on real processes
`TestPromotionsThatDidNotKnowEachOtherWaitForTheOperator`.

**Cost.** With right clocks too, one returning replica of an unknown fork stops the cluster until the next `recover`, which pauses the sales.
The two cases have equal inputs ([7101](7101-record-lacks-the-id-of-a-fork.md)). The metadata and the `fork` message have fields that 0.5 ignores.

**Remains.** The order of the IDs, for which the argument of 7101 holds (`TestKnownBugForkDoesNotReplaceAnUnknownForkWithALaterWallClock`). So
clients prefer the earlier fork until its replicas hear the later one. They never do if they have removed all of its members, because a
refused dialer gets a notice and sends none. A notice in that direction was not tried: it would let a revoked key stop the cluster.
