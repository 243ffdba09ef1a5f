package inventory

import "github.com/palomar-seats/packlog/internal/ticketing/admission"

// countLargeSection adds difference to the count of a section if it is large. A section's slots never shrink
// before its deletion.
func (m *Machine) countLargeSection(s *section, difference int32) {
	if s.SlotCount > admission.LargeSectionSeatCount && m.hasRule(ruleUnsharedWorkBudget) {
		bitIndex := admission.GetSectionBitIndex(uint32(s.Key>>32), uint32(s.Key))
		m.idHeader.mutate(0).LargeSectionCounts[bitIndex] += difference
	}
}

// GetWeightHint returns a mask with the admission.GetSectionBitIndex of each large section.
func (m *Machine) GetWeightHint() (mask uint64) {
	for bitIndex, count := range &m.idHeader.get(0).LargeSectionCounts {
		mask |= uint64(toBit(count != 0)) << bitIndex
	}
	return mask
}
