package checker

import "math/bits"

// seatSet has one bit per seat.
type seatSet []uint64

func newSeatSet(seatCount int) seatSet { return make(seatSet, (seatCount+63)/64) }

func (set seatSet) contains(seat uint32) bool { return set[seat/64]&(1<<(seat%64)) != 0 }

func (set seatSet) setMembership(seat uint32, isMember bool) {
	set[seat/64] &^= 1 << (seat % 64)
	if isMember {
		set[seat/64] |= 1 << (seat % 64)
	}
}

// findNext returns the first seat from start whose membership is isMember, or end if there is none before it.
func (set seatSet) findNext(start, end uint32, isMember bool) uint32 {
	for ; start < end; start = start&^63 + 64 {
		word := set[start/64]
		if !isMember {
			word = ^word
		}
		if remaining := word >> (start % 64); remaining != 0 {
			return min(start+uint32(bits.TrailingZeros64(remaining)), end)
		}
	}
	return end
}
