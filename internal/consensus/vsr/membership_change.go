package vsr

import (
	"errors"
	"fmt"

	"github.com/palomar-seats/packlog/internal/execution/system"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// PrepareMembership logs change as the last op of the epoch. An error that wraps system.ErrRejected is final for that
// epoch. After any error nothing has changed.
func (r *Replica) PrepareMembership(change wire.MembershipChange, results wire.LoggedResults) error {
	next, err := r.membership.ApplyChange(change)
	switch {
	case !r.IsServing():
		return errors.New("this replica is not the primary")
	case r.GetCommittedHeader().RulesVersion.GetLogPart() < wire.RulesVersion4:
		return system.ErrFormatNotStarted
	case err != nil:
		return fmt.Errorf("%w: %w", system.ErrRejected, err)
	case r.IsEpochEnding():
		return errors.New("another change of the members is not committed yet")
	case r.GetCommittedHeader().View != r.view || !r.CanPrepare() || !r.IsViewCurrent():
		return fmt.Errorf("no majority of the voters commits in view %d", r.view)
	}
	readyMask := r.findReadyMembers()
	if next.Voters != r.membership.Voters {
		if err := r.checkNextVoters(&next, readyMask); err != nil {
			return err
		}
	}
	if next.Voters.Contains(r.Index) {
		readyMask = r.getOwnMask()
	}
	for index := range next.Members.IterateSlots {
		next.Generations[index] = r.metadata.Generations[index]
	}
	next.FirstView = wire.GetNextEpochView(r.view)
	for !readyMask.Contains(next.GetPrimary(next.FirstView)) {
		next.FirstView++
	}
	body, err := system.Op{ChangeMembership: &next}.Encode()
	if err != nil {
		return err
	}
	r.Prepare([][]byte{body}, len(body), wire.PrepareSystemOp|wire.PrepareEndsEpoch, results)
	return nil
}

// mayTolerateMoreBadDisks reports whether a recovery has seen an undecided change that may be the growth from four
// voters to five. It then needs every voter, so that one which misses the change still refuses the superseded process.
// Those two could otherwise verify a second bad disk, and continue this epoch. checkNextVoters covers the earlier
// recoveries.
func (r *Replica) mayTolerateMoreBadDisks() bool {
	const voterCountBeforeGrowth = 4
	endingView := max(r.poll.endingView, r.getEndingView())
	isDiscarded := r.poll.commitView > endingView // The epoch has committed an op of a later view.
	return r.membership.Voters.GetCount() == voterCountBeforeGrowth && endingView != 0 && !isDiscarded
}

// findReadyMembers returns the members that could vote, commit and lead at once.
func (r *Replica) findReadyMembers() (readyMask wire.MemberSet) {
	if !r.stop.isStopping {
		readyMask = r.getOwnMask()
	}
	executedOffset := r.getExecutedOffset()
	for index, peer := range r.iterateResponsivePeers {
		state := &peer.state
		if isInWorkingView(state) && state.Durable.View == r.view && !state.HasFlag(wire.StateStopping) &&
			!r.hasExecutionLag(state, executedOffset) {
			readyMask |= 1 << index
		}
	}
	return readyMask
}

// checkNextVoters refuses a change after which the cluster would stall, or would survive fewer faults than it states.
func (r *Replica) checkNextVoters(next *wire.Membership, readyMask wire.MemberSet) error {
	const notReady = "are unreachable, unverified or catching up"
	promotedMask := next.Voters &^ r.membership.Voters
	if mask := promotedMask &^ readyMask; mask != 0 {
		return fmt.Errorf("learners %v %s", next.GetIDs(mask), notReady)
	}
	if !next.HasMajority(readyMask) {
		return fmt.Errorf("the %d voters would have no majority, because replicas %v %s", next.Voters.GetCount(),
			next.GetIDs(next.Voters&^readyMask), notReady)
	}
	// Together with the further old disk, a voter that has missed the earlier changes could revive their epoch.
	if mask := r.membership.Voters &^ readyMask; mask != 0 && next.GetMinority() > r.membership.GetMinority() {
		return fmt.Errorf("growing to %d voters needs every voter, but replicas %v %s; start or remove them",
			next.Voters.GetCount(), next.GetIDs(mask), notReady)
	}
	for voter := range (r.membership.Voters &^ r.getOwnMask()).IterateSlots {
		for other := range r.membership.Voters.IterateSlots {
			if next.GetMinority() > r.membership.GetMinority() &&
				r.peers[voter].state.Generations[other] < r.metadata.Generations[other] {
				return fmt.Errorf("growing to %d voters needs every voter, but replica %d has yet to record the "+
					"recovery of replica %d", next.Voters.GetCount(), r.membership.GetID(voter),
					r.membership.GetID(other))
			}
		}
	}
	for learner := range promotedMask.IterateSlots {
		for voter := range (next.Voters & readyMask &^ r.getOwnMask() &^ (1 << learner)).IterateSlots {
			if !r.peers[learner].state.LivePeerMask.Contains(voter) ||
				!r.peers[voter].state.LivePeerMask.Contains(learner) {
				return fmt.Errorf("replicas %d and %d do not reach each other; check their cluster files",
					next.GetID(learner), next.GetID(voter))
			}
		}
	}
	return nil
}
