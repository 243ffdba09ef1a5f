package inventory

import (
	"math/bits"

	"github.com/palomar-seats/packlog/reservation"
)

// This file finds adjacent free seats. A block is a maximal range of them. A search tests the 64
// seats of a group at once, and skips each span in which an equal search has failed since the span
// last changed (journal/checks/103-release-review.md).

const (
	spanGroupCount = 16
	spanSize       = spanGroupCount * groupSize
)

// blockFit says which blocks a search accepts.
type blockFit int

const (
	fitWithoutSingleSeat blockFit = iota // The order fills the block exactly or leaves at least two seats.
	fitAny
	blockFitCount
)

// buildTakenBits makes a refreshed section searchable, unless it already is.
func (m *Machine) buildTakenBits(sectionIndex uint32) {
	if m.sections.get(sectionIndex).HasTakenBits {
		return
	}
	s := m.sections.mutate(sectionIndex)
	m.work.scanWork += int64(s.Capacity) * workPerScannedSeat
	for slotIndex := s.FirstSlot; slotIndex < s.FirstSlot+s.Capacity; slotIndex += groupSize {
		if takenBits := m.findExpiryBits(slotIndex, m.now, expirySold); takenBits != 0 {
			m.slotGroups.mutate(slotIndex / groupSize).Taken = takenBits
		}
	}
	s.HasTakenBits = true
	m.resetSearchHints(s, 0, s.Capacity)
}

func (m *Machine) getSearchHints(s *section) []searchHint {
	return m.searchHints.getRange(s.FirstSlot/groupSize, roundUp(s.Capacity, spanSize)/spanSize)
}

// resetSearchHints follows every change to the taken bits, gaps or existence of count seats.
func (m *Machine) resetSearchHints(s *section, firstSeat, count uint32) {
	if !s.HasTakenBits {
		return
	}
	// Whether a block fits depends on the seat before it and on its first quantity+2 seats.
	firstStart := firstSeat - min(firstSeat, reservation.MaxQuantity+1)
	endStart := min(firstSeat+count+1, s.SlotCount)
	for span := firstStart / spanSize; span*spanSize < endStart; span++ {
		*m.searchHints.mutate(s.FirstSlot/groupSize + span) = searchHint{}
	}
}

// findAdjacentSeats returns the start of the first block that quantity seats fill exactly or leave
// at least two seats of, or else of the first block that is one seat longer. The section s is
// refreshed and has its taken bits.
func (m *Machine) findAdjacentSeats(s *section, quantity uint) (firstSeat uint32, isFound bool) {
	bitmap, hints, quantityBit := m.getSeatBitmap(s), m.getSearchHints(s), uint64(1)<<(quantity-1)
	for fit := range blockFitCount {
		m.work.scanWork += int64(len(hints))
		for span := range hints {
			if hints[span].FailedQuantities[fit]&quantityBit != 0 {
				continue
			}
			m.work.scanWork += getSpanSearchWork(quantity)
			firstSeat, isFound = bitmap.findBlock(span, quantity, fit)
			if isFound {
				return firstSeat, true
			}
			// This write bypasses the undo log, so that failing chains do not repeat the search. If
			// the chain has changed the span, the rollback of resetSearchHints overwrites the bit.
			m.searchHints.array.Mutate(int(s.FirstSlot/groupSize) + span).FailedQuantities[fit] |= quantityBit
		}
	}
	return 0, false
}

// seatBitmap reads the slot groups of one section.
type seatBitmap struct {
	groups        []slotGroup
	lastGroupMask uint64 // The seats of the last group that are within the capacity.
}

func (m *Machine) getSeatBitmap(s *section) seatBitmap {
	return seatBitmap{
		groups:        m.slotGroups.getRange(s.FirstSlot/groupSize, roundUp(s.Capacity, groupSize)/groupSize),
		lastGroupMask: ^uint64(0) >> (-s.Capacity % groupSize),
	}
}

// readGroup returns the free seats of a group, and those of them that continue a block instead of
// starting one. previousFree is the free seats of the previous group.
func (b seatBitmap) readGroup(group int, previousFree uint64) (free, continuations uint64) {
	if uint(group) >= uint(len(b.groups)) {
		return 0, 0
	}
	free = ^b.groups[group].Taken
	if group == len(b.groups)-1 {
		free &= b.lastGroupMask
	}
	return free, free & (free<<1 | previousFree>>63) &^ b.groups[group].GapBefore
}

// findBlock returns the first block that starts in span and fits quantity seats.
func (b seatBitmap) findBlock(span int, quantity uint, fit blockFit) (firstSeat uint32, isFound bool) {
	firstGroup := span * spanGroupCount
	previousFree, _ := b.readGroup(firstGroup-1, 0)
	nextFree, nextContinuations := b.readGroup(firstGroup, previousFree)
	for group := firstGroup; group < min(firstGroup+spanGroupCount, len(b.groups)); group++ {
		starts, low := nextFree&^nextContinuations, nextContinuations
		nextFree, nextContinuations = b.readGroup(group+1, nextFree)
		// After the loop, bit i of low says whether seat i+quantity continues a block.
		high := nextContinuations
		for distance := uint(1); starts != 0; distance++ {
			low, high = low>>1|high<<63, high>>1
			if distance == quantity {
				break
			}
			starts &= low
		}
		if starts != 0 && fit == fitWithoutSingleSeat {
			if quantity == groupSize {
				_, high = b.readGroup(group+2, nextFree)
			}
			leavesSingle := low &^ (low>>1 | high<<63)
			starts &^= leavesSingle
		}
		if starts != 0 {
			return uint32(group*groupSize + bits.TrailingZeros64(starts)), true
		}
	}
	return 0, false
}
