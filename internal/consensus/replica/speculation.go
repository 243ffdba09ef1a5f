package replica

import "github.com/palomar-seats/packlog/internal/protocol/wire"

// A primary executes a prepare while it replicates it, and withholds the outcome until the commit. If a
// later view discards such a prepare, the replica rolls back: it loads its latest checkpoint and
// executes the committed log again, as after a restart. See journal/120-speculative-execution.md.

// canSpeculate reports whether uncommitted prepares may execute. A view that has committed nothing is
// too likely to fail, and the repair of a checkpoint needs a committed state.
func (r *Replica) canSpeculate() bool {
	return r.Limits.SpeculativeExecution && r.protocol.IsServing() && !r.isTransferringPrimary() &&
		r.protocol.GetCommittedHeader().View == r.protocol.GetView() && len(r.checkpoints.damagedChunkIDs) == 0
}

// findNextSpeculative returns the uncommitted prepare after execution.submitted, or nil if that must
// commit first: a checkpoint holds only committed state, and no client waits for an empty prepare. A primary
// that has been paused may have been replaced, so it waits until it has heard otherwise.
func (r *Replica) findNextSpeculative() *wire.Prepare {
	prepare := r.protocol.GetPrepare(r.execution.submitted.Op + 1)
	if r.isCheckpointOp(prepare) || len(prepare.Bytes) == wire.PrepareHeaderSize || !r.protocol.IsViewCurrent() {
		return nil
	}
	return prepare
}

// confirmSpeculation advances execution.confirmedOp to the commit, or starts a rollback.
func (r *Replica) confirmSpeculation() {
	execution := &r.execution
	switch {
	case execution.isSuspended || execution.confirmedOp == execution.submitted.Op:
	// A primary's log only grows within its view.
	case r.protocol.GetView() == execution.speculationView || r.isInLog(&execution.submitted):
		execution.confirmedOp = min(r.protocol.GetCommit(), execution.submitted.Op)
	default:
		r.Logger.Warn("rolling back to the latest checkpoint, because a view change discarded executed prepares",
			"executed_op", execution.submitted.Op, "checkpoint_op", r.checkpoints.latest.Op)
		r.status.RollbackCount++
		r.suspendExecution()
		if r.protocol.IsPrimary() {
			r.protocol.StepDown() // Clients would wait for the whole replay.
		}
	}
}

// isInLog returns false for a prepare that is no longer in memory, which costs a needless rollback.
func (r *Replica) isInLog(header *wire.PrepareHeader) bool {
	prepare := r.protocol.GetPrepare(header.Op)
	return prepare != nil && prepare.Checksum == header.Checksum
}

// getExecutedOffset returns the offset from which execution continues. The peers compare it to choose a
// primary that can answer soon.
func (r *Replica) getExecutedOffset() uint64 {
	if r.execution.isSuspended {
		return min(r.execution.applied.Offset, r.checkpoints.latest.Offset)
	}
	return r.execution.applied.Offset
}
