package replica

import (
	"fmt"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// releaseLog tells the log up to which op it may recycle its segments.
func (r *Replica) releaseLog() {
	op := r.checkpoints.latest.Op
	if r.isDiscardingLog() || r.logDiscard.isActiveForOwn {
		op = max(op, r.logDiscard.lastOp)
	}
	r.Storage.Log.SetReclaimableOp(min(op, r.protocol.GetDurableOp(), r.transferSource.findMinLeasedOp()))
}

// updateCheckpointNeed asks for a checkpoint if the log cannot otherwise fit its retention, if a peer needs one to
// pass damaged data, or if reads wait for a majority's state hash. The regular checkpoints may be too far apart for
// this replica's disk, and an idle cluster has none. One op follows each checkpoint to confirm it, and is no reason
// for the next.
func (r *Replica) updateCheckpointNeed() {
	checkpoints, execution := &r.checkpoints, &r.execution
	checkpointOp, applied := checkpoints.latest.Op, &execution.applied
	isIdle := checkpoints.confirmed.Op == checkpointOp && checkpointOp > 0 && applied.Op == checkpointOp+1
	needsSpace := !isIdle && r.Storage.Log.NeedsCheckpoint(checkpointOp, applied.Op)
	if !needsSpace {
		checkpoints.retentionTick = r.tick
	}
	passesDamage := r.hasDamagedBase() && max(r.reader.damagedOp, checkpointOp+1) <= applied.Op
	decidesMismatch := r.comparison.canAnswer() && r.comparison.isContradicted() && hasConfirmedCheckpoints(applied)
	checkpoints.updateNeed(!execution.isSuspended &&
		(needsSpace || passesDamage || decidesMismatch || r.hasLegacyCheckpoint()))
	if checkpoints.isNeeded && !hasConfirmedCheckpoints(applied) && !checkpoints.isBusy &&
		execution.isStateCommitted() {
		execution.checkpointAppliedState()
	}
}

// hasDamagedBase reports whether a read for a peer has failed in the latest checkpoint or in the log after it, or that
// log was discarded.
func (r *Replica) hasDamagedBase() bool {
	return len(r.checkpoints.damagedChunkIDs) > 0 || r.reader.damagedOp > r.checkpoints.latest.Op || r.hasDiscardedLog()
}

// isLogOutOfSpace reports whether the log may be unable to take the confirmation of a checkpoint at op.
func (r *Replica) isLogOutOfSpace(op uint64) bool {
	return r.writer.spaceError != nil || r.isLogAwaitingCheckpoint(op)
}

// isLogAwaitingCheckpoint reports whether the disk is mostly filled by segments that a checkpoint at op would free,
// or was before their discard.
func (r *Replica) isLogAwaitingCheckpoint(op uint64) bool {
	log := r.Storage.Log
	return r.isDiscardedForOwnCheckpoint() ||
		log.GetSpace().IsNearDiskLimit && log.NeedsCheckpoint(r.checkpoints.latest.Op, op)
}

// continueCheckpoint commits a confirmed checkpoint once the log is durable up to its op. A restart that finds a
// checkpoint ahead of the log discards the log. That is accepted only if the log cannot advance without this
// checkpoint, and so has little before the previous one.
func (r *Replica) continueCheckpoint() {
	job := r.checkpoints.uncommittedJob
	if job == nil || !r.tryConfirmCheckpoint(job) {
		return
	}
	switch {
	case r.protocol.GetDurableOp() >= job.head.Op, r.isLogAwaitingCheckpoint(job.head.Op), r.hasDiscardedLog():
		r.checkpoints.finishCheckpoint(nil)
	case r.writer.spaceError == nil:
	case r.Storage.Log.CanCheckpointFreeSpace(r.checkpoints.latest.Op, job.head.Op):
		r.checkpoints.finishCheckpoint(nil)
	default:
		r.checkpoints.finishCheckpoint(fmt.Errorf("%w: %w", errCheckpointCanceled, r.writer.spaceError))
	}
}

// tryConfirmCheckpoint reports whether job may be committed. A log without space cannot take the confirmation, so the
// reports of a majority, from which the primary will log it, then suffice.
func (r *Replica) tryConfirmCheckpoint(job *checkpointJob) (isConfirmed bool) {
	op, hash := job.head.Op, job.manifest.StateHash
	switch {
	case job.isRewriteOnly:
		return true
	case !hasConfirmedCheckpoints(&job.head) && r.canCommitLegacyCheckpoint(op, hash):
		job.confirmedHash = hash
		return true
	case r.comparison.hasMajorityAt(op, hash) && r.isLogOutOfSpace(op):
		job.confirmedHash = hash
	}
	if job.isConfirmed() && r.publisher.getPublishedOp() < op {
		// The state has the digest, and the commit flushes only the changes that are not withheld.
		r.publisher.acceptUpTo(newOpDigest(&job.head, job.resultsDigest))
		r.publisher.publishAgreed()
	}
	return job.isConfirmed()
}

// isLogFull reports whether every majority of the live replicas includes one whose log is full.
func (r *Replica) isLogFull() bool {
	var liveMask, fullMask wire.MemberSet = 1 << r.index, 0
	if r.Storage.Log.GetSpace().IsFull {
		fullMask = liveMask
	}
	for index := range r.membership.Voters.IterateSlots {
		if state, isLive := r.protocol.GetPeerState(index); isLive && state.Status != wire.StatusRecovering {
			liveMask |= 1 << index
			if state.HasFlag(wire.StateLogFull) {
				fullMask |= 1 << index
			}
		}
	}
	return r.membership.CountVoters(fullMask) > 0 && !r.membership.HasMajority(liveMask&^fullMask)
}

// findOldestReplayableOp returns the first op of the log that follows a stored state.
func (r *Replica) findOldestReplayableOp() uint64 {
	oldestOp := r.Storage.Log.GetOldestOp()
	if base := r.Storage.Checkpoints.FindOldest(oldestOp - 1); base != nil && oldestOp > 1 {
		return base.Head.Op + 1
	}
	return oldestOp
}
