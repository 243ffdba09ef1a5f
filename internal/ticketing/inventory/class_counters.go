package inventory

import (
	"math/bits"
	"unsafe"

	"github.com/palomar-seats/packlog/reservation"
)

// indexedSection is the part of the seatIndex for one seated section. It fills one cache line. Its counters, its groups
// and its parts follow it in one allocation. See journal/10160-cheap-writes.md.
type indexedSection struct {
	groups       []indexedGroup
	parts        []counterPart // Ordered by counter, then by group.
	counterCount uint32
	// hasWholeCounter says that the first counter has every seat. Its parts are then in no group's list.
	hasWholeCounter bool
	size            int // Of the allocation, in bytes.
}

// getCounters returns them in ascending order of code.
func (indexed *indexedSection) getCounters() []classCounter {
	return unsafe.Slice((*classCounter)(unsafe.Add(unsafe.Pointer(indexed), unsafe.Sizeof(*indexed))),
		indexed.counterCount)
}

// seatStates describes the slots of one group. A seat without a bit is held.
type seatStates struct {
	free, sold, blocked uint64
	earliestExpiry      uint32 // A lower bound for the held seats, or 0.
}

type indexedGroup struct {
	free, gapBefore, sold, blocked uint64
	earliestExpiry                 uint32
	firstPart                      uint32 // 1 + the index of the first element of the group's list of parts, or 0.
}

func (group *indexedGroup) getStates() seatStates {
	return seatStates{group.free, group.sold, group.blocked, group.earliestExpiry}
}

// classCounter counts the seats of a section that a best available hold with code selects. So price level 0 stands
// for all levels, and a seat with a level is in two counters. It fills one cache line.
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
	// hasBounds is set by the first search. Until then no write maintains the blockBound of the counter or of a part.
	hasBounds   bool
	partsOffset uint32        // The distance in bytes from section to the counter's first part, for the prefetcher.
	class       *indexedClass // nil until the show is indexed.
	section     *indexedSection
}

// counterPart has the seats of one counter in one group.
type counterPart struct {
	seats uint64
	// links has the index of the counter in its low classBitCount bits, and the next indexedGroup.firstPart above.
	links uint32
	group uint16
	// blockBound is that of the blocks that start in the part.
	blockBound uint8
	// singleSeatQuantity, unless it is 0, leaves a single seat in each of those blocks that it fits.
	singleSeatQuantity uint8
}

func (part *counterPart) getCounterIndex() uint32 { return part.links % (1 << classBitCount) }
func (part *counterPart) getNextPart() uint32     { return part.links >> classBitCount }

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

func countBits(value uint64) uint32 { return uint32(bits.OnesCount64(value)) }

// setSeatStates updates a group, its counters and their trees.
func (indexed *indexedSection) setSeatStates(groupIndex uint32, states seatStates) {
	group, counters := &indexed.groups[groupIndex], indexed.getCounters()
	old := group.getStates()
	group.free, group.sold, group.blocked, group.earliestExpiry = states.free, states.sold, states.blocked,
		states.earliestExpiry
	if indexed.hasWholeCounter {
		counters[0].countChange(groupIndex, getExistingSeats(counters[0].capacity, groupIndex), &old, group)
	}
	for next := group.firstPart; next != 0; {
		part := &indexed.parts[next-1]
		counters[part.getCounterIndex()].countChange(next-1, part.seats, &old, group)
		next = part.getNextPart()
	}
}

// getExistingSeats returns the seats of a group that are below capacity.
func getExistingSeats(capacity, group uint32) uint64 { return 1<<(capacity-group*groupSize) - 1 }

// countChange follows a change of the group of one of the counter's parts.
func (counter *classCounter) countChange(partIndex uint32, seats uint64, old *seatStates, group *indexedGroup) {
	freeCount, unsoldCount := counter.getFreeCount(), counter.getUnsoldCount()
	blockBound, earliestExpiry := counter.blockBound, counter.earliestExpiry
	counter.free += countBits(group.free&seats) - countBits(old.free&seats)
	counter.sold += countBits(group.sold&seats) - countBits(old.sold&seats)
	counter.blocked += countBits(group.blocked&seats) - countBits(old.blocked&seats)
	counter.earliestExpiry = getEarlier(earliestExpiry, group.earliestExpiry)
	if !counter.hasBounds {
		return
	}
	if changedSeats := (group.free ^ old.free) & seats; changedSeats != 0 {
		counter.section.updateBlockBounds(counter, partIndex, changedSeats)
	}
	if uint32((counter.blockBound^blockBound)|(counter.getFreeCount()^freeCount)|
		(counter.getUnsoldCount()^unsoldCount))|(counter.earliestExpiry^earliestExpiry) != 0 {
		counter.updateTrees()
	}
}

// ensureBounds precedes the first use of a blockBound.
func (counter *classCounter) ensureBounds() {
	if !counter.hasBounds {
		counter.initializeBounds()
	}
}

func (counter *classCounter) initializeBounds() {
	indexed := counter.section
	for index := counter.firstPart; index < counter.partEnd; index++ {
		if part := &indexed.parts[index]; indexed.groups[part.group].free&part.seats != 0 {
			part.blockBound, counter.blockBound = reservation.MaxQuantity, reservation.MaxQuantity
		}
	}
	counter.hasBounds = true
}

// getUnsoldCount counts at most reservation.MaxQuantity free and held seats.
func (counter *classCounter) getUnsoldCount() uint8 {
	return uint8(min(counter.capacity-counter.sold-counter.blocked, reservation.MaxQuantity))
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
		changed.blockBound, changed.singleSeatQuantity = getLarger(changed.blockBound, bound), 0
	}
	if group.free&changedSeats != 0 {
		counter.blockBound = getLarger(counter.blockBound, bound)
		counter.lowerFirstLeaves(bound)
	}
}

// findCounter returns nil if code selects no seat of the section.
func (indexed *indexedSection) findCounter(code reservation.ClassCode) *classCounter {
	counters, index := indexed.getCounters(), 0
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
	if all := indexed.getCounters(); len(all) != 0 && all[len(all)-1].code&^code >= reservation.ClassAccessible {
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
	counter.ensureBounds()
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
		blockBound = getLarger(blockBound, part.blockBound)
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
	if free&^group.gapBefore&1 != 0 && index > 0 && parts[index-1].group+1 == part.group {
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
