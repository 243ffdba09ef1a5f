package vsr

import (
	"errors"
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// A forced quorum is a majority of running processes that the operator lets serve although they cannot verify their
// disks. It need not intersect the majorities that have committed ops, so it never continues their history. The
// replica with the latest log begins a new one, and names the processes that it hears as its founders (fork.go).
// See journal/2060-forced-quorums.md.

const idleCommitTicks = 10

// ErrQuorumNotNeeded means that the replicas resume without ForceQuorum.
var ErrQuorumNotNeeded = errors.New("a majority of the replicas needs no recovery")

// ForceQuorum begins a history with the log of this replica. If there are promotedIDs, those members become its voters,
// and all others its learners. After an error nothing has changed.
func (r *Replica) ForceQuorum(promotedIDs ...int) error {
	voters, err := r.selectForkVoters(promotedIDs)
	if err != nil {
		return err
	}
	membership := r.getForkMembership(voters)
	if err := r.checkOwnLogForFork(voters); err != nil {
		return err
	}
	parentID, head := r.metadata.HistoryID, r.log.getHead().GetPosition()
	record := wire.ForkRecord{Forks: r.metadata.ForkRecord.Forks}
	record.Founders[r.Index] = r.incarnation
	founders := []*wire.ReplicaState{&r.NewMessage(wire.PeerFork).ReplicaState}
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
			record.Founders[index], founders = contact.Incarnation, append(founders, &contact.ReplicaState)
		}
	}
	if err := r.checkFounders(founders, membership); err != nil {
		return err
	}
	record.AddFork(wire.Fork{
		ParentID: parentID, Head: head, Common: r.findCommonPosition(founders), IsPromotion: len(promotedIDs) > 0,
	})
	_, wall := r.host.GetTime()
	id := wire.NewForkHistoryID(drawNonzero(r.Random), parentID, wall)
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

func (r *Replica) checkFounders(founders []*wire.ReplicaState, membership *wire.Membership) error {
	if len(founders) < membership.GetMajority() {
		return fmt.Errorf("%d of the %d replicas that a majority needs can continue the log of replica %d; start "+
			"more, with empty data directories if their disks are lost",
			len(founders), membership.GetMajority(), r.getOwnID())
	}
	verifiedCount := 0
	for _, founder := range founders {
		// A founder of the present history is verified once it has fetched the inherited log from this replica.
		index := slices.Index(r.metadata.ForkRecord.Founders[:], founder.Incarnation)
		isFetching := index >= 0 && founder.Generations[index] == 0 && r.metadata.Generations[index] == 0 &&
			!r.log.durable.GetPosition().IsBefore(r.getInheritedHead())
		if isFetching || founder.HistoryID == r.metadata.HistoryID && founder.HasFlag(wire.StateWatermark) {
			verifiedCount++
		}
	}
	if membership.Voters == r.membership.Voters && verifiedCount >= membership.GetMajority() &&
		r.commit >= r.membership.Start.Op {
		return ErrQuorumNotNeeded
	}
	return nil
}

// findCommonPosition returns wire.Fork.Common: the last prepare that a founder knows to be committed. Any disk may be
// an old copy, so a lost view may have replaced the later ones.
func (r *Replica) findCommonPosition(founders []*wire.ReplicaState) wire.Position {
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
