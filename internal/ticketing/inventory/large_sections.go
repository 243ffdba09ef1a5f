package inventory

import "github.com/palomar-seats/packlog/internal/protocol/wire"

// countLargeSection adds difference to the count of a section if it is large. A section's slots never shrink
// before its deletion.
func (m *Machine) countLargeSection(s *section, difference int32) {
	if s.SlotCount > wire.LargeSectionSeatCount && m.hasRule(ruleUnsharedWorkBudget) {
		m.idHeader.mutate(0).LargeSectionCounts[wire.GetSectionBitIndex(uint32(s.Key>>32), uint32(s.Key))] += difference
	}
}

// GetLargeSectionMask returns wire.GatewayStatus.LargeSectionMask.
func (m *Machine) GetLargeSectionMask() (mask uint64) {
	for bitIndex, count := range &m.idHeader.get(0).LargeSectionCounts {
		mask |= uint64(toBit(count != 0)) << bitIndex
	}
	return mask
}
