package inventory

import (
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/statestore"
)

// ruleRemovedBlocks keeps the block of a seat that a capacity reduction removes, so that the seat returns blocked.
// section.BlockedCount counts only the seats below the capacity.
const ruleRemovedBlocks = rule(wire.RulesVersion4)

// countBlockedSlots counts the blocked slots of section s from firstSeat below endSeat.
func (m *Machine) countBlockedSlots(s *section, firstSeat, endSeat uint32) (blockedCount uint32) {
	for _, seatSlot := range m.slots.getRange(s.FirstSlot+firstSeat, endSeat-firstSeat) {
		blockedCount += toBit(seatSlot.Expiry == expiryBlocked)
	}
	return blockedCount
}

// markBlockedSlots sets the taken bits of the blocked slots of section s from firstSeat below endSeat. buildTakenBits
// omits the removed seats.
func (m *Machine) markBlockedSlots(s *section, firstSeat, endSeat uint32) {
	for seat := firstSeat &^ (groupSize - 1); seat < endSeat && s.HasTakenBits; seat += groupSize {
		group := (s.FirstSlot + seat) / groupSize
		blockedBits := m.findExpiryBits(s.FirstSlot+seat, expiryBlocked-1, expiryBlocked)
		if blockedBits&^m.slotGroups.get(group).Taken != 0 {
			m.slotGroups.mutate(group).Taken |= blockedBits
		}
	}
}

const blockRepairArrayID = 271

// newBlockRepairTable returns one element, which is set once repairBlockedSeats has run.
func newBlockRepairTable(store *statestore.Store, undo *undoLog) table[bool] {
	return newTable[bool](&tableFactory{store: store, undo: undo, lastID: blockRepairArrayID - 1}, 1)
}

// repairBlockedSeats runs in the first prepare with ruleRestoredBlocks. Until then a seat could return blocked without
// its taken bit, and a search could then take it without lowering section.BlockedCount.
func (m *Machine) repairBlockedSeats() {
	*m.hasRepairedBlocks.mutate(0) = true
	for index := uint32(1); index <= m.header.get(0).SectionCount; index++ {
		s := m.sections.get(index)
		if !s.HasTakenBits || s.BlockedCount == 0 || m.isShowDeleted(s.Show) {
			continue
		}
		m.markBlockedSlots(s, 0, s.Capacity)
		m.resetSearchHints(s, 0, s.Capacity)
		if blockedCount := m.countBlockedSlots(s, 0, s.Capacity); blockedCount != s.BlockedCount {
			m.sections.mutate(index).BlockedCount = blockedCount
		}
	}
}
