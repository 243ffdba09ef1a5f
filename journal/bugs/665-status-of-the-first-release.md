# 665: `status` reported an outage of a serving 2d8a5a7 cluster

Found by a model-run review of the known issues. It exited with 3 while the cluster sold seats.

**Cause.** That release reports no test write, which counted as a failed one.

**Fix.** For a node of that release, contact with a primary counts as progress.

**Cost.** None.

**Test.** `TestServingClusterWithoutProbesIsAvailable`. A rerun on real processes exited with 0.
