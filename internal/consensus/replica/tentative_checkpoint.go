package replica

import (
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
)

// A primary whose disk cannot bring a backup up to date, and whose state includes uncommitted ops, offers that state as
// a tentative checkpoint (vsr/tentative_checkpoint.go). It never becomes the primary's own latest checkpoint.

// offerTentativeCheckpoint runs each tick.
func (r *Replica) offerTentativeCheckpoint() {
	checkpoints, execution := &r.checkpoints, &r.execution
	isDamaged := checkpoints.latest.Op < r.reader.damagedOp || len(checkpoints.damagedChunkIDs) > 0
	if !isDamaged || execution.isSuspended || execution.isStateCommitted() ||
		execution.applied.Op != execution.stallOp {
		execution.stallOp, execution.stallTick = execution.applied.Op, r.tick
	}
	if checkpoints.isWritingTentative {
		r.protocol.ReportTransferProgress()
	}
	if execution.isStalled() && execution.isIdle() && !checkpoints.isBusy && r.tick >= checkpoints.spaceRetryTick &&
		r.protocol.CanCommitWithOneBackup(&execution.submitted) {
		checkpoints.tryReserve()
		for _, id := range checkpoints.damagedChunkIDs {
			r.Store.MarkChunkDirty(id)
		}
		checkpoints.startJob(&checkpointJob{
			head: execution.submitted, snapshot: r.Store.BeginSnapshot(),
			rewrittenIDs: slices.Clone(checkpoints.damagedChunkIDs), isTentative: true,
		})
	}
}

// isStalled reports whether executed ops have waited RepairTicks for their commit while the disk is damaged.
func (e *executionPipeline) isStalled() bool {
	return e.tick-e.stallTick > e.limits.Protocol.RepairTicks
}

// getTentative returns the tentative checkpoint that is on offer, or nil.
func (c *checkpointManager) getTentative() *storage.Manifest {
	if c.uncommittedJob == nil {
		return nil
	}
	return c.uncommittedJob.tentative
}

// pinUsableCheckpoint is pinCheckpoint, or pins the tentative checkpoint if no other can advance the sender.
func (s *stateTransferSource) pinUsableCheckpoint(request *wire.PeerMessage) *storage.Manifest {
	files, manifest, tentative := s.checkpoints.files, s.pinCheckpoint(request), s.checkpoints.getTentative()
	isUsable := manifest != nil && manifest.Head.Op > request.Commit &&
		(len(s.checkpoints.damagedChunkIDs) == 0 || manifest != files.GetLatest())
	if isUsable || request.Status != wire.StatusNormal || !files.Pin(tentative) {
		return manifest
	}
	files.Unpin(manifest)
	return tentative
}
