package wire

import (
	"math/bits"
	"slices"
)

// MaxMemberCount bounds the voters and learners of a cluster together. Each has a slot below it.
const MaxMemberCount = MaxReplicaCount

// MemberSet has bit i set for the member in slot i.
type MemberSet uint8

// Contains reports whether slot is in the set.
func (s MemberSet) Contains(slot int) bool { return s&(1<<slot) != 0 }

// GetCount returns the size of the set.
func (s MemberSet) GetCount() int { return bits.OnesCount(uint(s)) }

// GetRank returns the number of slots in the set that are below slot.
func (s MemberSet) GetRank(slot int) int { return (s & (1<<slot - 1)).GetCount() }

// IterateSlots visits the slots in ascending order.
func (s MemberSet) IterateSlots(yield func(int) bool) {
	for s != 0 && yield(bits.TrailingZeros(uint(s))) {
		s &= s - 1
	}
}

// Membership decides every quorum and the primary of every view.
type Membership struct {
	// Members has the Voters and the learners, which count for no quorum.
	Members, Voters MemberSet
}

// NewMembership returns that of a new cluster of voterCount replicas.
func NewMembership(voterCount int) Membership {
	voters := MemberSet(1)<<voterCount - 1
	return Membership{Members: voters, Voters: voters}
}

// GetMajority returns the size of the smallest majority of the Voters.
func (m *Membership) GetMajority() int { return m.Voters.GetCount()/2 + 1 }

// CountVoters returns the number of Voters in set.
func (m *Membership) CountVoters(set MemberSet) int { return (set & m.Voters).GetCount() }

// HasMajority reports whether set includes a majority of the Voters.
func (m *Membership) HasMajority(set MemberSet) bool { return m.CountVoters(set) >= m.GetMajority() }

// IntersectsEveryMajority reports whether the Voters outside set are no majority.
func (m *Membership) IntersectsEveryMajority(set MemberSet) bool { return !m.HasMajority(^set) }

// HasAllVoters reports whether set includes the Voters.
func (m *Membership) HasAllVoters(set MemberSet) bool { return m.Voters&^set == 0 }

// FindMajorityOp returns the highest op that a majority has reached. ops is indexed by slot.
func (m *Membership) FindMajorityOp(ops *[MaxMemberCount]uint64) uint64 {
	voterOps := make([]uint64, 0, MaxMemberCount)
	for slot := range m.Voters.IterateSlots {
		voterOps = append(voterOps, ops[slot])
	}
	slices.Sort(voterOps)
	return voterOps[len(voterOps)-m.GetMajority()]
}

// GetPrimary returns the slot of the voter that leads view.
func (m *Membership) GetPrimary(view uint64) int {
	voters := m.Voters
	for range view % uint64(voters.GetCount()) {
		voters &= voters - 1
	}
	return bits.TrailingZeros(uint(voters))
}
