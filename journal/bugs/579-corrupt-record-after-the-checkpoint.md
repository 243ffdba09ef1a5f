# 579: A corrupt record after the checkpoint stopped a majority (partly open)

Found by a model-run test of recovery. With one backup down, the other could neither repair the op nor fetch a checkpoint after
it.

**Cause.** Nothing wrote such a checkpoint without a commit.

**Fix.** The replica writes one by itself. That needs a committed state, so the stall stays if the primary has executed
uncommitted ops: it has no undo data for them, and a transfer of uncommitted state is unsafe. `status` names the error, and
starting the third replica ends it.

**Cost.** The peer discards its own log for that checkpoint.

**Test.** `TestMajorityPassesACorruptRecordAfterTheCheckpoint` fails without the fix.
`TestKnownBugCorruptRecordStopsAMajorityWithUncommittedOps` shows the rest. The original case is an event log, and still stalls
unless the primary has archived that op (entry 1181), even if idle: `TestKnownBugCorruptRecordStopsAMajorityOfAnEventLog`.

## Why it stays open

The two running replicas hold the effect of the corrupt op only in the primary's memory, mixed with uncommitted ops, so no
committed state after it can be computed. An attempt transferred that state anyway. It lost acknowledged events, and was undone
(entry 1250). A fix is left to try: the backup would log the uncommitted ops, and keep that state apart until they commit.

An event log waits because only the stopped replica has the corrupt op's events, and a checkpoint would skip them (entry 1140).
Serving meanwhile needs a log whose gap can be filled later; that was not attempted. No data is lost while the cluster waits.
