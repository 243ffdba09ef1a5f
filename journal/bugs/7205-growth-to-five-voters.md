# 7205: Two bad disks of five beside a voter that missed the growth (K41)

**Found by** `TestEpochModel` ([3120](../3120-membership-epochs.md)), after which the guarantees made an exception for it.

**Effect.** In the model, a voter misses the growth from four to five. With a superseded process of which it does not know, it verifies an erased third
replica, and the three continue the epoch of four. No script has shown that loss in the protocol, whose recovery also needs the primary of the highest view.

**The known-bug test was wrong.** It returned two machines to disks that were copied before either had moved, and gave each a watermark. That is a restore of memory (K37),
and it loses the op in a cluster of five that never grew. With the disks that the machines really keep, it passed before this fix.

**Fix.** Every one of the four voters knows of each superseded process before the growth commits.

1. The primary refuses the growth until each voter has recorded each generation that it knows itself.
2. Among four voters, a recovery that sees an undecided change needs all of them.

With three faults the model has a violation with either rule alone, and none in 1.6 million states with both. Its assumption no longer asks who has heard of the growth.
Letting `member promote` wait for every voter was rejected, because it would only move the exception.

**Tests.** `TestEpochModelNeedsBothRulesOfTheGrowthToFive`, `TestGrowthToFiveWaitsUntilEveryVoterHasRecordedEachRecovery` and
`TestRecoveryDuringTheGrowthToFiveNeedsEveryVoter`. `TestTwoFormerMachinesOfFiveLoseNoOpIfAVoterMissedTheGrowth` is the corrected script. The simulator still
injects the second bad disk only once the earlier voters have heard of the growth.

**Cost.** If one of four voters is down and another reboots while a change is undecided, the cluster waits for the first.
