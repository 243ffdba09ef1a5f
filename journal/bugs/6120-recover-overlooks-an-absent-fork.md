# N-fence-1 to 3: `recover` overlooked a fork whose replicas were down

**Found by** a model-run test of the fixes in journals 6100 to 6108.

**Symptoms.**
1. `--trust-disk` replaced a promotion that the cluster file or the replicas' `SuccessorID` showed, and 5 sold seats were sold again.
2. A repeated `--promote-region` forked the *old* history while the only replica of the first run's was down. 10 of 10 sales were lost.
3. After a promotion that exited with 3, promoting the earlier region exited with 0 without a fork. 10 of 10 later sales were lost.

**Cause.** Four branches each decided from their own subset of the evidence whether the selected history was replaced. And the
operator's record named a fork only after the command had seen it serve.

**Fix.** `describeAbsentFork` decides that for every branch. Its evidence is a successor that any node or the record names, now including
`SuccessorID`; a pending fork of the record; and other voters in the cluster file. The command writes a pending fork before it calls the
initiator, and withdraws it only if the call is refused. The last two kinds are void if the running logs show that no majority of those
voters can have a successor, and a pending fork also if its initiator lacks it. So an ordinary repetition needs no flag.

With such evidence `--trust-disk` needs `--abandon-inherited-log`, and afterwards corrects the roles in the file. A promotion needs the flag if the
absent fork may be its own region's, and otherwise forks. All of these forks pause the sales.

Recording the fork's ID from the response was dropped: a killed command gets none, and a fork that its initiator never synced would count as served.

**Tests.** `TestRecoveryGivesUpAnAbsentForkOnlyWithTheFlag`, `TestPromotionReplacesTheForkOfAnUnfinishedPromotion`,
`TestForcedQuorumOfNotifiedReplicasNeedsTheFlag`.

**Cost.** `--trust-disk` also refuses if the file's roles are merely outdated and most of its voters are down, as after an interrupted
switch of regions. The record and the replica's status each have a new field.
