package wire

import (
	"math/bits"
	"slices"
)

// The bounds of the number of voters.
const (
	MinReplicaCount = 3
	MaxReplicaCount = 6
)

const (
	// MaxMemberCount bounds the voters and learners together. Each has a slot below it.
	MaxMemberCount = 12
	// LegacySlotCount is the number of slots in the formats of version 0.4. The others are encoded in extensions.
	LegacySlotCount = 6
	// MaxMemberID bounds the IDs. The ID of a member is its replica index, which no other member has ever had.
	MaxMemberID = 255

	// viewsPerEpoch is decimal, so that an operator can read the epoch from a view.
	viewsPerEpoch = 10_000_000_000
)

// GetSlot returns the slot of the member id. Unlike IDs, slots are used again.
func GetSlot(id int) int { return id % MaxMemberCount }

// GetEpoch returns the epoch of view.
func GetEpoch(view uint64) uint64 { return view / viewsPerEpoch }

// GetNextEpochView returns the lowest view of the epoch after that of view.
func GetNextEpochView(view uint64) uint64 { return (GetEpoch(view) + 1) * viewsPerEpoch }

// Membership decides every quorum and the primary of every view of one epoch.
type Membership struct {
	FirstView uint64 `json:"first_view"`
	// Start is the op that has ended the previous epoch. It is zero in the first epoch of a history.
	Start Position `json:"-"`
	// Members has the Voters and the learners, which count for no quorum.
	Members MemberSet `json:"members"`
	Voters  MemberSet `json:"voters"`
	// NextID exceeds the ID of every present and removed member.
	NextID uint16 `json:"next_id"`
	// IDs and Generations are indexed by slot. Only those generations stay verified when they enter the epoch.
	IDs         [MaxMemberCount]uint8 `json:"ids"`
	Generations RecoveryGenerations   `json:"generations"`
}

// NewMembership returns that of a new cluster of voterCount replicas.
func NewMembership(voterCount int) Membership {
	voters := MemberSet(1)<<voterCount - 1
	m := Membership{Members: voters, Voters: voters, NextID: uint16(voterCount)}
	for id := range min(voterCount, MaxMemberCount) {
		m.IDs[id] = uint8(id)
	}
	return m
}

// IsValid reports whether m has a voter, and each of its members has the slot of its ID.
func (m *Membership) IsValid() bool {
	for slot := range m.Members.IterateSlots {
		if slot >= MaxMemberCount || GetSlot(int(m.IDs[slot])) != slot {
			return false
		}
	}
	return m.Voters != 0 && m.Voters&^m.Members == 0
}

// GetEpoch returns 0 until the first change of the members.
func (m *Membership) GetEpoch() uint64 { return GetEpoch(m.FirstView) }

// HasView reports whether view belongs to the epoch of m.
func (m *Membership) HasView(view uint64) bool { return GetEpoch(view) == m.GetEpoch() }

// GetID returns that of the member in slot, or -1.
func (m *Membership) GetID(slot int) int {
	if !m.Members.Contains(slot) {
		return -1
	}
	return int(m.IDs[slot])
}

// GetIDs returns those of the Members in set, in ascending order.
func (m *Membership) GetIDs(set MemberSet) (ids []int) {
	for slot := range (set & m.Members).IterateSlots {
		ids = append(ids, m.GetID(slot))
	}
	slices.Sort(ids)
	return ids
}

// IsMember reports whether id is a voter or a learner.
func (m *Membership) IsMember(id int) bool { return id >= 0 && m.GetID(GetSlot(id)) == id }

// IsVoter reports whether id is among the Voters.
func (m *Membership) IsVoter(id int) bool { return m.IsMember(id) && m.Voters.Contains(GetSlot(id)) }

// IsRemoved reports whether id is no member of this or any later epoch.
func (m *Membership) IsRemoved(id int) bool { return id < int(m.NextID) && !m.IsMember(id) }

// FindChangedSlots returns the slots whose GetID differs in other.
func (m *Membership) FindChangedSlots(other *Membership) (changed MemberSet) {
	for slot := range MaxMemberCount {
		if m.GetID(slot) != other.GetID(slot) {
			changed |= 1 << slot
		}
	}
	return changed
}

// GetMinority returns the number of Voters that may fail together.
func (m *Membership) GetMinority() int { return m.Voters.GetCount() - m.GetMajority() }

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
