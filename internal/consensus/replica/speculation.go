package replica

import "github.com/palomar-seats/packlog/internal/protocol/wire"

// Each replica executes a prepare while it syncs it, and withholds the outcome until the commit. If a
// later view discards such a prepare, the replica rolls back: it loads its latest checkpoint and
// executes the committed log again, as after a restart. A member of that view's quorum has voted with every prepare
// that it has executed, so only a minority rolls back. See journal/2301-backups-execute-before-the-commit.md.

// canSpeculate reports whether uncommitted prepares may execute. A view that has committed nothing is
// too likely to fail, and Replica.TrustState needs a committed state to help a peer past a corrupt record or chunk.
func (e *executionPipeline) canSpeculate() bool {
	view, committed := e.protocol.GetView(), e.protocol.GetCommittedHeader()
	if !e.limits.SpeculativeExecution || committed.View != view || len(e.checkpoints.damagedChunkIDs) > 0 {
		return false
	}
	if e.protocol.IsPrimary() {
		return e.protocol.IsServing() && view != e.nonSpeculativeView
	}
	return hasSpeculationReports(committed) && e.checkpoints.targetOp == 0 && e.protocol.IsFollowingPrimary() &&
		e.protocol.CanRepairMajorityFromMemory()
}

// hasSpeculationReports reports whether every replica that executes header reads a wire.SpeculationReport.
func hasSpeculationReports(header *wire.PrepareHeader) bool {
	return header.RulesVersion.GetLogPart() >= wire.RulesVersion4
}

// GetSubmittedPosition returns the last prepare whose execution has started. It may be uncommitted.
func (r *Replica) GetSubmittedPosition() wire.Position { return r.execution.submitted.GetPosition() }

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
	case e.isInLog(&e.submitted):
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

// observeEviction takes each committed prepare that leaves memory.
func (e *executionPipeline) observeEviction(prepare *wire.Prepare) {
	if !e.isSuspended && prepare.Checksum == e.submitted.Checksum {
		e.confirmedOp = prepare.Op
	}
}

// isInLog returns false for a prepare that is no longer in memory.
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
