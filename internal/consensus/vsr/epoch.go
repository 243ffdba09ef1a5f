package vsr

import (
	"fmt"

	"github.com/palomar-seats/packlog/internal/execution/system"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// Each wire.Membership has an epoch of views. No vote, acknowledgement, poll or seal passes from one epoch to another:
//
//  1. The change is the last op of its epoch, and a majority of that epoch commits it. A view change appends its
//     empty prepare only to reach that majority. The epoch commits no such prepare.
//  2. Every message carries the sender's membership. A receiver adopts a later one, and ignores the messages of
//     earlier epochs. So a disk that has forgotten a change learns it from any peer that could verify it.
//  3. The change names one generation of each member. Any other process of a voter is unverified in the next epoch,
//     because that epoch's majorities need not know of its recovery. So no learner's recovery ever gives a vote.
//  4. A primary and a recovery need the log up to the change, whatever the logs of their quorums are.
//  5. If the quorum of a verification has an undecided change, the next epoch may have begun elsewhere, and the disk
//     may lack what the replica has acknowledged there. The replica votes, or the change might never be decided. But
//     it reports itself as unverified, and the next epoch verifies it again.
//
// See journal/3120-membership-epochs.md.

// GetMembership always returns the same pointer. Only the Replica changes its target.
func (r *Replica) GetMembership() *wire.Membership { return r.membership }

func (r *Replica) getOwnID() int { return r.InitialMembership.GetID(r.Index) }

// IsRemoved reports whether the disk records that this replica is no member any more.
func (r *Replica) IsRemoved() bool { return !r.durableMetadata.Membership.IsMember(r.getOwnID()) }

func (r *Replica) isEpochDurable() bool {
	return r.durableMetadata.Membership.FirstView == r.membership.FirstView
}

// IsEpochEnding reports whether the log ends with a change that is not known to be committed.
func (r *Replica) IsEpochEnding() bool { return r.endsEpoch(r.log.getHead()) }

func (r *Replica) endsEpoch(header *wire.PrepareHeader) bool {
	return header.Flags&wire.PrepareEndsEpoch != 0 && r.membership.HasView(header.View)
}

// getAnnouncedMembership returns that of the history which the messages name.
func (r *Replica) getAnnouncedMembership() *wire.Membership {
	if r.metadata.HistoryID != r.GetHistoryID() {
		return &r.durableMetadata.Membership
	}
	return r.membership
}

// isFromRemovedMember also completes the message of a peer with version 0.4.
func (r *Replica) isFromRemovedMember(message *wire.PeerMessage) bool {
	if message.Membership.Members == 0 {
		message.Membership = r.InitialMembership
	}
	id := message.Membership.GetID(int(message.Sender))
	return id < 0 || r.membership.IsRemoved(id)
}

// followEpoch is step 2. If the metadata is older than the log, the view is of a later epoch than the membership.
func (r *Replica) followEpoch(message *wire.PeerMessage) (hasSameEpoch bool) {
	if message.Membership.GetEpoch() > r.membership.GetEpoch() {
		r.enterEpoch(&message.Membership)
	}
	return !r.isHalted && message.Membership.GetEpoch() == r.membership.GetEpoch() &&
		r.membership.HasView(message.View) && r.membership.HasView(r.view)
}

// enterEpoch takes the membership of a later epoch, or of a history that the replica joins.
func (r *Replica) enterEpoch(next *wire.Membership) {
	previous := *r.membership
	*r.membership, r.poll = *next, poll{}
	r.discardSeal()
	if !r.IsVerified() {
		r.status = wire.StatusRecovering
	}
	if next.FirstView > r.view {
		r.enterView(next.FirstView)
		r.viewChange.cause.Reason = reasonMembershipChange
	}
	if !next.IsMember(r.getOwnID()) {
		r.halt()
		return
	}
	for index := range previous.FindChangedSlots(next).IterateSlots {
		r.resetPeer(index)
	}
	r.mergeGenerations(&next.Generations)
	if r.hasWatermark && r.isVoter(r.Index) && r.metadata.Generations[r.Index] != next.Generations[r.Index] {
		r.revokeVerification()
		r.recovery.hasClaimed = false
	}
	for index := range (previous.Members &^ next.Members).IterateSlots {
		r.sendHeartbeat(index) // It is the last message to the removed member.
	}
}

// resetPeer forgets the previous member of the slot index. The generations of a slot ascend across its members.
func (r *Replica) resetPeer(index int) {
	contact := r.peers[index].contact
	r.peers[index] = peer{previousGeneration: r.metadata.Generations[index]}
	if contact.Membership.GetID(index) == r.membership.GetID(index) {
		r.peers[index].contact = contact
	}
	r.detector.ResetPeer(index)
	r.clock.ResetPeer(index)
}

// findUndecidedChange returns the next membership while IsEpochEnding. It returns nil if a checkpoint has replaced
// that op, in which case the disk of some peer has the membership.
func (r *Replica) findUndecidedChange() *wire.Membership {
	op := r.log.getHead().Op + 1
	for op > r.log.base.Op && r.endsEpoch(r.log.getHeader(op-1)) {
		op--
	}
	prepare := r.log.getPrepare(op)
	if prepare == nil {
		return nil
	}
	change, err := system.ParseOp(prepare.GetSystemOp())
	if err != nil || change.ChangeMembership == nil {
		panic(fmt.Sprintf("op %d ends epoch %d without a membership: %v", op, r.membership.GetEpoch(), err))
	}
	change.ChangeMembership.Start = prepare.GetPosition()
	return change.ChangeMembership
}

// getEndingView returns the view of the head while IsEpochEnding, and otherwise 0.
func (r *Replica) getEndingView() uint64 {
	if !r.IsEpochEnding() {
		return 0
	}
	return r.log.getHead().View
}

// IsVerified is false in StatusRecovering, and while step 5 applies. The commit of a later view shows that the change
// was discarded.
func (r *Replica) IsVerified() bool {
	endingView := r.recovery.endingView
	return r.status != wire.StatusRecovering && (endingView == 0 || r.GetCommittedHeader().View > endingView)
}

// commitMajorityOp takes the last op of its view that the primary knows a majority to have synced.
func (r *Replica) commitMajorityOp(op uint64) {
	if !r.endsEpoch(r.log.getHeader(op)) {
		r.advanceCommit(op)
	} else if next := r.findUndecidedChange(); next != nil {
		r.advanceCommit(next.Start.Op - 1)
		r.enterEpoch(next)
		r.broadcast(wire.PeerHeartbeat)
	}
}

// commitEpochStart commits the change once the disk has its membership. A restart reads no committed prepare, and so
// would not find it again.
func (r *Replica) commitEpochStart() {
	if start := &r.membership.Start; start.Op > r.commit && r.isEpochDurable() &&
		r.log.contains(start.Op, start.Checksum) {
		r.advanceCommit(start.Op)
	}
}

func (r *Replica) describeEpochStart() string {
	return fmt.Sprintf("it needs the log up to the last change of the members, and is at op %d of %d; start the "+
		"previous voters, or if they are gone for good, run packlog recover with --trust-disk or --promote-region, "+
		"which pauses the sales",
		r.commit, r.membership.Start.Op)
}

// isFromEarlierEpoch reports whether a log that ends in view has no committed op after membership.Start.
func (r *Replica) isFromEarlierEpoch(view uint64) bool {
	return r.membership.Start.Op != 0 && view < r.membership.FirstView
}

// getForkMembership returns the present members with voters. A fork that changes those or cancels an undecided change
// needs an epoch.
func (r *Replica) getForkMembership(voters wire.MemberSet) *wire.Membership {
	fork := *r.membership
	fork.Voters, fork.Start, fork.Generations = voters, wire.Position{}, wire.RecoveryGenerations{}
	if voters != r.membership.Voters || r.IsEpochEnding() || !fork.HasView(r.view) {
		fork.FirstView = wire.GetNextEpochView(r.view)
	}
	return &fork
}
