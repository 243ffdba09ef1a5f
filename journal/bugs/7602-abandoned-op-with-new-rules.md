# 7602: An abandoned op with new rules stopped the reverted peers (partly open)

**Found by** a model-run test of the operator's procedures (6080).

**Symptom.** A replica alone had the first op with new rules, and the others were reverted and continued. When it returned with the later build, they
exited with `this build is too old`.

**Cause.** `checkPeerRules` checked the last op of a peer's log, also if that op could no longer commit.

**Fix.** It ignores a last op from a view before that of the replica's own last committed op. The committed log then has every op of that view that ever
commits, and `bufferPrepare` takes no other from that peer. The peer discards the op as usual, and can then be reverted with its data.
The fix is in the build to which one reverts, so it does not help a revert to 0.5.

**Test.** `TestAbandonedOpWithNewRulesStopsNoRevertedPeer` failed before. `TestOldBuildRefusesLaterRules` is unchanged.

**Cost.** One comparison per peer message.

## What stays open

The earlier build still refuses to open that replica's log (`TestKnownBugUncommittedOpWithNewRulesPreventsARevert`).

**Attempt.** `checkRecoveredRules` checked only the last op that the log shows as committed. In the simulator the reverted replica then joined a serving
majority and discarded the op. But when all three replicas were reverted together, its first message made an intact peer exit with
`this build is too old`, where that peer and the third now form a majority. So the attempt was dropped.

**Left to try.** Such a replica could send only to peers that have committed in a later view. It also needs a refusal in the executor, because a log does not
show that its last op is committed, and a timeout, so that a cluster that is reverted too late still exits with that message.
