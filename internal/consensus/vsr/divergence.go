package vsr

import (
	"fmt"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// Committed logs conflict only if an assumption was broken, for example if a machine was restored with
// its memory. The replica that disagrees with the serving majority can never follow it, so it halts.

// GetDivergence returns the conflict that has halted the replica, or nil.
func (r *Replica) GetDivergence() error { return r.divergence }

// detectDivergence compares the committed log with that of the sender. It halts this replica if they conflict and
// the sender has the log of the serving majority. Otherwise it excludes the sender, so that the majority can start a
// view that decides.
func (r *Replica) detectDivergence(message *wire.PeerMessage) {
	if !r.hasCommitConflict(message) && !r.isExcluded(message) {
		return
	}
	r.peers[message.Sender].conflictingCommit = message.GetCommitPosition()
	r.detector.MarkDisconnected(int(message.Sender))
	if !r.isFromServingMajority(message) {
		if r.IsPrimary() && message.CommitView == r.view && r.isExcluded(message) {
			r.StepDown() // Both logs have used this view, so the sender may see the conflict only in the next.
		}
		return
	}
	r.divergence = fmt.Errorf("the log is committed up to op %d of view %d, and conflicts with the log "+
		"that replica %d and a majority have committed up to op %d of view %d",
		r.commit, r.GetCommittedHeader().View, r.membership.GetID(int(message.Sender)), message.Commit, message.View)
	r.halt()
}

// isFromServingMajority reports whether the sender's view is the latest, works, and has committed an op. That sender's
// log holds every op that was committed in an earlier view. A diverged sender can still report that of its lost view.
func (r *Replica) isFromServingMajority(message *wire.PeerMessage) bool {
	if message.Status != wire.StatusNormal || message.View < r.view || message.CommitView != message.View ||
		message.HasFlag(wire.StateViewFailed) {
		return false
	}
	if message.View == r.GetCommittedHeader().View {
		// Both logs have used this view, with one primary. It has lost the earlier log, which a backup may still have.
		// A state transfer cannot wait for that primary, because it would replace the conflicting log.
		return int(message.Sender) == r.GetPrimaryIndex() || r.host.IsTransferringState()
	}
	earlierViewMask := r.getOwnMask()
	for index, peer := range r.iterateLivePeers {
		if peer.state.CommitView < message.View {
			earlierViewMask |= 1 << index
		}
	}
	return !r.membership.HasMajority(earlierViewMask) // A majority learns of each commit in a view that works.
}

// isExcluded reports whether message still carries the sender's conflictingCommit, and that is after the local commit
// in Op or View. A sender that is behind disturbs no view change, and needs a repair response to detect the conflict.
func (r *Replica) isExcluded(message *wire.PeerMessage) bool {
	conflict := r.peers[message.Sender].conflictingCommit
	isAhead := conflict.Op > r.commit || conflict.View > r.GetCommittedHeader().View
	return isAhead && message.GetCommitPosition() == conflict
}

// GetConflictingCommit returns the last commit of a peer that has conflicted with this replica's log, or zero.
func (r *Replica) GetConflictingCommit(index int) wire.Position {
	return r.peers[index].conflictingCommit
}

func (r *Replica) hasCommitConflict(message *wire.PeerMessage) bool {
	own, other := r.GetCommittedHeader(), message.GetCommitPosition()
	if other.Op <= own.Op {
		return other.View > own.View || other.Op >= r.log.base.Op && !r.log.contains(other.Op, other.Checksum)
	}
	if other.View < own.View {
		return true // Views ascend along a log.
	}
	for _, prepare := range message.Prepares {
		if prepare.Op == own.Op+1 {
			return prepare.Parent != own.Checksum
		}
	}
	return r.hasViewStartConflict(message)
}
