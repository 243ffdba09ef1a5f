package inventory

import (
	"cmp"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/palomar-seats/packlog/reservation"
)

// This file builds the indexedSection of a section.

// getIndexedSection indexes a seated section, unless it is indexed.
func (m *Machine) getIndexedSection(sectionIndex uint32) *indexedSection {
	if indexed := getOptional(m.seatIndex.sections, sectionIndex); indexed != nil {
		return indexed
	}
	indexed := m.buildIndexedSection(sectionIndex)
	m.seatIndex.sections = setOptional(m.seatIndex.sections, sectionIndex, indexed)
	return indexed
}

// classPart is a counterPart whose counter does not exist yet.
type classPart struct {
	seats uint64
	key   uint32 // The code of the counter, and the group in the low 16 bits.
}

func makeClassPart(seats uint64, code reservation.ClassCode, group uint32) classPart {
	return classPart{seats, uint32(code)<<16 | group}
}

func (part classPart) getCode() reservation.ClassCode { return reservation.ClassCode(part.key >> 16) }

// appendClassParts appends the parts of one group of s.
func (m *Machine) appendClassParts(parts []classPart, s *section, group uint32) []classPart {
	const classMask = 1<<classBitCount - 1
	existingBits := getExistingSeats(s.Capacity, group)
	if !s.HasClasses {
		return append(parts, makeClassPart(existingBits, 0, group))
	}
	for _, mask := range [...]reservation.ClassCode{classMask &^ reservation.ClassPriceLevelMask, classMask} {
		for remaining := existingBits; remaining != 0; {
			seat := group*groupSize + uint32(bits.TrailingZeros64(remaining))
			code := m.getSeatClass(s, seat) & mask
			seats := m.findSelectedSeats(s, seat, classFilter{code, mask})
			if mask != classMask || code.GetPriceLevelNumber() != 0 {
				parts = append(parts, makeClassPart(seats, code, group))
			}
			remaining &^= seats
		}
	}
	return parts
}

var zeroSlots [groupSize]slot

func (m *Machine) buildIndexedSection(sectionIndex uint32) *indexedSection {
	s, parts := m.sections.get(sectionIndex), m.seatIndex.partBuffer[:0]
	groupCount := roundUp(s.Capacity, groupSize) / groupSize
	for group := range groupCount {
		parts = m.appendClassParts(parts, s, group)
	}
	m.seatIndex.partBuffer = parts
	slices.SortFunc(parts, func(first, second classPart) int { return cmp.Compare(first.key, second.key) })
	counterCount := uint32(0)
	for index, part := range parts {
		counterCount += toBit(index == 0 || part.getCode() != parts[index-1].getCode())
	}
	indexed := m.seatIndex.allocateSection(counterCount, groupCount, uint32(len(parts)))
	indexed.addParts(sectionIndex, parts)
	indexed.linkParts(s.Capacity)
	for group := range groupCount {
		states := seatStates{free: ^uint64(0)}
		// Before its sale a section has only zero slots, which one comparison finds.
		if *(*[groupSize]slot)(m.slots.getRange(s.FirstSlot+group*groupSize, groupSize)) != zeroSlots {
			states = m.readGroupStates(sectionGroup{sectionIndex, group})
		}
		indexed.groups[group].gapBefore = m.slotGroups.get(s.FirstSlot/groupSize + group).GapBefore
		indexed.setSeatStates(group, states)
	}
	return indexed
}

func (index *seatIndex) allocateSection(counterCount, groupCount, partCount uint32) *indexedSection {
	const partSize = unsafe.Sizeof(counterPart{})
	groupsOffset := unsafe.Sizeof(indexedSection{}) + uintptr(counterCount)*unsafe.Sizeof(classCounter{})
	partsOffset := groupsOffset + uintptr(groupCount+groupCount%2)*unsafe.Sizeof(indexedGroup{})
	// The minimum keeps the first element of each empty array within the allocation.
	size := max(partsOffset+uintptr(partCount)*partSize, groupsOffset+unsafe.Sizeof(classCounter{}))
	memory := allocateSlice[byte](index, int(size))
	indexed := (*indexedSection)(unsafe.Pointer(&memory[0]))
	indexed.counterCount, indexed.size = counterCount, len(memory)
	indexed.groups = unsafe.Slice((*indexedGroup)(unsafe.Pointer(&memory[groupsOffset])), groupCount)
	indexed.parts = unsafe.Slice((*counterPart)(unsafe.Pointer(&memory[partsOffset])), partCount)
	return indexed
}

// addParts sets the parts and the counters from the sorted parts.
func (indexed *indexedSection) addParts(sectionIndex uint32, parts []classPart) {
	counters, counterIndex := indexed.getCounters(), -1
	for index, part := range parts {
		if index == 0 || part.getCode() != parts[index-1].getCode() {
			counterIndex++
			offset := uintptr(unsafe.Pointer(&indexed.parts[index])) - uintptr(unsafe.Pointer(indexed))
			counters[counterIndex] = classCounter{
				code: part.getCode(), firstPart: uint32(index), sectionIndex: sectionIndex, section: indexed,
				partsOffset: uint32(offset),
			}
		}
		counters[counterIndex].capacity += countBits(part.seats)
		counters[counterIndex].partEnd = uint32(index + 1)
		indexed.parts[index] = counterPart{seats: part.seats, group: uint16(part.key), links: uint32(counterIndex)}
	}
}

// linkParts makes the list of each group.
func (indexed *indexedSection) linkParts(capacity uint32) {
	firstPart := 0
	if counters := indexed.getCounters(); len(counters) != 0 && counters[0].capacity == capacity {
		indexed.hasWholeCounter, firstPart = true, len(indexed.groups)
	}
	for index := firstPart; index < len(indexed.parts); index++ {
		part := &indexed.parts[index]
		group := &indexed.groups[part.group]
		part.links, group.firstPart = part.links|group.firstPart<<classBitCount, uint32(index+1)
	}
}
