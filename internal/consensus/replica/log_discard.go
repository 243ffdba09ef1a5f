package replica

// Only a confirmed checkpoint frees a log, and the peers confirm none at an op that they have passed. So a repaired log
// can occupy the space of the very transfer that would replace it. Its executed part is then discarded first. A
// majority without this replica has committed a later op, and so holds all of it. A restart before the end of the
// transfer finds a damaged disk, and recovers. See journal/5020-log-that-blocks-its-state-transfer.md.
//
// The same holds for the replica's own checkpoint, if a majority has its state hash and the log has yet to sync its op.

// spaceShortage describes a state transfer or a checkpoint that has found the disk full.
type spaceShortage struct {
	checkpointOp uint64
	missingBytes int64
}

// logDiscardState belongs to updateLogDiscard.
type logDiscardState struct {
	// isActive serves a state transfer, and isActiveForOwn a checkpoint of this replica.
	isActive, isActiveForOwn bool
	// lastOp is the last op that the log has been allowed to recycle without a checkpoint, or 0.
	lastOp uint64
	// ownCheckpointOp is the last checkpoint of this replica for which it has been allowed that, or 0.
	ownCheckpointOp uint64
}

// isDiscardingLog reports whether the log is freeing its space for the next attempt of a state transfer.
func (r *Replica) isDiscardingLog() bool {
	return r.logDiscard.isActive && r.transfer.shortage.checkpointOp > r.protocol.GetHead().Op
}

// isDiscardedForOwnCheckpoint reports whether the log is still blocked, although it has freed its space.
func (r *Replica) isDiscardedForOwnCheckpoint() bool {
	return r.logDiscard.ownCheckpointOp > r.checkpoints.latest.Op
}

// shouldDiscardForOwnCheckpoint reports whether the checkpoint that a blocked log awaits lacks only the space of that
// log. Its op has committed without this replica.
func (r *Replica) shouldDiscardForOwnCheckpoint() bool {
	checkpoints, log := &r.checkpoints, r.Storage.Log
	op := checkpoints.shortage.checkpointOp
	if op <= r.protocol.GetDurableOp() || op != checkpoints.blockedOp || op != checkpoints.computed.Op ||
		!r.comparison.hasMajorityAt(op, checkpoints.computed.StateHash) || r.hasUnarchivedData() {
		return false
	}
	return r.isDiscardedForOwnCheckpoint() ||
		log.GetSpace().IsNearDiskLimit && checkpoints.shortage.missingBytes < log.GetBytesFrom(0)
}

// hasDiscardedLog reports whether a restart could not replay the log. Further repair would let this replica acknowledge
// ops that a restart loses, so the log stops, and the transfer is repeated from any live peer with a later checkpoint.
func (r *Replica) hasDiscardedLog() bool { return r.logDiscard.lastOp > r.checkpoints.latest.Op }

// updateLogDiscard runs at each tick, after stateTransfer.isNeededForSpace is set. It keeps a log whose space would not
// suffice for the transfer.
func (r *Replica) updateLogDiscard() {
	discard, shortage, log := &r.logDiscard, r.transfer.shortage, r.Storage.Log
	wasActive := discard.isActive
	discard.isActive = r.transfer.isNeededForSpace && shortage.checkpointOp > r.protocol.GetHead().Op &&
		(wasActive || log.GetSpace().IsNearDiskLimit && shortage.missingBytes < log.GetBytesFrom(0))
	if discard.isActive && !wasActive {
		r.logger.Warn("discarding the log, because the peer's checkpoint that replaces it needs its space",
			"op", shortage.checkpointOp, "missing_bytes", shortage.missingBytes)
	}
	wasActiveForOwn := discard.isActiveForOwn
	discard.isActiveForOwn = !r.transfer.isNeededForSpace && r.shouldDiscardForOwnCheckpoint()
	switch own := r.checkpoints.shortage; {
	case discard.isActive:
		discard.lastOp = max(discard.lastOp, min(r.execution.applied.Op, r.protocol.GetCommit()))
	case discard.isActiveForOwn:
		if !r.isDiscardedForOwnCheckpoint() {
			r.logger.Warn("discarding the log, because the checkpoint that replaces it needs its space",
				"op", own.checkpointOp, "missing_bytes", own.missingBytes)
		}
		discard.lastOp, discard.ownCheckpointOp = max(discard.lastOp, own.checkpointOp), own.checkpointOp
	}
	if discard.isActive || wasActive || discard.isActiveForOwn || wasActiveForOwn {
		r.releaseLog()
		log.SuspendRetention(discard.isActive || discard.isActiveForOwn)
	}
}
