package replica

// Only a confirmed checkpoint frees a log, and the peers confirm none at an op that they have passed. So a repaired log
// can occupy the space of the very transfer that would replace it. Its executed part is then discarded first. A
// majority without this replica has committed a later op, and so holds all of it. A restart before the end of the
// transfer finds a damaged disk, and recovers. See journal/5020-log-that-blocks-its-state-transfer.md.

// spaceShortage describes a state transfer that has found the disk full.
type spaceShortage struct {
	checkpointOp uint64
	missingBytes int64
}

// logDiscardState belongs to updateLogDiscard.
type logDiscardState struct {
	isActive bool
	// lastOp is the last op that the log has been allowed to recycle without a checkpoint, or 0.
	lastOp uint64
}

// isDiscardingLog reports whether the log is freeing its space for the next attempt of a state transfer.
func (r *Replica) isDiscardingLog() bool {
	return r.logDiscard.isActive && r.transfer.shortage.checkpointOp > r.protocol.GetHead().Op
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
	if discard.isActive {
		discard.lastOp = max(discard.lastOp, min(r.execution.applied.Op, r.protocol.GetCommit()))
	}
	if discard.isActive || wasActive {
		r.releaseLog()
		log.SuspendRetention(discard.isActive)
	}
}
