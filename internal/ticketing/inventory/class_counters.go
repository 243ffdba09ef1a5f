package inventory

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/palomar-seats/packlog/reservation"
)

// indexedSection is the part of the seatIndex for one seated section.
type indexedSection struct {
	// counterStorage backs counters in most sections, so that one step of the prefetcher covers a count.
	counterStorage [3]classCounter
	counters       []classCounter // In ascending order of code.
	groups         []indexedGroup
	parts          []counterPart // Ordered by counter, then by group.
	// partIndexes has the indexes of parts, ordered by group.
	partIndexes []uint32
	_           [32]byte // The allocator aligns a whole number of cache lines.
}

// seatStates describes the slots of one group. A seat without a bit is held.
type seatStates struct {
	free, sold, blocked uint64
	earliestExpiry      uint32 // A lower bound for the held seats, or 0.
}

type indexedGroup struct {
	seatStates
	gapBefore          uint64
	firstPart, partEnd uint32 // A range of partIndexes.
}

// classCounter counts the seats of a section that a best available hold with code selects. So price level 0 stands
// for all levels, and a seat with a level is in two counters.
type classCounter struct {
	code reservation.ClassCode
	// blockBound is an upper bound of the longest block, of which at most reservation.MaxQuantity seats count. A failed
	// search lowers it.
	blockBound                    uint8
	treeMask                      uint8 // The orderings in which class has a tree.
	capacity, free, sold, blocked uint32
	earliestExpiry                uint32 // A lower bound for the held seats, or 0.
	firstPart, partEnd            uint32 // A range of parts.
	sectionIndex                  uint32
	leaves                        [orderingCount]uint16 // The counter's leaf in each of class.trees.
	class                         *indexedClass         // nil until the show is indexed.
	section                       *indexedSection
	parts                         *counterPart // Element firstPart of section.parts.
}

// counterPart has the seats of one counter in one group.
type counterPart struct {
	seats          uint64
	group, counter uint16
	// blockBound is that of the blocks that start in the part.
	blockBound uint8
	// singleSeatQuantity, unless it is 0, leaves a single seat in each of those blocks that it fits.
	singleSeatQuantity uint8
}

// mayFit reports false only if no block that starts in the part fits quantity seats without leaving a single one.
func (part *counterPart) mayFit(quantity uint8) bool {
	return part.blockBound >= quantity && part.singleSeatQuantity != quantity
}

func (states *seatStates) addSeats(seatBits uint64, expiry, now uint32) {
	switch {
	case expiry <= now:
		states.free |= seatBits
	case expiry == expirySold:
		states.sold |= seatBits
	case expiry == expiryBlocked:
		states.blocked |= seatBits
	default:
		states.earliestExpiry = getEarlier(states.earliestExpiry, expiry)
	}
}

func (m *Machine) readGroupStates(source sectionGroup) (states seatStates) {
	firstSlot := m.sections.get(source.sectionIndex).FirstSlot + source.group*groupSize
	// This is addSeats for each seat, without a branch.
	nextSecond := m.now + 1
	minDelay := expiryBlocked - nextSecond // The delay of a free seat wraps around to a higher value.
	for offset, seatSlot := range m.slots.getRange(firstSlot, groupSize) {
		states.free |= uint64(toBit(seatSlot.Expiry <= m.now)) << (offset % groupSize)
		states.sold |= uint64(toBit(seatSlot.Expiry == expirySold)) << (offset % groupSize)
		states.blocked |= uint64(toBit(seatSlot.Expiry == expiryBlocked)) << (offset % groupSize)
		minDelay = min(minDelay, seatSlot.Expiry-nextSecond)
	}
	if nextSecond+minDelay != expiryBlocked {
		states.earliestExpiry = nextSecond + minDelay
	}
	return states
}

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
	seats    uint64
	code     reservation.ClassCode
	group    uint16
	position uint32 // In indexedSection.partIndexes.
}

// appendClassParts appends the parts of one group of s.
func (m *Machine) appendClassParts(parts []classPart, s *section, group uint32) []classPart {
	const classMask = 1<<classBitCount - 1
	existingBits := uint64(1)<<min(s.Capacity-group*groupSize, groupSize) - 1
	if !s.HasClasses {
		return append(parts, classPart{existingBits, 0, uint16(group), uint32(len(parts))})
	}
	for _, mask := range [...]reservation.ClassCode{classMask &^ reservation.ClassPriceLevelMask, classMask} {
		for remaining := existingBits; remaining != 0; {
			seat := group*groupSize + uint32(bits.TrailingZeros64(remaining))
			code := m.getSeatClass(s, seat) & mask
			seats := m.findSelectedSeats(s, seat, classFilter{code, mask})
			if mask != classMask || code.GetPriceLevelNumber() != 0 {
				parts = append(parts, classPart{seats, code, uint16(group), uint32(len(parts))})
			}
			remaining &^= seats
		}
	}
	return parts
}

func (m *Machine) buildIndexedSection(sectionIndex uint32) *indexedSection {
	s := m.sections.get(sectionIndex)
	indexed := &indexedSection{groups: make([]indexedGroup, roundUp(s.Capacity, groupSize)/groupSize)}
	parts := make([]classPart, 0, 3*len(indexed.groups))
	for group := range uint32(len(indexed.groups)) {
		firstPart := uint32(len(parts))
		parts = m.appendClassParts(parts, s, group)
		indexed.groups[group] = indexedGroup{
			gapBefore: m.slotGroups.get(s.FirstSlot/groupSize + group).GapBefore,
			firstPart: firstPart, partEnd: uint32(len(parts)),
		}
	}
	slices.SortFunc(parts, func(first, second classPart) int {
		return cmp.Or(cmp.Compare(first.code, second.code), cmp.Compare(first.group, second.group))
	})
	indexed.parts, indexed.partIndexes = make([]counterPart, len(parts)), make([]uint32, len(parts))
	indexed.counters = indexed.counterStorage[:0]
	for index, part := range parts {
		if index == 0 || part.code != parts[index-1].code {
			indexed.counters = append(indexed.counters, classCounter{
				code: part.code, firstPart: uint32(index), sectionIndex: sectionIndex, section: indexed,
				parts: &indexed.parts[index],
			})
		}
		counterIndex := len(indexed.counters) - 1
		indexed.counters[counterIndex].capacity += countBits(part.seats)
		indexed.counters[counterIndex].partEnd = uint32(index + 1)
		indexed.parts[index] = counterPart{seats: part.seats, group: part.group, counter: uint16(counterIndex)}
		indexed.partIndexes[part.position] = uint32(index)
	}
	for group := range uint32(len(indexed.groups)) {
		indexed.setSeatStates(group, m.readGroupStates(sectionGroup{sectionIndex, group}))
	}
	return indexed
}

func countBits(value uint64) uint32 { return uint32(bits.OnesCount64(value)) }

// setSeatStates updates a group, its counters and their trees.
func (indexed *indexedSection) setSeatStates(groupIndex uint32, states seatStates) {
	group := &indexed.groups[groupIndex]
	old := group.seatStates
	group.seatStates = states
	for _, partIndex := range indexed.partIndexes[group.firstPart:group.partEnd] {
		part := &indexed.parts[partIndex]
		counter, seats := &indexed.counters[part.counter], part.seats
		freeCount, blockBound, earliestExpiry := counter.getFreeCount(), counter.blockBound, counter.earliestExpiry
		if changedSeats := (states.free ^ old.free) & seats; changedSeats != 0 {
			counter.free += countBits(states.free&seats) - countBits(old.free&seats)
			indexed.updateBlockBounds(counter, partIndex, changedSeats)
		}
		changesUnsold := ((states.sold^old.sold)|(states.blocked^old.blocked))&seats != 0
		if changesUnsold {
			counter.sold += countBits(states.sold&seats) - countBits(old.sold&seats)
			counter.blocked += countBits(states.blocked&seats) - countBits(old.blocked&seats)
		}
		counter.earliestExpiry = getEarlier(earliestExpiry, states.earliestExpiry)
		if counter.treeMask != 0 && (changesUnsold || counter.blockBound != blockBound ||
			counter.getFreeCount() != freeCount || counter.earliestExpiry != earliestExpiry) {
			counter.updateTrees()
		}
	}
}

// getFreeCount counts at most reservation.MaxQuantity seats.
func (counter *classCounter) getFreeCount() uint8 {
	return uint8(min(counter.free, reservation.MaxQuantity))
}

// updateBlockBounds follows a change of the free seats of a part.
func (indexed *indexedSection) updateBlockBounds(counter *classCounter, partIndex uint32, changedSeats uint64) {
	part := &indexed.parts[partIndex]
	group := &indexed.groups[part.group]
	// Each block that has changed is within the seats from first to last, unless it continues in another group.
	free := group.free&part.seats | changedSeats
	breaks := ^(free & (free << 1) &^ group.gapBefore)
	first := bits.Len64(breaks&(changedSeats^(changedSeats-1))) - 1
	last := bits.TrailingZeros64(breaks&^(1<<bits.Len64(changedSeats)-1)) - 1
	bound := uint8(last - first + 1)
	firstPart, partEnd := partIndex, partIndex+1
	if first == 0 { // Whether a block fits depends on its first reservation.MaxQuantity+2 seats.
		bound, firstPart = reservation.MaxQuantity, max(partIndex, counter.firstPart+2)-2
	}
	if last == groupSize-1 {
		bound, partEnd = reservation.MaxQuantity, min(partIndex+2, counter.partEnd)
	}
	for index := firstPart; index < partEnd; index++ {
		changed := &indexed.parts[index]
		changed.blockBound, changed.singleSeatQuantity = max(changed.blockBound, bound), 0
	}
	if group.free&changedSeats != 0 {
		counter.blockBound = max(counter.blockBound, bound)
		counter.lowerFirstLeaves(bound)
	}
}

// findCounter returns nil if code selects no seat of the section.
func (indexed *indexedSection) findCounter(code reservation.ClassCode) *classCounter {
	counters, index := indexed.counters, 0
	for count := len(counters); count > 1; count -= count / 2 {
		index += count / 2 & -int(toBit(counters[index+count/2].code <= code))
	}
	if len(counters) == 0 || counters[index].code != code {
		return nil
	}
	return &counters[index]
}

// needsRefresh reports whether counter may count a hold that has expired.
func (m *Machine) needsRefresh(counter *classCounter) bool {
	return isAtOrBefore(counter.earliestExpiry, m.getUnsweptSecond())
}

// refreshCounter makes a counter exact. It reads only the groups with a hold that the sweep may have yet to visit, and
// each at most once per second.
func (m *Machine) refreshCounter(counter *classCounter) {
	if !m.needsRefresh(counter) {
		return
	}
	indexed := counter.section
	var earliestExpiry uint32
	for _, part := range indexed.parts[counter.firstPart:counter.partEnd] {
		group := uint32(part.group)
		if isAtOrBefore(indexed.groups[group].earliestExpiry, m.now) {
			indexed.setSeatStates(group, m.readGroupStates(sectionGroup{counter.sectionIndex, group}))
		}
		earliestExpiry = getEarlier(earliestExpiry, indexed.groups[group].earliestExpiry)
	}
	counter.earliestExpiry = earliestExpiry
	counter.updateTrees()
}

// addCounts adds the seats of counter, which may be nil, to total.
func (m *Machine) addCounts(total *reservation.Availability, counter *classCounter) {
	if counter == nil {
		return
	}
	m.refreshCounter(counter)
	counter.addTo(total)
}

func (counter *classCounter) addTo(total *reservation.Availability) {
	total.Capacity += counter.capacity
	total.Free += counter.free
	total.Held += counter.capacity - counter.free - counter.sold - counter.blocked
	total.Sold += counter.sold
	total.Blocked += counter.blocked
}

// selectCounters returns those that a count of code adds, or nil for each that does not exist. A code that is not
// accessible selects the accessible seats too.
func (indexed *indexedSection) selectCounters(code reservation.ClassCode) (counters [2]*classCounter) {
	counters[0] = indexed.findCounter(code)
	last := len(indexed.counters) - 1
	if last >= 0 && indexed.counters[last].code&^code >= reservation.ClassAccessible {
		counters[1] = indexed.findCounter(code | reservation.ClassAccessible)
	}
	return counters
}

// countIndexedSeats writes the availability of code in the seated section m.lastSection.
func (m *Machine) countIndexedSeats(result *reservation.Result, code reservation.ClassCode) {
	var total reservation.Availability
	for _, counter := range m.getIndexedSection(m.lastSection).selectCounters(code) {
		m.addCounts(&total, counter)
	}
	*result = total.EncodeResult()
}

// findBlock is findAdjacentSeats among the seats of a refreshed counter.
func (indexed *indexedSection) findBlock(counter *classCounter, quantity uint8) (firstSeat uint32, isFound bool) {
	if counter.blockBound < quantity || counter.free < uint32(quantity) {
		return 0, false
	}
	parts := indexed.parts[counter.firstPart:counter.partEnd]
	fallbackIndex, blockBound := -1, uint8(0)
	for index := range parts {
		part := &parts[index]
		if part.mayFit(quantity) {
			if firstSeat, isFound = indexed.findBlockInPart(parts, index, quantity, fitWithoutSingleSeat); isFound {
				return firstSeat, true
			}
			part.singleSeatQuantity = quantity
		}
		if part.blockBound >= quantity && fallbackIndex < 0 {
			fallbackIndex = index
		}
		blockBound = max(blockBound, part.blockBound)
	}
	if fallbackIndex >= 0 {
		return indexed.findBlockInPart(parts, fallbackIndex, quantity, fitAny)
	}
	counter.blockBound = blockBound
	counter.updateTrees()
	return 0, false
}

// findBlockInPart returns the first block that starts in parts[index] and fits quantity seats. If there is none, it
// makes the part's blockBound exact.
func (indexed *indexedSection) findBlockInPart(
	parts []counterPart, index int, quantity uint8, fit blockFit,
) (firstSeat uint32, isFound bool) {
	part, group := &parts[index], &indexed.groups[parts[index].group]
	free := group.free & part.seats
	previousFree := free << 1
	if index > 0 && parts[index-1].group+1 == part.group {
		previousFree |= indexed.groups[part.group-1].free & parts[index-1].seats >> (groupSize - 1)
	}
	continuations, longest := free&previousFree&^group.gapBefore, 0
	for starts := free &^ continuations; starts != 0; starts &= starts - 1 {
		start := bits.TrailingZeros64(starts)
		length := 1 + bits.TrailingZeros64(^(continuations >> start >> 1))
		for step := 1; step <= 2 && start+length == step*groupSize && index+step < len(parts); step++ {
			if next := &parts[index+step]; int(next.group) == int(part.group)+step {
				nextGroup := &indexed.groups[next.group]
				length += bits.TrailingZeros64(^(nextGroup.free & next.seats &^ nextGroup.gapBefore))
			}
		}
		if length >= int(quantity) && (fit == fitAny || length != int(quantity)+1) {
			return uint32(part.group)*groupSize + uint32(start), true
		}
		longest = max(longest, length)
	}
	part.blockBound = uint8(min(longest, reservation.MaxQuantity))
	return 0, false
}
