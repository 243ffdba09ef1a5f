# 6080: An uncommitted op with new rules prevents a revert (open)

Found by a model-run test of the operator's procedures, with five replicas and a revert from 0.5 to 0.4.

**Effect.** All replicas were stopped while only two had the first op with the new rules. The other three were reverted and served with the old rules,
but those two exited with `this build is too old`. No request was lost. In the simulator, such a replica that returns with the later build
makes a reverted peer exit instead.

**Cause.** `checkRecoveredRules` and `checkPeerRules` check the last op of a log, whether it is committed or not.

**Fix.** Entry 7602 fixes the exit of the peers. The replica joins with an empty data directory.

**Tests.** `TestKnownBugUncommittedOpWithNewRulesPreventsARevert`.
