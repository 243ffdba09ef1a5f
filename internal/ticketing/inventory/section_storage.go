package inventory

import (
	"iter"
	"math/bits"

	"github.com/palomar-seats/packlog/reservation"
)

// This file allocates the records of sections: the entry, its index by ID, and its slots.

const (
	// A show's range of sectionIndexes covers at most sectionIndexesPerSection IDs for each of its
	// sections, and at most maxDenseIDCount. A higher ID costs a hash lookup.
	maxDenseIDCount = 4096
	// sectionIndexesPerUnit is the unit of capacityState.sectionAllocator.
	sectionIndexesPerUnit = 16
)

// countSeats initializes the seat counts of the shows that wire.RulesVersion0 has created.
func (m *Machine) countSeats() {
	m.capacity.mutate(0).HasSeatCounts = 1
	for index := range m.header.get(0).SectionCount {
		if s := m.sections.get(index + 1); !s.IsPool {
			m.changeSeatCount(s.Show, 0, s.Capacity)
		}
	}
}

func (m *Machine) changeSeatCount(showIndex, oldCapacity, newCapacity uint32) {
	m.capacity.mutate(0).SeatCount += newCapacity - oldCapacity
	m.showExtensions.mutate(showIndex).SeatCount += newCapacity - oldCapacity
}

// insertSection adds a section that its show lacks.
func (m *Machine) insertSection(created section) reservation.Status {
	if !m.hasRoom(reservation.TableSections, 1) {
		return m.rejectAsFull(reservation.TableSections)
	}
	if !created.IsPool {
		capacity := created.Capacity
		created.Capacity = 0
		if status := m.growSection(&created, capacity); status != reservation.StatusOK {
			return status
		}
	}
	m.addReclamationShare(stepsPerNewSection)
	index := m.allocateSection()
	*m.sections.mutate(index) = created
	m.discardIndexedSection(index)
	m.registerSection(created.Show, uint32(created.Key), index)
	return reservation.StatusOK
}

func (m *Machine) allocateSection() uint32 {
	index := m.capacity.get(0).FreeSection
	if index == 0 {
		m.header.mutate(0).SectionCount++
		return m.header.get(0).SectionCount
	}
	capacity := m.capacity.mutate(0)
	capacity.FreeSection = m.sections.get(index).NextFree
	capacity.FreeSectionCount--
	return index
}

func (m *Machine) releaseSection(index uint32) {
	m.discardIndexedSection(index)
	clearElement(&m.sectionRankings, index)
	clearElement(&m.formerGroups, index)
	capacity := m.capacity.mutate(0)
	*m.sections.mutate(index) = section{NextFree: capacity.FreeSection}
	capacity.FreeSection = index
	capacity.FreeSectionCount++
}

// registerSection makes findSectionIndex return sectionIndex.
func (m *Machine) registerSection(showIndex, id, sectionIndex uint32) {
	owner := m.shows.entries.mutate(showIndex)
	owner.SectionCount++
	m.indexNewID(getSectionIDs(showIndex), id)
	owner.SectionIDEnd = max(owner.SectionIDEnd, id+1)
	if id >= owner.SectionIndexCount && id < min(maxDenseIDCount, owner.SectionCount*sectionIndexesPerSection) {
		m.growSectionIndexes(owner, max(sectionIndexesPerUnit, uint32(1)<<bits.Len32(id)))
	}
	if id < owner.SectionIndexCount {
		*m.sectionIndexes.mutate(owner.FirstSectionIndex + id) = sectionIndex
		return
	}
	key, extension := makeKey(showIndex, id), m.showExtensions.mutate(showIndex)
	index, entry := m.sparseSections.insert(m.hashKey(key))
	*entry = sparseSection{Key: key, Section: sectionIndex, Next: extension.FirstSparseSection}
	extension.FirstSparseSection = index
}

func countUnits(indexCount uint32) uint32 {
	return (indexCount + sectionIndexesPerUnit - 1) / sectionIndexesPerUnit
}

// growSectionIndexes moves the mutable show's range to one of count elements, if there is room.
func (m *Machine) growSectionIndexes(owner *show, count uint32) {
	endUnit := countUnits(m.header.get(0).SectionIndexEnd)
	firstUnit, endUnit, isAllocated := m.sectionAllocator.allocate(count/sectionIndexesPerUnit, endUnit)
	if !isAllocated {
		return
	}
	m.header.mutate(0).SectionIndexEnd = endUnit * sectionIndexesPerUnit
	first := firstUnit * sectionIndexesPerUnit
	if oldCount := owner.SectionIndexCount; oldCount != 0 {
		oldIndexes := m.sectionIndexes.mutateRange(owner.FirstSectionIndex, oldCount)
		copy(m.sectionIndexes.mutateRange(first, oldCount), oldIndexes)
		clear(oldIndexes)
		m.releaseSectionIndexes(owner)
	}
	owner.FirstSectionIndex, owner.SectionIndexCount = first, count
}

// releaseSectionIndexes frees the whole units of a show's range, which is zero. Only the ranges of
// wire.RulesVersion0 have partial units.
func (m *Machine) releaseSectionIndexes(owner *show) {
	firstUnit := countUnits(owner.FirstSectionIndex)
	unitEnd := (owner.FirstSectionIndex + owner.SectionIndexCount) / sectionIndexesPerUnit
	if firstUnit < unitEnd {
		header := m.header.mutate(0)
		usedUnitCount := m.sectionAllocator.release(firstUnit, unitEnd-firstUnit, countUnits(header.SectionIndexEnd))
		header.SectionIndexEnd = usedUnitCount * sectionIndexesPerUnit
	}
}

// findSectionIndex returns the index of a show's section, or 0.
func (m *Machine) findSectionIndex(showIndex, id uint32) uint32 {
	if owner := m.shows.entries.get(showIndex); id < owner.SectionIndexCount {
		if index := *m.sectionIndexes.get(owner.FirstSectionIndex + id); index != 0 {
			return index
		}
	}
	key := makeKey(showIndex, id)
	index := m.sparseSections.findFirst(m.hashKey(key))
	for index != 0 && m.sparseSections.entries.get(index).Key != key {
		index = m.sparseSections.findNext(index)
	}
	return m.sparseSections.entries.get(index).Section
}

// iterateSections yields the index of each section of a show.
func (m *Machine) iterateSections(showIndex uint32) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		owner := m.shows.entries.get(showIndex)
		for _, index := range m.sectionIndexes.getRange(owner.FirstSectionIndex, owner.SectionIndexCount) {
			if index != 0 && !yield(index) {
				return
			}
		}
		for index := m.showExtensions.get(showIndex).FirstSparseSection; index != 0; {
			entry := m.sparseSections.entries.get(index)
			if !yield(entry.Section) {
				return
			}
			index = entry.Next
		}
	}
}

// growSection raises the capacity of the mutable seated section s. A section that outgrows its slots
// moves to at least twice as many, so that repeated growth copies each slot twice on average.
func (m *Machine) growSection(s *section, capacity uint32) reservation.Status {
	if !m.hasRoom(reservation.TableSeats, capacity-s.Capacity) {
		return m.rejectAsFull(reservation.TableSeats)
	}
	restoredBlockCount := m.countBlockedSlots(s, s.Capacity, min(capacity, s.SlotCount))
	if capacity > s.SlotCount {
		isMoved := m.moveSlots(s, computeSlotCount(s, capacity))
		if !isMoved {
			return m.rejectAsFull(reservation.TableSeatSlots)
		}
	}
	if restoredBlockCount != 0 && m.hasRule(ruleRestoredBlocks) {
		m.markBlockedSlots(s, s.Capacity, capacity)
	}
	m.changeSeatCount(s.Show, s.Capacity, capacity)
	s.Capacity = capacity
	s.BlockedCount += restoredBlockCount
	return reservation.StatusOK
}

func computeSlotCount(s *section, capacity uint32) uint32 {
	return max(roundUp(capacity, groupSize), min(2*s.SlotCount, reservation.MaxSectionCapacity))
}

// moveSlots copies the mutable section s to slotCount new slots, or reports false. reclaimDeleted
// clears the old ones.
func (m *Machine) moveSlots(s *section, slotCount uint32) bool {
	if !m.hasRoom(reservation.TableSeatSlots, slotCount) {
		return false
	}
	endGroup := m.header.get(0).SlotEnd / groupSize
	firstGroup, endGroup, isAllocated := m.groupAllocator.allocate(slotCount/groupSize, endGroup)
	if !isAllocated {
		return false
	}
	m.header.mutate(0).SlotEnd = endGroup * groupSize
	firstSlot, old := firstGroup*groupSize, groupRange{First: s.FirstSlot / groupSize, Count: s.SlotCount / groupSize}
	if old.Count != 0 {
		copy(m.slots.mutateZeroRange(firstSlot, s.SlotCount), m.slots.getRange(s.FirstSlot, s.SlotCount))
		copy(m.slotLabels.mutateZeroRange(firstSlot, s.SlotCount), m.slotLabels.getRange(s.FirstSlot, s.SlotCount))
		copy(m.slotGroups.mutateZeroRange(firstGroup, old.Count), m.slotGroups.getRange(old.First, old.Count))
		if s.HasClasses {
			copy(m.classGroups.mutateZeroRange(firstGroup, old.Count), m.classGroups.getRange(old.First, old.Count))
		}
		capacity := m.capacity.mutate(0)
		*m.retiredRanges.mutate(capacity.RetiredRangeCount) = old
		capacity.RetiredRangeCount++
	}
	m.extendRows(s, firstSlot, slotCount)
	return true
}

// extendRows assigns slotCount slots from firstSlot to the mutable section s, and marks the start of
// each row in the slots that it gains.
func (m *Machine) extendRows(s *section, firstSlot, slotCount uint32) {
	oldSlotCount, rowLength := s.SlotCount, uint32(s.RowLength)
	m.countLargeSection(s, -1)
	s.FirstSlot, s.SlotCount = firstSlot, slotCount
	m.countLargeSection(s, 1)
	if rowLength == 0 {
		return
	}
	var rowStarts uint64 // Of a group whose first seat starts a row.
	for seat := uint32(0); seat < groupSize; seat += rowLength {
		rowStarts |= 1 << seat
	}
	groups := m.slotGroups.mutateZeroRange((firstSlot+oldSlotCount)/groupSize, (slotCount-oldSlotCount)/groupSize)
	// distance runs from the first seat of a group to the next start of a row.
	distance, step := roundUp(oldSlotCount, rowLength)-oldSlotCount, groupSize%rowLength
	for index := range groups {
		groups[index].GapBefore = rowStarts << distance
		if distance < step {
			distance += rowLength
		}
		distance -= step
	}
}

// releaseLastGroup clears and frees the last slot group of a range. It writes no element that is
// already zero, so memory that was never touched does not become resident.
func (m *Machine) releaseLastGroup(groups groupRange) {
	group := groups.First + groups.Count - 1
	if [groupSize]slot(m.slots.getRange(group*groupSize, groupSize)) != [groupSize]slot{} {
		clear(m.slots.mutateRange(group*groupSize, groupSize))
	}
	if [groupSize]uint32(m.slotLabels.getRange(group*groupSize, groupSize)) != [groupSize]uint32{} {
		clear(m.slotLabels.mutateRange(group*groupSize, groupSize))
	}
	clearElement(&m.slotGroups, group)
	clearElement(&m.classGroups, group)
	clearElement(&m.searchHints, group)
	header := m.header.mutate(0)
	header.SlotEnd = m.groupAllocator.release(group, 1, header.SlotEnd/groupSize) * groupSize
}
