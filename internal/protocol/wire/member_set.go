package wire

import "math/bits"

// MemberSet has bit i set for the member in slot i.
type MemberSet uint16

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
