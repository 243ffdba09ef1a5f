package replica

import "github.com/palomar-seats/packlog/internal/protocol/wire"

// hasConfirmedCheckpoints reports whether a checkpoint at head is stored only after its confirmation. Before
// wire.RulesVersion4 a peer may run version 0.4, which reports only stored checkpoints and has no system ops.
func hasConfirmedCheckpoints(head *wire.PrepareHeader) bool {
	return head.RulesVersion.GetLogPart() >= wire.RulesVersion4
}

// canCommitLegacyCheckpoint waits for a majority's hash, unless this replica needs the checkpoint. A peer of version
// 0.4 cannot be asked for its hash.
func (r *Replica) canCommitLegacyCheckpoint(op uint64, hash wire.Checksum) bool {
	return r.comparison.hasMajorityAt(op, hash) || r.checkpoints.isNeeded && op <= r.publisher.getPublishedOp() ||
		r.isLogOutOfSpace(op)
}

// hasLegacyCheckpoint reports whether a confirmed checkpoint can replace a latest one that needed no confirmation.
func (r *Replica) hasLegacyCheckpoint() bool {
	manifest := r.Storage.Checkpoints.GetLatest()
	return manifest != nil && !hasConfirmedCheckpoints(&manifest.Head) && hasConfirmedCheckpoints(&r.execution.applied)
}
