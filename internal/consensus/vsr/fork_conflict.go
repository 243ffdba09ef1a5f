package vsr

import (
	"fmt"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// Two forks conflict if the one with the higher fork number did not know the other. Only wall clocks order them, so
// either may be the one that the operator has kept. A replica of each stops voting once it hears that the other has
// served, and records that as its SuccessorID. See journal/bugs/8100-forks-that-did-not-know-each-other.md.

// isUnknownEarlierFork reports whether id conflicts with the history of this replica, and does not replace it.
func (r *Replica) isUnknownEarlierFork(id wire.HistoryID) bool {
	ownID := r.metadata.HistoryID
	return id != ownID && ownID.GetForkNumber() > 0 && id.IsRelatedFork(ownID) && !id.IsSuccessorOf(ownID) &&
		!r.metadata.ForkRecord.KnowsFork(id)
}

// detectForkConflict completes the SuccessorID from the messages of the other fork.
func (r *Replica) detectForkConflict() {
	for _, contact := range r.iterateContacts {
		if !contact.hasOpOfFork() {
			continue
		}
		if r.isUnknownEarlierFork(contact.HistoryID) {
			r.HandleServedFork(contact.HistoryID)
		} else if contact.HistoryID == r.metadata.SuccessorID && r.hasOwnOpOfFork() &&
			!contact.forkRecord.KnowsFork(r.metadata.HistoryID) {
			r.metadata.HasForkConflict = true
		}
	}
}

// HasForkConflict reports whether the history of GetSuccessorID conflicts with that of this replica.
func (r *Replica) HasForkConflict() bool { return r.metadata.HasForkConflict }

func (r *Replica) describeForkConflict() string {
	return fmt.Sprintf("packlog recover has begun history %s of this replica and history %s without knowing of each "+
		"other, so either may be the later one, and they refuse each other; stop the replicas of the history to give "+
		"up, keep their data directories, and run packlog recover --trust-disk --abandon-inherited-log",
		r.metadata.HistoryID, r.metadata.SuccessorID)
}

// recordOmissions adds to record what the fork gives up. reportedIDs is ForkOptions.KnownIDs.
func (r *Replica) recordOmissions(record *wire.ForkRecord, reportedIDs []wire.HistoryID) {
	knownIDs := append([]wire.HistoryID{r.metadata.SuccessorID}, reportedIDs...)
	var knownMask wire.MemberSet
	for index := range r.peers {
		contact := &r.peers[index].contact
		knownIDs = append(knownIDs, contact.HistoryID)
		if contact.hasOpOfFork() { // A fork that has served has replaced its ancestors.
			for _, fork := range contact.forkRecord.GetForks() {
				knownIDs = append(knownIDs, fork.ParentID)
			}
		}
	}
	for index, contact := range r.iterateContacts {
		if !contact.HasFlag(wire.StateEmpty) && !contact.Durable.IsBefore(contact.Lost) {
			knownMask |= 1 << index
		}
	}
	if !r.HasLostLog() {
		knownMask |= r.getOwnMask()
	}
	var unknownMembers wire.MemberIDSet
	for _, id := range r.membership.GetIDs(r.membership.Members &^ knownMask) {
		unknownMembers.AddID(id)
	}
	record.AddOmissions(knownIDs, unknownMembers)
}
