package vsr

import (
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// No vote, acknowledgement, generation, watermark or seal passes from a history to its fork. Only the log does:
//
//  1. A process enters the fork unverified and in generation 0. It does so if it is a founder, or if it loses no op
//     that the earlier history may have committed. Any other disk stays behind, with its log.
//  2. A founder is verified without a recovery, unless it learns of a later generation first. It is named by its
//     incarnation, so no restart and no copy of its disk is a founder, and every recovery outranks it.
//  3. No replica is verified before it has synced the inherited log, so every majority has that.

// GetForkRecord describes the beginning of the history of GetHistoryID.
func (r *Replica) GetForkRecord() *wire.ForkRecord { return &r.durableMetadata.ForkRecord }

// IsInHistory reports whether the prepares of a message of the history id may still enter the log.
func (r *Replica) IsInHistory(id wire.HistoryID) bool { return r.metadata.HistoryID == id }

// HasEnteredFork reports whether this process has left the history in which it started.
func (r *Replica) HasEnteredFork() bool { return r.recovery.hasEnteredFork }

// getInheritedHead returns zero unless a forced quorum has begun the history.
func (r *Replica) getInheritedHead() wire.Position { return r.metadata.ForkRecord.Forks[0].Head }

func (r *Replica) isForkRecordMissing() bool {
	return r.GetHistoryID().GetForkNumber() > 0 && len(r.GetForkRecord().GetForks()) == 0
}

// announceFork sends the wire.ForkRecord to each peer that has another history or is unverified, and to
// each silent member, which may not know that this replica is one.
func (r *Replica) announceFork() {
	if r.GetForkRecord().Founders == (incarnationSet{}) {
		return
	}
	for index, peer := range r.iteratePeers {
		contact := &peer.contact
		if !r.isInContact(peer) || contact.HistoryID != r.GetHistoryID() || contact.Status == wire.StatusRecovering {
			message := r.NewMessage(wire.PeerFork)
			message.Body = r.GetForkRecord().Encode()
			r.host.Send(index, message)
		}
	}
}

// isWithinFork reports whether the log that fork has inherited has every op that may be committed in a log with head.
// A replica can hold an acknowledged op without knowing of its commit, so commit alone does not decide.
func isWithinFork(fork wire.Fork, head wire.Position, commit uint64) bool {
	return !fork.Head.IsBefore(head) && commit <= fork.Head.Op
}

// followFork is step 1. A replica that stays behind stops voting once it hears that a later history has served.
func (r *Replica) followFork() {
	for _, contact := range r.iterateContacts {
		if contact.forkRecord != nil && contact.HistoryID == r.metadata.HistoryID &&
			r.metadata.ForkRecord.Omissions.MinForkNumber == 0 {
			r.metadata.ForkRecord = *contact.forkRecord // Version 0.4 stores none, and version 0.5 no Omissions.
		}
		hasWorkingView := r.status == wire.StatusNormal && !r.viewChange.isVoting()
		if contact.forkRecord != nil && r.mayFollowFork(contact) && !r.host.IsTransferringState() &&
			(!hasWorkingView || contact.hasOpOfFork()) {
			r.enterFork(contact.HistoryID, contact.forkRecord, new(contact.Membership))
		}
	}
	index := r.findServedSuccessor()
	if index >= 0 {
		r.recordSuccessor(&r.peers[index].contact)
	}
	r.detectForkConflict()
	if (r.hasWatermark || r.recovery.seal.witnessMask != 0) && (index >= 0 || r.isHistoryReplaced()) {
		r.stopVoting()
	}
}

// stopVoting ends the verification and every shortcut to the next one.
func (r *Replica) stopVoting() {
	if r.hasWatermark && r.isHistoryReplaced() {
		r.metadata.HadWatermarkAtReplacement = true
	}
	if durable := r.log.durable.GetPosition(); r.isHistoryReplaced() && r.metadata.ReplacedHead.IsBefore(durable) {
		r.metadata.ReplacedHead = durable
	}
	r.revokeVerification()
	r.discardSeal()
	r.recovery.hasClaimed, r.recovery.isFounder = false, false
}

// mayFollowFork reports whether this disk belongs in the history of contact, which has a forkRecord.
func (r *Replica) mayFollowFork(contact *peerContact) bool {
	if !contact.Membership.IsMember(r.getOwnID()) || contact.Membership.GetEpoch() < wire.GetEpoch(r.view) {
		return false // The fork lacks a committed change of the members.
	}
	record := contact.forkRecord
	isFounder := record.Founders[r.Index] == r.incarnation
	fork, isAncestor := record.FindFork(r.metadata.HistoryID)
	if r.metadata.HistoryID.IsZero() {
		fork, isAncestor = record.Forks[0], isFounder && !r.mayHaveLostOpsOfFork(contact)
	}
	// A damaged disk may still hold readable prepares up to its lost position.
	return isAncestor && isWithinFork(fork, r.log.getHead().GetPosition(), r.commit) &&
		(isFounder || !fork.Head.IsBefore(r.metadata.GetLostPosition()) &&
			(!r.isHistoryReplaced() || r.mayLeaveReplacedHistory(contact.HistoryID, fork)))
}

func (c *peerContact) hasOpOfFork() bool {
	return c.forkRecord != nil && c.forkRecord.Forks[0].Head.IsBefore(c.Head)
}

func isInWorkingView(state *wire.ReplicaState) bool {
	return state.Status == wire.StatusNormal && !state.HasFlag(wire.StateViewFailed)
}

// findServedSuccessor returns a peer that has an op of a later history, or -1.
func (r *Replica) findServedSuccessor() int {
	for index, contact := range r.iterateContacts {
		if contact.hasOpOfFork() && contact.HistoryID.IsSuccessorOf(r.metadata.HistoryID) {
			return index
		}
	}
	return -1
}

// findResumedParent returns a peer that serves an earlier history, if this replica has no op of its own one, or -1.
func (r *Replica) findResumedParent() int {
	for index, contact := range r.iterateContacts {
		if contact.isRefused && isInWorkingView(&contact.ReplicaState) &&
			r.metadata.HistoryID.IsSuccessorOf(contact.HistoryID) &&
			r.log.getHead().GetPosition() == r.getInheritedHead() {
			return index
		}
	}
	return -1
}

func (r *Replica) enterFork(id wire.HistoryID, record *wire.ForkRecord, membership *wire.Membership) {
	r.recordInheritedLog(record)
	r.revokeVerification()
	r.discardSeal()
	r.recovery = recoveryState{hasEnteredFork: true, isFounder: record.Founders[r.Index] == r.incarnation}
	r.metadata.HistoryID, r.metadata.ForkRecord, r.metadata.SuccessorID = id, *record, wire.HistoryID{}
	r.metadata.Generations, r.metadata.LostView, r.metadata.LostOp = wire.RecoveryGenerations{}, 0, 0
	r.metadata.Reservations, r.metadata.HasForkConflict = wire.RecoveryGenerations{}, false
	// A damaged disk may have the view starts of lost ops. DeleteFunc zeroes the freed entries.
	_ = slices.DeleteFunc(r.getViewStarts(), func(start wire.ViewStart) bool { return start.Op > r.commit })
	r.repair = newRepairState(r.log.getHead().Op)
	for index, other := range r.iteratePeers {
		*other = peer{contact: other.contact}
		r.detector.MarkDisconnected(index)
	}
	r.enterView(r.view + 1) // No copy of the disk from before the fork reaches a watermark of this view.
	r.enterEpoch(membership)
}
