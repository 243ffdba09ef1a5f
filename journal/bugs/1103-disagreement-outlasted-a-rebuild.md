# A primary answered nothing after every replica was rebuilt

Found by a run of `TestRebuildingEachReplicaEndsDisagreement` on a busy machine.

Cause: The primary had seen three hashes at one checkpoint. Its rebuilt peers skipped that checkpoint in their replay, so
their old hashes stayed, and a primary without a majority logged no new checkpoint.

Fix: It logs a checkpoint without any request while such a peer has executed the log and lacks the latest checkpoint. The interval
doubles from 200 ms without a bound, so full disks cause 19 attempts in a day. Undecided checkpoints never displace the disagreement.

Failed attempt: 7 tries at 200 ms. With 320 MiB of state, the rebuilt peers were still writing an earlier checkpoint during all of them.

Cost: After a long wait for disk space, the next attempt can take as long again. A restart of the primary ends that wait.

Tests: `TestRebuiltPeerOutdatesADisagreement`, `TestComparisonIsRepeatedAfterASlowCheckpointOfRebuiltPeers`,
`TestComparisonIsRepeatedIfRebuiltPeersSkipDifferentCheckpoints`, `TestIntervalOfTheRepeatedComparisonDoubles`. On separate processes
with 320 MiB, the cluster answered 4 s after the rebuild in 2 of 2 runs, and before the fix not within 30 s.

## `status` named no arrays

One run of the first test failed in that way, at a load average near 480. It left no trace, so the cause is from reading.

Cause: A replica asked its peers only for its own latest checkpoint, which they may have skipped. It also noted its checkpoints by a
poll every 500 ms, and could miss one.

Fix: It keeps the last 4 manifests as they are committed, and asks for each. So does a replica that exits as outvoted.

Test: `TestDivergenceIsDescribedIfThePeerSkippedTheLatestCheckpoint`.
