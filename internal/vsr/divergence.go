package vsr

import (
	"fmt"

	"github.com/palomar-seats/packlog/internal/wire"
)

// Committed logs conflict only if an assumption was broken, for example if the operator vouched for an
// old disk. The replica that disagrees with the serving majority can never follow it, so it halts.

// GetDivergence returns the conflict that has halted the replica, or nil.
func (r *Replica) GetDivergence() error { return r.divergence }

// detectDivergence compares the committed log with that of a sender whose view is the latest, works, and
// has committed an op. That sender's log holds every op that was committed in an earlier view.
func (r *Replica) detectDivergence(message *wire.PeerMessage) {
	if message.Status != wire.StatusNormal || message.View < r.view || message.CommitView != message.View ||
		message.HasFlag(wire.StateViewFailed) || !r.hasCommitConflict(message) {
		return
	}
	r.divergence = fmt.Errorf("the log is committed up to op %d of view %d, and conflicts with the log "+
		"that replica %d and a majority have committed up to op %d of view %d",
		r.commit, r.GetCommittedHeader().View, message.Sender, message.Commit, message.View)
	r.halt()
}

func (r *Replica) hasCommitConflict(message *wire.PeerMessage) bool {
	own, other := r.GetCommittedHeader(), message.GetCommitPosition()
	if other.Op <= own.Op {
		return other.View > own.View || other.Op >= r.log.base.Op && !r.log.contains(other.Op, other.Checksum)
	}
	for _, prepare := range message.Prepares {
		if prepare.Op == own.Op+1 {
			return prepare.Parent != own.Checksum
		}
	}
	return false
}
