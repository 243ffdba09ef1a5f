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
