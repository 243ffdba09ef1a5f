package vsr

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// A forced quorum is a majority of running processes that the operator lets serve although they cannot verify their
// disks. It need not intersect the majorities that have committed ops, so it never continues their history. The
// replica with the latest log begins a new one, and names the processes that it hears as its founders (fork.go).
// See journal/2060-forced-quorums.md.

const idleCommitTicks = 10

// ErrQuorumNotNeeded means that the replicas resume without ForceQuorum.
var ErrQuorumNotNeeded = errors.New("a majority of the replicas needs no recovery")

// ForkOptions are the operator's decisions about a forced quorum.
type ForkOptions struct {
	// PromotedIDs, if any, become the voters, and all other members the learners.
	PromotedIDs []int
	// AbandonsInheritedLog permits a fork before the end of the log that an earlier forced quorum has selected.
	AbandonsInheritedLog bool
	// ExcludesOldDisks states that no disk is an old copy, which no replica can detect. Without it every fork has
	// wire.Fork.MayLoseRequests.
	ExcludesOldDisks bool
	// LatestID is the latest related history that any node knows, or zero. The fork replaces it too.
	LatestID wire.HistoryID
	// KnownIDs are further histories that the operator or any node knows. None of them conflicts with the fork.
	KnownIDs []wire.HistoryID
	// ID is that of the fork, which the caller has recorded and passes to no other call. If it is zero, the replica
	// draws one.
	ID wire.HistoryID
	// Token is a result of GetForkToken, or 0 if the call cannot be delayed.
	Token uint64
}

// ForceQuorum begins a history with the log of this replica. After an error nothing has changed.
func (r *Replica) ForceQuorum(options ForkOptions) error {
	voters, err := r.selectForkVoters(options.PromotedIDs)
	if err = cmp.Or(r.checkForkToken(options.Token), err); err != nil {
		return err
	}
	membership := r.getForkMembership(voters)
	if err := r.checkOwnLogForFork(voters); err != nil {
		return err
	}
	parentID, head := r.metadata.HistoryID, r.log.getHead().GetPosition()
	record := wire.ForkRecord{Forks: r.metadata.ForkRecord.Forks, Omissions: r.metadata.ForkRecord.Omissions}
	record.Founders[r.Index] = r.incarnation
	founders := []*wire.PeerMessage{r.NewMessage(wire.PeerFork)}
	for index, contact := range r.iterateContacts {
		if contact.HistoryID == parentID && isInWorkingView(&contact.ReplicaState) {
			return ErrQuorumNotNeeded
		}
		if (contact.HistoryID == parentID || r.mayHaveInheritedLog(contact)) && head.IsBefore(contact.Head) &&
			!areDifferentRestores(head, contact.Head) {
			return fmt.Errorf("replica %d has a later log than replica %d: op %d of view %d, not op %d of view %d",
				r.getContactID(index), r.getOwnID(), contact.Head.Op, contact.Head.View, head.Op, head.View)
		}
		if voters.Contains(index) && r.canBeFounder(contact) {
			record.Founders[index] = contact.Incarnation
			founders = append(founders, &wire.PeerMessage{Sender: uint8(index), ReplicaState: contact.ReplicaState})
		}
	}
	if err := r.checkFounders(founders, membership); err != nil {
		return err
	}
	selectedHead := r.findSelectedHead()
	if head.IsBefore(selectedHead) && !options.AbandonsInheritedLog {
		return fmt.Errorf("the log of replica %d ends at op %d, but an earlier packlog recover has selected a log "+
			"up to op %d; start the replica that has it, or pass --abandon-inherited-log if that disk is gone "+
			"for good", r.getOwnID(), head.Op, selectedHead.Op)
	}
	latestID := r.FindLatestHistory(options.LatestID)
	if !options.ID.IsZero() && (!options.ID.IsRelatedFork(parentID) || !options.ID.IsSuccessorOf(latestID)) {
		return fmt.Errorf("the requested history %s does not replace history %s", options.ID, latestID)
	}
	mayLoseRequests := !options.ExcludesOldDisks || len(options.PromotedIDs) > 0 || head.IsBefore(selectedHead) ||
		latestID != parentID || r.isHistoryReplaced() || r.mayLackCommittedOps(founders)
	isPausedByRestore := parentID.IsZero() && isRestoredHead(head)
	record.AddFork(wire.Fork{
		ParentID: parentID, Head: head, Common: r.findCommonPosition(founders),
		MayLoseRequests: mayLoseRequests && !isPausedByRestore,
	})
	r.recordOmissions(&record, append([]wire.HistoryID{options.LatestID}, options.KnownIDs...))
	_, wall := r.host.GetTime()
	id := cmp.Or(options.ID, wire.NewForkHistoryID(drawNonzero(r.Random), latestID, wall))
	if parentID.IsZero() {
		id = wire.NewHistoryID(drawNonzero(r.Random), parentID, head.Checksum)
	}
	r.enterFork(id, &record, membership)
	return nil
}

func (r *Replica) selectForkVoters(promotedIDs []int) (voters wire.MemberSet, _ error) {
	if len(promotedIDs) == 0 {
		return r.membership.Voters, nil
	}
	for _, id := range promotedIDs {
		if !r.membership.IsMember(id) || r.metadata.HistoryID.IsZero() {
			return 0, fmt.Errorf("replica %d knows no history with the member %d", r.getOwnID(), id)
		}
		voters |= 1 << wire.GetSlot(id)
	}
	var verifiedMask wire.MemberSet
	if r.hasWatermark {
		verifiedMask = r.getOwnMask()
	}
	for index, contact := range r.iterateContacts {
		if contact.HistoryID == r.metadata.HistoryID && contact.HasFlag(wire.StateWatermark) {
			verifiedMask |= 1 << index
		}
	}
	if voters != r.membership.Voters && r.membership.HasMajority(verifiedMask) {
		return 0, errors.New("a majority of the voters runs with verified disks; stop those replicas first")
	}
	return voters, wire.CheckVoterCount(voters.GetCount())
}

func (r *Replica) checkOwnLogForFork(voters wire.MemberSet) error {
	switch head := r.log.getHead(); {
	case r.isHalted || r.stop.isStopping:
		return fmt.Errorf("replica %d is stopping", r.getOwnID())
	case !voters.Contains(r.Index):
		return fmt.Errorf("replica %d is a learner; start all voters, which then fetch its log", r.getOwnID())
	case head.Op == 0:
		return fmt.Errorf("replica %d is empty; start the replicas whose disks survived first", r.getOwnID())
	case r.tick <= r.Limits.RepairTicks:
		return fmt.Errorf("replica %d has just started, and waits for its peers to connect", r.getOwnID())
	case r.log.durable.Op < head.Op || r.metadata.HistoryID != r.GetHistoryID() || r.host.IsTransferringState():
		return fmt.Errorf("replica %d has yet to sync its log or its metadata", r.getOwnID())
	}
	if index := r.findServedSuccessor(); index >= 0 {
		return fmt.Errorf("history %s of replica %d has replaced history %s of replica %d",
			r.peers[index].contact.HistoryID, r.getContactID(index), r.metadata.HistoryID, r.getOwnID())
	}
	return nil
}

// mayHaveInheritedLog reports whether contact has yet to announce the last fork, and has no op that the fork has lost.
func (r *Replica) mayHaveInheritedLog(contact *peerContact) bool {
	forks := r.metadata.ForkRecord.GetForks()
	return len(forks) > 0 && !contact.HistoryID.IsZero() && contact.HistoryID == forks[0].ParentID &&
		isWithinFork(forks[0], contact.Head, contact.Commit)
}

// canBeFounder reports whether the log of this replica may replace that of contact.
func (r *Replica) canBeFounder(contact *peerContact) bool {
	head := r.log.getHead().GetPosition()
	switch {
	case head.IsBefore(contact.Head) || contact.Commit > head.Op || contact.HasFlag(wire.StateStopping):
		return false
	case contact.HistoryID.IsZero():
		return !isRestoredHead(contact.Head) || contact.Head == head
	}
	fork, isAncestor := r.metadata.ForkRecord.FindFork(contact.HistoryID)
	return contact.HistoryID == r.metadata.HistoryID || isAncestor && isWithinFork(fork, contact.Head, contact.Commit)
}

func (r *Replica) checkFounders(founders []*wire.PeerMessage, membership *wire.Membership) error {
	if len(founders) < membership.GetMajority() {
		return fmt.Errorf("%d of the %d replicas that a majority needs can continue the log of replica %d; start "+
			"more, with empty data directories if their disks are lost",
			len(founders), membership.GetMajority(), r.getOwnID())
	}
	verifiedCount := 0
	for _, founder := range founders {
		if r.isFetchingInheritedLog(founder) ||
			founder.HistoryID == r.metadata.HistoryID && founder.HasFlag(wire.StateWatermark) {
			verifiedCount++
		}
	}
	if membership.Voters == r.membership.Voters && verifiedCount >= membership.GetMajority() &&
		r.commit >= r.membership.Start.Op && !r.isVotingSuspended() && !r.isHistoryReplaced() {
		return ErrQuorumNotNeeded
	}
	return nil
}

// isFetchingInheritedLog reports whether founder is one of the present history too, and so is verified once it has
// fetched the inherited log from this replica. One that does not hear this replica fetches nothing.
func (r *Replica) isFetchingInheritedLog(founder *wire.PeerMessage) bool {
	index := int(founder.Sender)
	return r.metadata.ForkRecord.Founders[index] == founder.Incarnation &&
		founder.Generations[index] == 0 && r.metadata.Generations[index] == 0 &&
		!r.log.durable.GetPosition().IsBefore(r.getInheritedHead()) &&
		(index == r.Index || founder.HistoryID == r.metadata.HistoryID && founder.LivePeerMask.Contains(r.Index))
}

// mayLackCommittedOps is false if the log of this replica has every committed op, provided that no disk of founders
// is an old copy. Those that have kept their logs must intersect every majority, and no later epoch may have begun.
func (r *Replica) mayLackCommittedOps(founders []*wire.PeerMessage) bool {
	head := r.log.getHead().GetPosition()
	var intactMask wire.MemberSet
	for _, founder := range founders {
		if !founder.HasFlag(wire.StateEmpty) && !head.IsBefore(founder.Lost) {
			intactMask |= 1 << founder.Sender
		}
	}
	return !r.membership.IntersectsEveryMajority(intactMask) || head.IsBefore(r.membership.Start) ||
		r.IsEpochEnding() || !r.membership.HasView(r.view) ||
		head == r.getInheritedHead() && r.metadata.ForkRecord.Forks[0].MayLoseRequests
}

// FindLatestHistory returns the history that a fork must exceed in its fork number, whatever the wall clock says.
func (r *Replica) FindLatestHistory(reportedID wire.HistoryID) wire.HistoryID {
	latestID := r.metadata.HistoryID
	raiseLatest := func(id wire.HistoryID) {
		if id.GetForkNumber() > 0 && id.IsSuccessorOf(latestID) {
			latestID = id
		}
	}
	raiseLatest(reportedID)
	raiseLatest(r.metadata.SuccessorID)
	for index := range r.peers {
		raiseLatest(r.peers[index].contact.HistoryID)
	}
	return latestID
}

// findCommonPosition returns wire.Fork.Common: the last prepare that a founder knows to be committed. Any disk may be
// an old copy, so a lost view may have replaced the later ones.
func (r *Replica) findCommonPosition(founders []*wire.PeerMessage) wire.Position {
	common := r.GetCommittedHeader().GetPosition()
	raiseCommon := func(commit wire.Position) {
		if commit.Op > common.Op && r.log.contains(commit.Op, commit.Checksum) {
			common = commit
		}
	}
	raiseCommon(r.metadata.IdleCommit)
	for _, founder := range founders {
		raiseCommon(founder.GetCommitPosition())
	}
	return common
}

// recordIdleCommit runs every idleCommitTicks. It syncs the commit of the last op, which no later prepare records.
func (r *Replica) recordIdleCommit() {
	head := r.log.getHead()
	if r.status == wire.StatusNormal && r.commit == head.Op && r.commit == r.sampledCommit {
		r.metadata.IdleCommit = head.GetPosition()
	}
	r.sampledCommit = r.commit
}
