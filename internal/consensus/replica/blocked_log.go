package replica

import "github.com/palomar-seats/packlog/internal/protocol/wire"

// A log is blocked if it cannot grow before a checkpoint frees space, so it can take neither a mark nor a confirmation.
// Its replica then names an op in wire.CheckpointReport.AwaitedOp, at which its peers compute their state hashes too.
// If a peer has a confirmed checkpoint beyond that log, the replica fetches it instead.

// blockedLogTicks is the time without an executed op after which a log without space counts as blocked.
const blockedLogTicks = 10

// blockedLogState belongs to checkpointForBlockedLog.
type blockedLogState struct {
	// appliedOp has been the last executed op since appliedTick.
	appliedOp   uint64
	appliedTick int
	// viewTick is the last tick outside a view change.
	viewTick int
}

func (r *Replica) isLogBlocked() bool {
	commit := r.protocol.GetCommit()
	return r.isDiscardedForOwnCheckpoint() || hasConfirmedCheckpoints(r.protocol.GetCommittedHeader()) &&
		(r.writer.spaceError != nil || r.protocol.GetDurableOp() < commit && r.isLogAwaitingCheckpoint(commit)) &&
		r.Storage.Log.NeedsCheckpoint(r.checkpoints.latest.Op, commit)
}

// updateAwaitedOp sets checkpointManager.blockedOp and awaitedOp, or starts a state transfer.
func (r *Replica) updateAwaitedOp() {
	checkpoints, appliedOp := &r.checkpoints, r.execution.applied.Op
	if r.blockedLog.appliedOp != appliedOp {
		r.blockedLog.appliedOp, r.blockedLog.appliedTick = appliedOp, r.tick
	}
	var peerCheckpointOp uint64
	for index := range r.membership.Members.IterateSlots {
		if state, isLive := r.protocol.GetPeerState(index); isLive {
			peerCheckpointOp = max(peerCheckpointOp, state.Checkpoint.Op)
		}
	}
	isBlocked := r.isLogBlocked()
	hasStopped := appliedOp == r.protocol.GetCommit() && r.tick-r.blockedLog.appliedTick >= blockedLogTicks
	// Further repair and checkpoints would take the space of the transfer. An event log accepts that to skip no op.
	needsTransfer := peerCheckpointOp > r.protocol.GetCommit() &&
		(r.transfer.isNeededForSpace || r.isDiscardingLog() || r.hasDiscardedLog() ||
			isBlocked && (hasStopped || !r.Limits.Protocol.KeepsDataInLog))
	r.transfer.isNeededForSpace = needsTransfer && !r.hasUnarchivedData()
	r.protocol.SetRepairBlocked(r.transfer.isNeededForSpace)
	r.updateLogDiscard()
	switch job := checkpoints.uncommittedJob; {
	case !isBlocked || needsTransfer:
		checkpoints.blockedOp = 0
	case job != nil && job.head.Op >= max(peerCheckpointOp, checkpoints.blockedOp) && !job.isRewriteOnly:
		checkpoints.blockedOp = job.head.Op
	case hasStopped && !checkpoints.isOccupied():
		checkpoints.blockedOp = appliedOp // Ops in memory may have committed since, and no job has the earlier state.
	case checkpoints.blockedOp > checkpoints.latest.Op && checkpoints.blockedOp >= peerCheckpointOp:
	case hasStopped:
		checkpoints.blockedOp = appliedOp
	default:
		checkpoints.blockedOp = 0
	}
	checkpoints.awaitedOp = checkpoints.blockedOp
	if computed := checkpoints.computed; computed.Op == checkpoints.blockedOp &&
		r.comparison.hasMajorityAt(computed.Op, computed.StateHash) {
		checkpoints.awaitedOp = 0 // Only space is missing, so a further rollback of a peer cannot help.
	}
}

// hasUnarchivedData reports whether a state transfer would discard events that this replica must keep.
func (r *Replica) hasUnarchivedData() bool {
	_, lastOp := r.reader.getCommittedRange()
	return r.Limits.Protocol.KeepsDataInLog && r.Storage.Log.GetStatus().ArchivedOp < lastOp
}

// findAwaitedOp returns the lowest op after the latest checkpoint that a blocked log awaits, and its replica.
func (r *Replica) findAwaitedOp() (op uint64, replicaIndex int) {
	op, replicaIndex = r.checkpoints.blockedOp, r.index
	for index := range r.membership.Voters.IterateSlots {
		state, isLive := r.protocol.GetPeerState(index)
		if peerOp := state.CheckpointReport.AwaitedOp; isLive && peerOp > r.checkpoints.latest.Op &&
			(op == 0 || peerOp < op) {
			op, replicaIndex = peerOp, index
		}
	}
	return op, replicaIndex
}

// checkpointForBlockedLog brings the state to the result of findAwaitedOp, and starts a checkpoint there. A rollback
// interrupts the execution, so it happens only while no majority answers.
func (r *Replica) checkpointForBlockedLog() {
	r.updateAwaitedOp()
	if r.protocol.GetStatus() != wire.StatusViewChange {
		r.blockedLog.viewTick = r.tick
	}
	checkpoints, execution := &r.checkpoints, &r.execution
	op, replicaIndex := r.findAwaitedOp()
	checkpoints.targetOp = op
	job := checkpoints.uncommittedJob
	if op == 0 || job != nil && job.head.Op == op || checkpoints.isOccupied() || execution.isSuspended ||
		r.tick < checkpoints.spaceRetryTick {
		return
	}
	isStalled := r.publisher.isStalled() || r.tick-r.blockedLog.viewTick >= r.Limits.TransferTicks
	switch {
	case r.protocol.GetCommit() < op:
		r.protocol.AdoptPeerCommit(replicaIndex)
	case execution.submitted.Op < op:
	case execution.applied.Op == op && execution.isStateCommitted():
		execution.checkpointAppliedState()
	case isStalled && !r.hasDamagedBase():
		r.logger.Warn("rolling back to the latest checkpoint, because a full disk needs an earlier state hash",
			"op", op, "replica", r.membership.GetID(replicaIndex), "checkpoint_op", checkpoints.latest.Op)
		execution.suspendExecution()
	}
}
