package replica

import (
	"fmt"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// releaseLog tells the log up to which op it may recycle its segments.
func (r *Replica) releaseLog() { r.Storage.Log.SetReclaimableOp(r.transferSource.getReclaimableOp()) }

// checkpointForSpace starts a checkpoint if the log cannot otherwise fit its retention, or if a peer needs one to
// pass a damaged op. The primary's checkpoints may be too far apart for this replica's disk, and an idle cluster has
// none.
func (r *Replica) checkpointForSpace() {
	checkpoints, execution := &r.checkpoints, &r.execution
	checkpointOp, appliedOp := checkpoints.latest.Op, execution.applied.Op
	passesDamagedOp := checkpointOp < r.reader.damagedOp && r.reader.damagedOp <= appliedOp
	checkpoints.updateSpaceNeed(!execution.isSuspended && (passesDamagedOp || r.isLogAwaitingCheckpoint(appliedOp) ||
		r.Storage.Log.NeedsCheckpoint(checkpointOp, appliedOp)))
	if checkpoints.isSpaceNeeded && execution.isStateCommitted() {
		checkpoints.tryReserve() // isSpaceNeeded excludes isBusy.
		checkpoints.writeCheckpoint(execution.applied, r.Store.BeginSnapshot())
	}
}

// isLogAwaitingCheckpoint reports whether the disk is mostly filled by segments that a checkpoint at op would free.
func (r *Replica) isLogAwaitingCheckpoint(op uint64) bool {
	log := r.Storage.Log
	return log.GetSpace().IsNearDiskLimit && log.NeedsCheckpoint(r.checkpoints.latest.Op, op)
}

// continueCheckpoint commits a written checkpoint once the log is durable up to its op. A restart that finds a
// checkpoint ahead of the log discards the log. That is accepted only if the log cannot advance without this
// checkpoint, and so has little before the previous one.
func (r *Replica) continueCheckpoint() {
	job := r.checkpoints.uncommittedJob
	if job == nil {
		return
	}
	job.writer.HasUnagreedResults = !r.publisher.isAgreed(job.head.Op) &&
		(!job.isRewriteOnly || r.Storage.Checkpoints.GetLatest().HasUnagreedResults())
	switch {
	case r.mustAwaitAgreement(job):
		if r.checkpoints.isAwaited.Load() {
			r.checkpoints.finishCheckpoint(fmt.Errorf("%w: no majority has its results", errCheckpointCanceled))
		}
	case r.protocol.GetDurableOp() >= job.head.Op, r.isLogAwaitingCheckpoint(job.head.Op):
		r.checkpoints.finishCheckpoint(nil)
	case r.writer.spaceError == nil:
	case r.Storage.Log.CanCheckpointFreeSpace(r.checkpoints.latest.Op, job.head.Op):
		r.checkpoints.finishCheckpoint(nil)
	default:
		r.checkpoints.finishCheckpoint(fmt.Errorf("%w: %w", errCheckpointCanceled, r.writer.spaceError))
	}
}

// mustAwaitAgreement keeps the previous checkpoint and its log for a lagging peer, which could not check a copy of job.
// The comparison of differing results and a full disk need the commit.
// See journal/1262-copy-of-a-diverged-state-as-primary.md.
func (r *Replica) mustAwaitAgreement(job *checkpointJob) bool {
	return job.writer.HasUnagreedResults && !job.isRewriteOnly && r.publisher.agreement.mismatchMask == 0 &&
		r.comparison.canAnswer() && r.writer.spaceError == nil && !r.isLogAwaitingCheckpoint(job.head.Op)
}

// isLogFull reports whether every majority of the live replicas includes one whose log is full.
func (r *Replica) isLogFull() bool {
	liveCount, fullCount := 1, 0
	if r.Storage.Log.GetSpace().IsFull {
		fullCount++
	}
	for index := range r.ReplicaCount {
		if state, isLive := r.protocol.GetPeerState(index); isLive && state.Status != wire.StatusRecovering {
			liveCount++
			if state.HasFlag(wire.StateLogFull) {
				fullCount++
			}
		}
	}
	return fullCount > 0 && liveCount-fullCount <= r.ReplicaCount/2
}

// findOldestReplayableOp returns the first op of the log that follows a stored state.
func (r *Replica) findOldestReplayableOp() uint64 {
	oldestOp := r.Storage.Log.GetOldestOp()
	if base := r.Storage.Checkpoints.FindOldest(oldestOp - 1); base != nil && oldestOp > 1 {
		return base.Head.Op + 1
	}
	return oldestOp
}
