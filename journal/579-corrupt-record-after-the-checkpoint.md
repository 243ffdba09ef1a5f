# 579: A corrupt record after the checkpoint stopped a majority (partly open)

Found by a model-run test of recovery. With one backup down, the other could neither repair the op nor fetch a checkpoint after
it.

**Cause.** Nothing wrote such a checkpoint without a commit.

**Fix.** The replica writes one by itself. That needs a committed state, so the stall stays if the primary has executed
uncommitted ops: it has no undo data for them, and a transfer of uncommitted state is unsafe. `status` names the error, and
starting the third replica ends it.

**Cost.** The peer discards its own log for that checkpoint.

**Test.** `TestMajorityPassesACorruptRecordAfterTheCheckpoint` fails without the fix.
`TestKnownBugCorruptRecordStopsAMajorityWithUncommittedOps` shows the rest. On real, idle processes the majority serves.

## Why it stays open

The two running replicas hold the effect of the corrupt op only in the primary's memory, mixed with uncommitted ops, so no
committed state after it can be computed. A fix is left to try, and was not attempted: transfer that state as a tentative checkpoint
whose installation in the same view is the backup's acknowledgement. It changes the view change and recovery, which assume that
every checkpoint is committed. No data is lost while the cluster waits.
