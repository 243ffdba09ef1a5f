package inventory

import (
	"math/bits"
	"unsafe"

	"github.com/palomar-seats/packlog/internal/platform/prefetch"
	"github.com/palomar-seats/packlog/reservation"
)

// This file has the prefetcher's steps in the seatIndex. They predict the seats of each search.

// predictionHint is the progress of the prediction for one hold.
type predictionHint struct {
	class                  *indexedClass
	counter                *classCounter
	showIndex, eventOffset uint32
	// partIndex is that of the first part of counter that may have the block.
	partIndex uint32
	quantity  uint8
}

// groupHint is a group whose seats will change.
type groupHint struct {
	indexed *indexedSection
	group   uint32
}

type predictionHints struct {
	// These have offsets of events.
	classEvents, classSlots            hintList[uint32]
	searchedSections                   hintList[seatHint]
	classes, counters, parts, blocks   hintList[predictionHint]
	changedCounters                    hintList[*classCounter]
	changedSections, changedSeatGroups hintList[groupHint]
}

// viewHintedEvent returns nil for some offsets that are left from an earlier prepare, and any bytes for the others.
func (p *prefetcher) viewHintedEvent(offset uint32) *reservation.Event {
	if int(offset)+reservation.EventSize > len(p.commands) {
		return nil
	}
	return viewEvent(p.commands[offset:])
}

func (m *Machine) prefetchClassSlots() {
	p, cache := m.prefetcher, &m.seatIndex.classCache
	for _, offset := range p.classEvents.takeAll() {
		event := viewEvent(p.commands[offset:])
		_, _, hash := getClassKeyParts(event)
		p.queue.AddPair(prefetch.GetElementAddress(cache.slots, cache.getSlotIndex(hash)), prefetch.LineSize)
		p.classSlots.addIf(event.Operation == reservation.OperationHoldInShow, offset)
	}
}

func (m *Machine) advanceSearchSteps() {
	p, cache := m.prefetcher, &m.seatIndex.classCache
	for _, hint := range p.blocks.takeAll() {
		m.prefetchBlock(&hint)
	}
	for _, hint := range p.parts.takeAll() {
		m.prefetchFirstGroup(hint)
	}
	for _, hint := range p.counters.takeAll() {
		m.prefetchSection(hint.counter.sectionIndex)
		p.queue.AddRange(prefetch.GetAddress(hint.counter.section), unsafe.Sizeof(indexedSection{}))
		p.prefetchParts(hint)
	}
	for _, seats := range p.searchedSections.takeAll() {
		m.prefetchSearchedSection(seats)
	}
	for _, hint := range p.classes.takeAll() {
		if hint.class.root.blockBound >= hint.quantity {
			if hint.counter = hint.class.getFirstCounter(hint.quantity); hint.counter != nil {
				p.queue.Add(prefetch.GetAddress(hint.counter))
				p.counters.add(hint)
				m.prefetchCustomer(hint.showIndex, hint.eventOffset)
			}
		}
	}
	for _, offset := range p.classSlots.takeAll() {
		event := p.viewHintedEvent(offset)
		if event == nil {
			continue
		}
		if entry, hasKey := cache.findSlot(event); hasKey {
			m.prefetchShow(entry.showIndex)
			p.queue.Add(prefetch.GetElementAddress(cache.generations, entry.showIndex))
			p.queue.AddPair(prefetch.GetAddress(entry.class), prefetch.LineSize)
			p.classes.addIf(entry.class != nil, predictionHint{
				class: entry.class, showIndex: entry.showIndex, eventOffset: offset, quantity: uint8(event.Quantity),
			})
		}
	}
}

// prefetchSearchedSection continues with a best available hold, whose section has its counters loaded.
func (m *Machine) prefetchSearchedSection(seats seatHint) {
	p, indexed := m.prefetcher, getOptional(m.seatIndex.sections, seats.index)
	event := p.viewHintedEvent(seats.eventOffset)
	if indexed == nil || event == nil {
		return
	}
	var code reservation.ClassCode
	if event.Flags&reservation.FlagClass != 0 {
		if entry, hasKey := m.seatIndex.classCache.findSlot(event); hasKey {
			code = entry.getFirstCode()
		}
	}
	if counter := indexed.findCounter(code); counter != nil && counter.blockBound >= uint8(event.Quantity) {
		p.prefetchParts(predictionHint{counter: counter, quantity: uint8(event.Quantity)})
		m.prefetchCustomer(m.sections.get(seats.index).Show, seats.eventOffset)
	}
}

// maxPredictedPartCount bounds the parts that a prediction reads.
const maxPredictedPartCount = 12

func (p *prefetcher) prefetchParts(hint predictionHint) {
	counter := hint.counter
	count := min(counter.partEnd-counter.firstPart, maxPredictedPartCount)
	p.queue.AddShortRange(prefetch.GetAddress(counter.parts), uintptr(count)*unsafe.Sizeof(counterPart{}))
	p.parts.add(hint)
}

// prefetchFirstGroup loads the group in which indexedSection.findBlock starts, unless that is far.
func (m *Machine) prefetchFirstGroup(hint predictionHint) {
	p, counter := m.prefetcher, hint.counter
	indexed := counter.section
	for index := counter.firstPart; index < min(counter.partEnd, counter.firstPart+maxPredictedPartCount); index++ {
		if part := &indexed.parts[index]; part.mayFit(hint.quantity) {
			group := uint32(part.group)
			p.queue.AddShortRange(prefetch.GetElementAddress(indexed.groups, group-1), 3*unsafe.Sizeof(indexedGroup{}))
			p.queue.Add(prefetch.GetElementAddress(indexed.partIndexes, 2*group))
			p.changedSeatGroups.add(groupHint{indexed, group})
			hint.partIndex = index
			p.blocks.add(hint)
			return
		}
	}
}

// prefetchBlock loads the slots of the first block that is long enough in the part of hint.
func (m *Machine) prefetchBlock(hint *predictionHint) {
	indexed := hint.counter.section
	part := &indexed.parts[hint.partIndex]
	starts := indexed.groups[part.group].free & part.seats
	starts &= starts>>min(hint.quantity-1, 1) | 1<<(groupSize-1)
	starts &= starts>>min((hint.quantity-1)/2, 2) | 3<<(groupSize-2)
	seat := uint32(part.group)*groupSize + uint32(bits.TrailingZeros64(starts))
	address := m.slots.getAddress(m.sections.get(hint.counter.sectionIndex).FirstSlot + seat)
	m.prefetcher.queue.AddPair(address, uintptr(hint.quantity-1)*unsafe.Sizeof(slot{}))
}

// prefetchIndexedGroup follows prefetchSection by a round.
func (m *Machine) prefetchIndexedGroup(changed sectionGroup) {
	if indexed := getOptional(m.seatIndex.sections, changed.sectionIndex); indexed != nil {
		m.prefetcher.queue.AddRange(prefetch.GetAddress(indexed), unsafe.Sizeof(*indexed))
		m.prefetcher.changedSections.add(groupHint{indexed, changed.group})
	}
}

// advanceGroupSteps loads what indexedSection.setSeatStates needs.
func (p *prefetcher) advanceGroupSteps() {
	for _, counter := range p.changedCounters.takeAll() {
		counter.queueTreePath(&p.queue)
	}
	for _, hint := range p.changedSeatGroups.takeAll() {
		indexed, group := hint.indexed, &hint.indexed.groups[hint.group]
		for _, partIndex := range indexed.partIndexes[group.firstPart:min(group.partEnd, group.firstPart+3)] {
			p.queue.Add(prefetch.GetElementAddress(indexed.parts, max(partIndex, 2)-2))
			p.queue.Add(prefetch.GetElementAddress(indexed.parts, partIndex+1))
		}
	}
	for _, hint := range p.changedSections.takeAll() {
		indexed := hint.indexed
		p.queue.AddRange(prefetch.GetElementAddress(indexed.groups, hint.group), unsafe.Sizeof(indexedGroup{}))
		p.queue.Add(prefetch.GetElementAddress(indexed.partIndexes, 2*hint.group)) // Most groups have two parts.
		p.changedSeatGroups.addIf(int(hint.group) < len(indexed.groups), hint)
		for index := range indexed.counterStorage {
			counter := &indexed.counterStorage[index]
			p.queue.AddIf(counter.treeMask != 0, prefetch.GetAddress(counter.class))
			p.changedCounters.addIf(counter.treeMask != 0, counter)
		}
	}
}

// queueTreePath adds the lower nodes that updateTrees changes in the tree by rank.
func (counter *classCounter) queueTreePath(queue *prefetch.Queue) {
	const levelCount = 5
	nodes := counter.class.trees[orderingByRank].nodes
	leaf := uint32(len(nodes)/2) + uint32(counter.leaves[orderingByRank])
	for level := range levelCount {
		queue.Add(prefetch.GetElementAddress(nodes, leaf>>level))
	}
}

// queueCounters reads no field.
func (indexed *indexedSection) queueCounters(queue *prefetch.Queue) {
	for offset := uintptr(0); offset < unsafe.Offsetof(indexed.groups); offset += prefetch.LineSize {
		queue.Add(prefetch.GetAddress(indexed) + offset)
	}
}
