package inventory

import "github.com/palomar-seats/packlog/internal/protocol/wire"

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
