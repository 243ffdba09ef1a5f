# 6081: `bench --config` waits for a stopped replica

Found by a model-run test of the operator's procedures.

**Effect.** With one replica down, the run prints nothing for 90 s after its load, and then fails check 5 with "wait for a common checkpoint",
although the running replicas agree.

**Cause.** For a running cluster, `getReplicaIndexes` returns every replica of the cluster file. `CompareStateHashes` retries a refused connection until its timeout.

**Fix.** See entry 7604.

**Tests.** `TestKnownBugStoppedReplicaFailsTheComparisonOfARunningCluster` makes that comparison with a timeout of 5 s, without a load.
