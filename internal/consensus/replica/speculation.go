package replica

import "github.com/palomar-seats/packlog/internal/protocol/wire"

// A primary executes a prepare while it replicates it, and withholds the outcome until the commit. If a
// later view discards such a prepare, the replica rolls back: it loads its latest checkpoint and
// executes the committed log again, as after a restart. See journal/120-speculative-execution.md.

// canSpeculate reports whether uncommitted prepares may execute. A view that has committed nothing is
// too likely to fail, and Replica.TrustState needs a committed state.
func (e *executionPipeline) canSpeculate() bool {
	view := e.protocol.GetView()
	return e.limits.SpeculativeExecution && e.protocol.IsServing() && view != e.nonSpeculativeView &&
		e.protocol.GetCommittedHeader().View == view && len(e.checkpoints.damagedChunkIDs) == 0
}

// stopSpeculation makes prepares wait for their commit until the view changes.
func (e *executionPipeline) stopSpeculation() { e.nonSpeculativeView = e.protocol.GetView() }

// findNextSpeculative returns the uncommitted prepare after submitted, or nil if that must commit first: a checkpoint
// holds only committed state, and no client waits for a prepare without packs. IsViewCurrent is false after a pause,
// during which this primary may have been replaced.
func (e *executionPipeline) findNextSpeculative() *wire.Prepare {
	prepare := e.protocol.GetPrepare(e.submitted.Op + 1)
	if e.checkpoints.isCheckpointOp(prepare) || !prepare.HasPacks() || !e.protocol.IsViewCurrent() {
		return nil
	}
	return prepare
}

// confirmSpeculation advances confirmedOp to the commit, or starts a rollback.
func (e *executionPipeline) confirmSpeculation() {
	switch {
	case e.isSuspended || e.confirmedOp == e.submitted.Op:
	// A primary never truncates its log, so submitted is still in it during speculationView.
	case e.protocol.GetView() == e.speculationView || e.isInLog(&e.submitted):
		e.confirmedOp = min(e.protocol.GetCommit(), e.submitted.Op)
	default:
		e.logger.Warn("rolling back to the latest checkpoint, because a view change discarded executed prepares",
			"executed_op", e.submitted.Op, "checkpoint_op", e.checkpoints.latest.Op)
		e.rollbackCount++
		e.suspendExecution()
		if e.protocol.IsPrimary() {
			e.protocol.StepDown() // Clients would wait for the whole replay.
		}
	}
}

// isInLog returns false for a prepare that is no longer in memory, which costs a needless rollback.
func (e *executionPipeline) isInLog(header *wire.PrepareHeader) bool {
	prepare := e.protocol.GetPrepare(header.Op)
	return prepare != nil && prepare.Checksum == header.Checksum
}

// getExecutedOffset returns the offset from which execution continues. The peers compare it to choose a
// primary that can answer soon.
func (e *executionPipeline) getExecutedOffset() uint64 {
	if e.isSuspended {
		return min(e.applied.Offset, e.checkpoints.latest.Offset)
	}
	return e.applied.Offset
}
