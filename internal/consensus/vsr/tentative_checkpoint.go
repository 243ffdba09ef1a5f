package vsr

import "github.com/palomar-seats/packlog/internal/protocol/wire"

// A tentative checkpoint ends with an uncommitted op of the current view that the primary has synced. If two replicas
// are a majority, its installation on a backup that is still in that view commits the op.

// CanCommitWithOneBackup reports whether head may end a tentative checkpoint of this replica.
func (r *Replica) CanCommitWithOneBackup(head *wire.PrepareHeader) bool {
	return r.IsPrimary() && r.getMajority() == 2 && head.View == r.view && r.commit < head.Op &&
		head.Op <= r.log.durable.Op && head.RulesVersion.GetLogPart() >= wire.RulesVersion3
}

// ReportTransferProgress delays the primary's vote against a view without commits.
func (r *Replica) ReportTransferProgress() { r.primary.progressTick = r.tick }

// TryLockView reports whether this replica may install a tentative checkpoint of view. If so, it ignores all messages
// and writes no metadata until UnlockView, so that no view change or recovery counts its log without that checkpoint.
func (r *Replica) TryLockView(view uint64) (isLocked bool) {
	primary := &r.peers[r.GetPrimaryIndex()].state
	r.isViewLocked = r.status == wire.StatusNormal && r.view == view && r.metadata == r.durableMetadata &&
		primary.View == view && primary.Status == wire.StatusNormal && primary.HasTentativeCheckpoint &&
		primary.Generations == r.metadata.Generations
	return r.isViewLocked
}

// UnlockView ends TryLockView.
func (r *Replica) UnlockView() { r.isViewLocked = false }
