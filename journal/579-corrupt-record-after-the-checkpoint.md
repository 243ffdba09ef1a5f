# 579: A corrupt record after the checkpoint stopped a majority (partly open)

Found by a model-run test of recovery. With one backup down, the other could neither repair the op nor fetch a checkpoint after
it.

**Cause.** Nothing wrote such a checkpoint without a commit.

**Fix.** The replica writes one by itself. That needs a committed state. A primary that has executed uncommitted ops instead
offers a tentative checkpoint, which ends with a synced op of its view. With a majority of two, a backup commits that op by
installing it in the same view. So every checkpoint on disk is still committed.

**Cost.** The peer discards its own log for that checkpoint. It ignores its peers while it syncs a tentative one. Peer messages
have one more flag. The simulator's oracle now counts such an installation as a vote.

**Test.** `TestMajorityPassesACorruptRecordAfterTheCheckpoint` fails without the fix.
So does `TestMajorityPassesACorruptRecordWithUncommittedOps`. `TestTentativeCheckpointSurvivesAFaultAtEachStep` fails without the
check of the view, and without its lock. The original case is an event log, which waits for the replica with the intact events
(entry 1140), with or without the tentative checkpoint. Entry 580 has a run on real processes.

## Why it stays open

With more than 3 replicas, one installation is no majority: `TestKnownBugCorruptRecordStopsAMajorityOfFiveReplicas`. Every running
backup must then lack the corrupt op. A fix is left to try, and was not attempted: backups would store the checkpoint beside their
log until its commit. No data is lost while the cluster waits.
