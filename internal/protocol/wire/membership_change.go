package wire

import (
	"errors"
	"fmt"
	"slices"
)

// MembershipChange turns the Membership of Epoch into that of the next epoch. Its lists hold member IDs.
type MembershipChange struct {
	// Epoch makes a concurrent, repeated or delayed change fail.
	Epoch uint64 `json:"epoch"`
	// Add and Remove name learners. So a voter serves the log until an epoch without its vote has committed an op.
	Add     []int `json:"add,omitempty"`
	Remove  []int `json:"remove,omitempty"`
	Promote []int `json:"promote,omitempty"`
	Demote  []int `json:"demote,omitempty"`
}

// ApplyChange returns the members after change, without FirstView, Start and Generations.
func (m *Membership) ApplyChange(change MembershipChange) (Membership, error) {
	ids := slices.Sorted(slices.Values(slices.Concat(change.Add, change.Remove, change.Promote, change.Demote)))
	switch {
	case change.Epoch != m.GetEpoch():
		return Membership{}, fmt.Errorf("the change is for epoch %d, but the cluster is in epoch %d", change.Epoch,
			m.GetEpoch())
	case len(ids) == 0 || len(ids) != len(slices.Compact(ids)):
		return Membership{}, errors.New("the change must name at least one replica, and none twice")
	}
	next := Membership{Members: m.Members, Voters: m.Voters, IDs: m.IDs, NextID: m.NextID}
	for _, id := range slices.Concat(change.Remove, change.Promote) {
		if !m.IsMember(id) || m.IsVoter(id) {
			return Membership{}, fmt.Errorf("replica %d is not a learner", id)
		}
	}
	for _, id := range change.Demote {
		if !m.IsVoter(id) {
			return Membership{}, fmt.Errorf("replica %d is not a voter", id)
		}
		next.Voters &^= 1 << GetSlot(id)
	}
	for _, id := range change.Promote {
		next.Voters |= 1 << GetSlot(id)
	}
	for _, id := range slices.Sorted(slices.Values(change.Add)) {
		if err := next.AddLearner(id); err != nil {
			return Membership{}, err
		}
	}
	for _, id := range change.Remove {
		next.Members &^= 1 << GetSlot(id)
		next.IDs[GetSlot(id)] = 0
	}
	count := next.Voters.GetCount()
	if count > m.Voters.GetCount()+1 {
		// The majority that commits the change is then larger than the next minority, whose disks may become old.
		return Membership{}, fmt.Errorf("the voters would grow from %d to %d, expected one more at a time",
			m.Voters.GetCount(), count)
	}
	return next, CheckVoterCount(count)
}

// AddLearner makes id a member.
func (m *Membership) AddLearner(id int) error {
	switch {
	case id < 0 || id > MaxMemberID:
		return fmt.Errorf("the replica index is %d, expected 0 to %d", id, MaxMemberID)
	case id < int(m.NextID):
		return fmt.Errorf("the replica index is %d, expected at least %d: an index is never used twice", id, m.NextID)
	case m.Members.GetCount() == MaxMemberCount:
		return fmt.Errorf("the cluster has its limit of %d members", MaxMemberCount)
	case m.Members.Contains(GetSlot(id)):
		return fmt.Errorf("replicas %d and %d cannot be members together, because their indexes are equal modulo %d",
			m.GetID(GetSlot(id)), id, MaxMemberCount)
	}
	m.Members |= 1 << GetSlot(id)
	m.IDs[GetSlot(id)], m.NextID = uint8(id), uint16(id+1)
	return nil
}

// CheckVoterCount fails unless a cluster may have count voters.
func CheckVoterCount(count int) error {
	if count < MinReplicaCount || count > MaxReplicaCount {
		return fmt.Errorf("the cluster would have %d voters, expected %d to %d", count,
			MinReplicaCount, MaxReplicaCount)
	}
	return nil
}
