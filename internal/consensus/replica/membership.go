package replica

import (
	"errors"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// ErrRemoved stops a replica that is no member any more.
var ErrRemoved = errors.New("this replica has been removed from the cluster; its data directory may be deleted")

// MembershipStatus describes a wire.Membership by replica indexes.
type MembershipStatus struct {
	Epoch    uint64 `json:"epoch"`
	Voters   []int  `json:"voters"`
	Learners []int  `json:"learners,omitempty"`
	// NextIndex is above that of every present and removed member.
	NextIndex int `json:"next_index"`
	// IsChanging is set from the prepare of a change until the next epoch has committed an op.
	IsChanging bool `json:"is_changing,omitzero"`
}

// GetMembership returns the latest membership that the replica knows to be committed.
func (r *Replica) GetMembership() wire.Membership { return *r.membership }

// GetMembershipStatus describes GetMembership.
func (r *Replica) GetMembershipStatus() MembershipStatus {
	m := r.membership
	return MembershipStatus{
		Epoch: m.GetEpoch(), Voters: m.GetIDs(m.Voters), Learners: m.GetIDs(m.Members &^ m.Voters),
		NextIndex:  int(m.NextID),
		IsChanging: r.protocol.IsEpochEnding() || r.protocol.GetCommittedHeader().View < m.FirstView,
	}
}

// SetRegions replaces the regions of the members.
func (r *Replica) SetRegions(regions wire.Regions) {
	r.protocol.SetRegions(regions)
	r.Storage.Log.SetMembership(*r.membership, r.protocol.FindStandbys())
}

// IsStandby reports whether the replica is a learner in a region without a voter.
func (r *Replica) IsStandby() bool { return r.protocol.IsStandby() }

// ChangeMembership makes the primary log change. It has taken effect once GetMembership shows it, and a view change
// may discard it until then.
func (r *Replica) ChangeMembership(change wire.MembershipChange) error {
	builder := &r.builder
	builder.resetQueueOfOldView()
	if err := r.protocol.PrepareMembership(change, builder.getLoggedResults()); err != nil {
		return err
	}
	builder.queue.prepareTimes = append(builder.queue.prepareTimes, &prepareTimes{creationTime: r.getMonotonicTime()})
	return nil
}

// followMembership discards what the components know of the previous member of each slot.
func (r *Replica) followMembership() {
	if r.protocol.IsRemoved() {
		r.fail(ErrRemoved)
	}
	if r.followedMembership == *r.membership {
		return
	}
	changedMask := r.followedMembership.FindChangedSlots(r.membership)
	r.discardPeerReports(changedMask)
	r.monitor.loggedConflictMask &^= changedMask
	r.followedMembership = *r.membership
	r.Storage.Log.SetMembership(*r.membership, r.protocol.FindStandbys())
	if status := r.GetMembershipStatus(); status.Epoch > 0 {
		r.Logger.Info("members", "epoch", status.Epoch, "voters", status.Voters, "learners", status.Learners)
	}
}
