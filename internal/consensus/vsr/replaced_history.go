package vsr

import (
	"fmt"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// A replica records a fork that has served without it. It then stays unverified, also after a restart or a new
// partition, until it enters that fork or a later one. See journal/4000-standby-region.md.

func (r *Replica) isHistoryReplaced() bool { return !r.metadata.SuccessorID.IsZero() }

// GetSuccessorID returns the fork that has served without this replica, or zero.
func (r *Replica) GetSuccessorID() wire.HistoryID { return r.metadata.SuccessorID }

// recordSuccessor takes the contact of findServedSuccessor.
func (r *Replica) recordSuccessor(contact *peerContact) {
	if !r.mayFollowFork(contact) {
		r.HandleServedFork(contact.HistoryID)
	}
}

// GetServedFork returns the latest fork that this replica knows to have an op of its own, or zero.
func (r *Replica) GetServedFork() wire.HistoryID {
	if !r.isHistoryReplaced() && r.hasOwnOpOfFork() {
		return r.GetHistoryID()
	}
	return r.metadata.SuccessorID
}

func (r *Replica) hasOwnOpOfFork() bool {
	id := r.GetHistoryID()
	return id.GetForkNumber() > 0 && r.IsInHistory(id) && !r.isForkRecordMissing() &&
		r.getInheritedHead().IsBefore(r.log.getHead().GetPosition())
}

// HandleServedFork takes the GetServedFork of a peer. No message of the protocol could tell a replica that the fork has
// removed, or whose address it has given to another machine.
func (r *Replica) HandleServedFork(id wire.HistoryID) {
	ownID, isConflict := r.metadata.HistoryID, r.isUnknownEarlierFork(id)
	isSuccessor := id.GetForkNumber() > 0 && !ownID.IsZero() && id.IsSuccessorOf(ownID)
	if (isSuccessor || isConflict) && (!r.isHistoryReplaced() || id.IsSuccessorOf(r.metadata.SuccessorID)) {
		r.metadata.SuccessorID, r.metadata.HasForkConflict = id, isConflict
		r.stopVoting()
	}
}

// mayLeaveReplacedHistory reports whether a replica that is no founder may enter the history id, which has left its own
// at fork. That must be no earlier than the successor. And commitReplacedLog may have committed an op of an earlier
// view than fork.Head, which the fork may have replaced.
func (r *Replica) mayLeaveReplacedHistory(id wire.HistoryID, fork wire.Fork) bool {
	successorID := r.metadata.SuccessorID
	return (id == successorID || id.IsSuccessorOf(successorID)) &&
		(r.commit <= fork.Common.Op || r.GetCommittedHeader().View == fork.Head.View)
}

// isKnownToBeReplaced reports whether a peer has, or has heard of, a fork of the history id that has served.
func (r *Replica) isKnownToBeReplaced(id wire.HistoryID) bool {
	for _, contact := range r.iterateContacts {
		if contact.HistoryID == id && contact.IsReplaced ||
			contact.hasOpOfFork() && contact.HistoryID.IsSuccessorOf(id) {
			return true
		}
	}
	return false
}

// HasCompleteLog is false with HasLostLog, and while the log ends before metadata.ReplacedHead. To the storage a
// corrupt last record looks like a torn write.
func (r *Replica) HasCompleteLog() bool {
	return !r.HasLostLog() && !r.log.durable.GetPosition().IsBefore(r.metadata.ReplacedHead)
}

// getAnnouncedLostPosition is wire.ReplicaState.Lost, from which the peers derive HasCompleteLog.
func (r *Replica) getAnnouncedLostPosition() wire.Position {
	lost, replacedHead := r.durableMetadata.GetLostPosition(), r.durableMetadata.ReplacedHead
	if lost.IsBefore(replacedHead) && r.log.durable.GetPosition().IsBefore(replacedHead) {
		return replacedHead
	}
	return lost
}

// commitReplacedLog commits the latest log once a majority has synced it and has stopped voting. No view change will do
// that, and the list of the lost changes needs the last acknowledged ops, whose commit a power loss erases. A disk
// that has lost its log does not count, because it may have had a later view that has overwritten these ops.
func (r *Replica) commitReplacedLog() {
	head := r.log.getHead().GetPosition()
	if r.durableMetadata.SuccessorID.IsZero() || !r.isHistoryReplaced() || r.log.durable.GetPosition() != head ||
		r.findLatestLog() != (wire.Position{}) || r.IsEpochEnding() {
		return
	}
	var syncedMask wire.MemberSet
	if r.HasCompleteLog() {
		syncedMask = r.getOwnMask()
	}
	for index, peer := range r.iterateLivePeers {
		state := &peer.state
		if state.Status == wire.StatusRecovering && state.Durable == head && !state.HasFlag(wire.StateEmpty) &&
			!head.IsBefore(state.Lost) {
			syncedMask |= 1 << index
		}
	}
	if r.membership.HasMajority(syncedMask) {
		r.advanceCommit(head.Op)
	}
}

func (r *Replica) describeReplacement(successorID wire.HistoryID) string {
	return fmt.Sprintf("history %s, with which packlog recover has replaced history %s, "+
		"so they refuse each other; this log ends at op %d, and may have the only copy of acknowledged ops, which "+
		"packlog tail --lost lists; stop this replica, move its data directory away and keep it, and start the "+
		"replica empty", successorID, r.metadata.HistoryID, r.log.getHead().Op)
}

// hasServedContact reports whether a peer has a fork that has served and is not known to be replaced.
func (r *Replica) hasServedContact() bool {
	for _, contact := range r.iterateContacts {
		if contact.hasOpOfFork() && !contact.IsReplaced {
			return true
		}
	}
	return false
}
