package vsr

import "github.com/palomar-seats/packlog/internal/protocol/wire"

// suspensionTicks is how long a replica awaits the fork after PrepareFork. It then recovers as after a reboot.
const suspensionTicks = 500

// forkPreparation holds the arguments of PrepareFork until the replica enters a fork.
type forkPreparation struct {
	// selectedHead is in the log of parentID. An empty disk may since have joined another history.
	parentID     wire.HistoryID
	selectedHead wire.Position
	resumeTick   int
	// joinTick ends the time in which a disk without a history joins one only with its wire.ForkRecord.
	joinTick int
	// hadWatermark says that a suspension has ended the verification.
	hadWatermark bool
}

// PrepareFork precedes ForceQuorum on every replica that the operator reaches. selectedHead is the end of the log that
// the fork will inherit, which a repeated command thus knows even if the initiator fails before it announces the fork.
// With suspendsVoting the replica stops voting, so that the fork can replace a history whose majority works.
func (r *Replica) PrepareFork(parentID wire.HistoryID, selectedHead wire.Position, suspendsVoting bool) {
	if p := &r.recovery.preparation; p.parentID != parentID || p.selectedHead.IsBefore(selectedHead) {
		p.parentID, p.selectedHead = parentID, selectedHead
	}
	r.recovery.preparation.joinTick = r.tick + suspensionTicks
	if suspendsVoting && !r.isHalted && !r.stop.isStopping {
		r.recovery.preparation.resumeTick = r.tick + suspensionTicks
		r.recovery.preparation.hadWatermark = r.recovery.preparation.hadWatermark || r.hasWatermark
		r.stopVoting()
	}
}

func (r *Replica) isVotingSuspended() bool { return r.tick < r.recovery.preparation.resumeTick }

// findSelectedHead returns the end of the latest log with which the operator has begun to continue this history.
func (r *Replica) findSelectedHead() wire.Position {
	var selected wire.Position
	if r.recovery.preparation.parentID == r.metadata.HistoryID {
		selected = r.recovery.preparation.selectedHead
	}
	raiseSelected := func(head wire.Position) {
		if selected.IsBefore(head) {
			selected = head
		}
	}
	raiseSelected(r.getInheritedHead())
	for _, contact := range r.iterateContacts {
		if contact.forkRecord == nil {
			continue
		}
		if fork, isAncestor := contact.forkRecord.FindFork(r.metadata.HistoryID); isAncestor {
			raiseSelected(fork.Head)
		}
	}
	return selected
}
