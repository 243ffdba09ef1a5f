# A diverged replica did not exit if both logs had used one view

Found by a run of `TestReplicaWithAConflictingCommittedLogStops` on a busy machine, where an extra view change gave the
lost log the number of the new one's view. The replica stayed in recovery, and its peers ignored it.

Cause: It had started from a checkpoint after its peers' commit, so it could not compare that op. Only they saw the conflict.

Fix: A primary that excludes a peer with a commit of the current view steps down. The next view shows the peer the conflict.

Cost: One view change.

Test that fails without the fix: `TestDivergedReplicaHaltsWithACheckpointAfterTheCommitOfItsPeers`.
