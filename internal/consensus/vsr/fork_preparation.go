package vsr

import (
	"fmt"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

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
	// fenceCount counts the calls of FenceForkRequests.
	fenceCount uint64
	// requestDeadline is the monotonic time at which each ForkOptions.Token expires. A paused process counts no ticks.
	requestDeadline time.Duration
}

// PrepareFork precedes ForceQuorum on every replica that the operator reaches. selectedHead is the end of the log that
// the fork will inherit, which a repeated command thus knows even if the initiator fails before it announces the fork.
// With suspendsVoting the replica stops voting, so that the fork can replace a history whose majority works.
func (r *Replica) PrepareFork(parentID wire.HistoryID, selectedHead wire.Position, suspendsVoting bool) {
	if p := &r.recovery.preparation; p.parentID != parentID || p.selectedHead.IsBefore(selectedHead) {
		p.parentID, p.selectedHead = parentID, selectedHead
	}
	now, _ := r.host.GetTime()
	r.recovery.preparation.joinTick = r.tick + suspensionTicks
	r.recovery.preparation.requestDeadline = now + suspensionTicks*TickInterval
	if suspendsVoting && !r.isHalted && !r.stop.isStopping {
		r.recovery.preparation.resumeTick = r.tick + suspensionTicks
		r.recovery.preparation.hadWatermark = r.recovery.preparation.hadWatermark || r.hasWatermark
		r.stopVoting()
	}
}

// GetForkToken returns the ForkOptions.Token that this process accepts.
func (r *Replica) GetForkToken() uint64 { return r.incarnation + r.recovery.preparation.fenceCount }

// FenceForkRequests makes ForceQuorum refuse every earlier token, and so every request that is still in transit.
func (r *Replica) FenceForkRequests() { r.recovery.preparation.fenceCount++ }

// checkForkToken also bounds the age of a request, for a later command that cannot reach this replica to fence it.
func (r *Replica) checkForkToken(token uint64) error {
	now, _ := r.host.GetTime()
	if token != 0 && (token != r.GetForkToken() || now >= r.recovery.preparation.requestDeadline) {
		return fmt.Errorf("the request for a fork has expired, or precedes a restart of replica %d or another "+
			"packlog recover", r.getOwnID())
	}
	return nil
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
