# 9550: The sink waited for a lost region before a snapshot

**Found by** a model-run test of the fixes for forks, on real processes.

**Symptom.** While a standby or the old region was down, the sink failed with "keep the offset" in the comparison with a recycled [sibling fork](9101-sink-in-a-sibling-fork.md), at the snapshot of a recycled restore,
and as a new sink of a cluster without op 1. The first two were regressions.

**Cause.** `ErrOffsetNotRetained` needs the answer of every replica of the cluster file, and a lost region stays in that file.

**Fix.** A subscription marks its timeout if every voter, and every other replica that can serve, has refused the position. The sink takes that as final in those three cases, and while `--accept-history` names the
cluster's history. It warns with the addresses of the absent replicas, and `gaps` has the skipped ops. Other consumers behave as before.

**Still open.** A sink that continues its rows waits for every replica, since a gap cannot be filled later: `TestKnownBugSinkBehindTheRetentionWaitsForALostRegion`. Every case waits for an absent voter.

**Tests.** `TestSinkLeavesARecycledSiblingForkWhileItsRegionIsDown`, `TestSinkSkipsARecycledRestoreWithoutAStandbyButNotWithoutAVoter`, `TestNewSinkOfARestoredClusterStartsWhileAStandbyIsDown`.

**Cost.** Each such step takes `--timeout`, up to four in one run. In these cases the sink skips, or lists as lost, changes that only an absent standby or learner still has.
