package vsr

import (
	"fmt"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// A replica whose log ends after a fork records that fork once it has served. The replica then stays unverified, also
// after a restart or a new partition, unless the operator makes it a founder. See journal/4000-standby-region.md.

func (r *Replica) isHistoryReplaced() bool { return !r.metadata.SuccessorID.IsZero() }

// recordSuccessor takes the contact of findServedSuccessor.
func (r *Replica) recordSuccessor(contact *peerContact) {
	fork, isAncestor := contact.forkRecord.FindFork(r.metadata.HistoryID)
	if !isAncestor || !isWithinFork(fork, r.log.getHead().GetPosition(), r.commit) {
		r.metadata.SuccessorID = contact.HistoryID
	}
}

// commitReplacedLog commits the latest log once a majority has synced it and has stopped voting. No view change will do
// that, and the list of the lost changes needs the last acknowledged ops, whose commit a power loss erases.
func (r *Replica) commitReplacedLog() {
	head := r.log.getHead().GetPosition()
	if r.durableMetadata.SuccessorID.IsZero() || !r.isHistoryReplaced() || r.log.durable.GetPosition() != head ||
		r.findLatestLog() != (wire.Position{}) || r.IsEpochEnding() {
		return
	}
	syncedMask := r.getOwnMask()
	for index, peer := range r.iterateLivePeers {
		if peer.state.Status == wire.StatusRecovering && peer.state.Durable == head {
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
