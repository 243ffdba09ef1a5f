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

func (s *section) isLargeAndClassified() bool {
	return s.HasClasses && s.SlotCount > admission.LargeClassifiedSectionSeatCount
}

// recordClassifiedSection adds section m.lastSection to the weight hint if its filtered scans are expensive.
func (m *Machine) recordClassifiedSection() {
	if s := m.sections.get(m.lastSection); s.isLargeAndClassified() {
		m.largeClassifiedSections[admission.GetSectionBitIndex(uint32(s.Key>>32), uint32(s.Key))] = m.lastSection
	}
}

// GetWeightHint returns a mask with the admission.GetSectionBitIndex of each large section.
func (m *Machine) GetWeightHint() (mask uint64) {
	for bitIndex, count := range &m.idHeader.get(0).LargeSectionCounts {
		isLarge := count != 0 || m.sections.get(m.largeClassifiedSections[bitIndex]).isLargeAndClassified()
		mask |= uint64(toBit(isLarge)) << bitIndex
	}
	return mask
}
