package inventory

import "github.com/palomar-seats/packlog/reservation"

// This file allocates sections as wire.RulesVersion0 does: from the end of each table, without reuse.
// Only the replay of a log of that version runs it.

func (m *Machine) insertSectionVersion0(created section) reservation.Status {
	owner, header, id := m.shows.entries.mutate(created.Show), m.header.mutate(0), uint32(created.Key)
	if int(header.SectionCount) == m.limits.MaxSectionCount {
		return reservation.StatusStateFull
	}
	isAllocated := m.allocateSectionIndexesVersion0(owner, id+1)
	if !isAllocated {
		return reservation.StatusStateFull
	}
	if !created.IsPool {
		if status := m.allocateSlotsVersion0(&created, created.Capacity); status != reservation.StatusOK {
			return status
		}
	}
	header.SectionCount++
	*m.sections.mutate(header.SectionCount) = created
	m.registerSection(created.Show, id, header.SectionCount)
	return reservation.StatusOK
}

// allocateSectionIndexesVersion0 makes room for the section IDs below count in the mutable show, or
// reports false.
func (m *Machine) allocateSectionIndexesVersion0(owner *show, count uint32) bool {
	if count <= owner.SectionIndexCount {
		return true
	}
	count, first := max(count, 2*owner.SectionIndexCount), m.header.get(0).SectionIndexEnd
	if int(first+count) > m.limits.getSectionIndexCount() {
		return false
	}
	m.header.mutate(0).SectionIndexEnd += count
	moveElements(&m.sectionIndexes, first, owner.FirstSectionIndex, owner.SectionIDEnd)
	owner.FirstSectionIndex, owner.SectionIndexCount = first, count
	return true
}

// allocateSlotsVersion0 makes room for capacity seats in the mutable section s.
func (m *Machine) allocateSlotsVersion0(s *section, capacity uint32) reservation.Status {
	if capacity <= s.SlotCount {
		return reservation.StatusOK
	}
	firstSlot, slotCount := m.header.get(0).SlotEnd, computeSlotCount(s, capacity)
	if int(firstSlot+slotCount) > m.limits.MaxSeatCount+m.limits.MaxSectionCount*groupSize {
		return reservation.StatusStateFull
	}
	m.header.mutate(0).SlotEnd += slotCount
	moveElements(&m.slots.table, firstSlot, s.FirstSlot, s.SlotCount)
	moveElements(&m.slotLabels, firstSlot, s.FirstSlot, s.SlotCount)
	moveElements(&m.slotGroups, firstSlot/groupSize, s.FirstSlot/groupSize, s.SlotCount/groupSize)
	m.extendRows(s, firstSlot, slotCount)
	return reservation.StatusOK
}

// moveElements moves count elements to a range of zeros, and leaves zeros behind.
func moveElements[T comparable](t *table[T], to, from, count uint32) {
	var zero T
	for offset, element := range t.getRange(from, count) {
		if element != zero {
			*t.mutate(to + uint32(offset)) = element
			*t.mutate(from + uint32(offset)) = zero
		}
	}
}
