# 7101: The record had no ID of a requested fork (rest of K13 and of 6071)

**Found by** a model-run test of the fixes of `recover`, and by reading.

**Symptoms.**
1. After an interrupted `--trust-disk` with a fast wall clock, the next fork got a lower number, and the earlier one replaced it.
2. After two interrupted runs with the same voters, the fork of one passed for that of the other, which a third run gave up without the flag.
3. If the voters changed after an interrupted run, its fork no longer counted as the running history, and `--trust-disk` demanded the flag.

**Cause.** The initiator drew the ID. So the record described a fork by its parent and its voters, and each later run inferred the rest.

**Fix.** The command draws the ID above every known and every requested one, records it, and then asks for that fork. The initiator refuses an
ID that does not replace the latest history that it knows, which its status reports. A pending fork is settled only by a history that has its
ID, continues it, or has a later ID and has served. `entered_history_id` is gone.

**Can a retry create two IDs?** One initiator accepts one call, which names the parent, and the next attempt fails at its `prepare-fork`. Two
initiators can each accept one, if the first is down or its call is delayed. They could get the same fork number; now the IDs are ordered and
both recorded. No ID is sent twice, because two logs would then begin one history.

**Tests.** `TestForkOutranksEveryRequestedFork`, `TestUnservedForkDoesNotHideAForkThatNoCommandHasSeen`,
`TestPendingForkIsRecognizedAfterAChangeOfTheMembers`, `TestForkHasTheRequestedIDOnlyIfThatIsTheLatest`.

**Cost.** The fork number is now from the wall clock of the operator's machine. The replica's status has two more fields.

## Why no fix exists

An [independent check](../checks/7017-check-of-the-arguments.md) has refuted the second paragraph, and [8100](8100-forks-that-did-not-know-each-other.md) has its fix.

`TestKnownBugForkDoesNotReplaceAnUnknownForkWithALaterWallClock` remains, for a run without the record. Let A and B be forks of one parent,
such that no node, disk or file that the run of one reads was written after the other began. Take two executions. In the first, A precedes B. In
the second, B precedes A, and the wall clocks are wrong so that each run reads the same times as in the first. Each run has the same inputs in
both, so every ID, disk and later message is the same, and any rule selects the same survivor. It is the earlier fork in one of them.

Selecting none saves no request: both histories have acknowledged some, and only one can continue. The replaced one keeps its logs for
`tail --lost` and for a forced quorum. Refusing B is no option either, since its inputs are also those of a cluster without A.

## A refusal that came too late

The end of the 5 s of retries canceled the last request, so a refused fork stayed pending, and the next run demanded the flag.
`TestRepeatedForcedQuorumKeepsTheLogOfTheOperatorsRecord` showed that in 1 of 3 runs. The request now has a timeout of its own
(`TestForkThatIsRefusedAfterTheLastRetryIsWithdrawn`).
