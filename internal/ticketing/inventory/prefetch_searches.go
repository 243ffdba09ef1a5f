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
	partIndex              uint32 // That of the first part of counter that may have the block.
	quantity               uint8
}

// classHint belongs to a hold in a show. It has results of getClassKeyParts.
type classHint struct {
	scope             uint64
	hash, eventOffset uint32
	quantity          uint8
}

// groupHint is a group whose seats will change.
type groupHint struct {
	indexed *indexedSection
	group   uint32
}

type predictionHints struct {
	classEvents                      hintList[uint32] // See ownedEvents.
	classSlots                       hintList[classHint]
	searchedSections                 hintList[seatHint]
	classes, counters, parts, blocks hintList[predictionHint]
	changedCounters                  hintList[*classCounter]
	changedSections                  hintList[groupHint]
}

// maxCachedClassCount is the number of classes up to which their slots and their summaries stay in the CPU cache.
const maxCachedClassCount = 512

func (m *Machine) prefetchClassSlots() {
	p, cache := m.prefetcher, &m.seatIndex.classCache
	for _, offset := range p.classEvents.takeAll() {
		event := viewEvent(p.commands[offset:])
		_, scope, hash := getClassKeyParts(event)
		isSearch, quantity := event.Operation == reservation.OperationHoldInShow, uint8(event.Quantity)
		if cache.usedCount > maxCachedClassCount {
			p.queue.AddPair(prefetch.GetElementAddress(cache.slots, cache.getSlotIndex(hash)), prefetch.LineSize)
			p.classSlots.addIf(isSearch, classHint{scope, hash, offset, quantity})
		} else if entry := cache.guessSlot(scope, hash); entry != nil && entry.class != nil {
			p.classes.addIf(toBit(isSearch)&toBit(entry.class.root.blockBound >= quantity) != 0,
				predictionHint{class: entry.class, showIndex: entry.showIndex, eventOffset: offset, quantity: quantity})
		}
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
		hint.counter.section.queueCounters(&p.queue)
		p.prefetchParts(hint)
	}
	for _, seats := range p.searchedSections.takeAll() {
		m.prefetchSearchedSection(seats)
	}
	for _, hint := range p.classes.takeAll() {
		if hint.class.root.blockBound < hint.quantity {
			continue
		}
		m.prefetchCustomer(hint.showIndex, hint.eventOffset)
		if hint.counter = hint.class.getFirstCounter(hint.quantity); p.hasLargeIndex && hint.counter != nil {
			p.queue.Add(prefetch.GetAddress(hint.counter))
			p.counters.add(hint)
		}
	}
	for _, hint := range p.classSlots.takeAll() {
		if entry := cache.guessSlot(hint.scope, hint.hash); entry != nil {
			m.prefetchShow(entry.showIndex)
			p.queue.AddIf(p.hasManyShows, prefetch.GetElementAddress(cache.generations, entry.showIndex))
			p.queue.AddPair(prefetch.GetAddress(entry.class), prefetch.LineSize)
			p.classes.addIf(entry.class != nil, predictionHint{
				class: entry.class, showIndex: entry.showIndex, eventOffset: hint.eventOffset, quantity: hint.quantity,
			})
		}
	}
}

// prefetchSearchedSection continues with a best available hold, whose section has its counters loaded.
func (m *Machine) prefetchSearchedSection(seats seatHint) {
	p, indexed := m.prefetcher, getOptional(m.seatIndex.sections, seats.index)
	// The hint may be left from the previous prepare.
	if indexed == nil || int(seats.eventOffset)+reservation.EventSize > len(p.commands) {
		return
	}
	if m.prefetchCustomer(m.sections.get(seats.index).Show, seats.eventOffset); !p.hasLargeIndex {
		return
	}
	event, code := viewEvent(p.commands[seats.eventOffset:]), reservation.ClassCode(0)
	if event.Flags&reservation.FlagClass != 0 {
		if entry, hasKey := m.seatIndex.classCache.findSlot(event); hasKey {
			code = entry.getFirstCode()
		}
	}
	if counter := indexed.findCounter(code); counter != nil && counter.free >= uint32(event.Quantity) {
		p.prefetchParts(predictionHint{counter: counter, quantity: uint8(event.Quantity)})
	}
}

// maxPredictedPartCount bounds the parts that a prediction reads.
const maxPredictedPartCount = 12

func (p *prefetcher) prefetchParts(hint predictionHint) {
	counter := hint.counter
	count := min(counter.partEnd-counter.firstPart, maxPredictedPartCount)
	p.queue.AddShortRange(prefetch.GetAddress(counter.section)+uintptr(counter.partsOffset),
		uintptr(count)*unsafe.Sizeof(counterPart{}))
	p.parts.add(hint)
}

// prefetchFirstGroup loads the group in which indexedSection.findBlock starts, unless that is far.
func (m *Machine) prefetchFirstGroup(hint predictionHint) {
	p, counter := m.prefetcher, hint.counter
	indexed := counter.section
	for index := counter.firstPart; index < min(counter.partEnd, counter.firstPart+maxPredictedPartCount); index++ {
		if part := &indexed.parts[index]; part.mayFit(hint.quantity) {
			group := uint32(part.group)
			p.queue.AddShortRange(prefetch.GetElementAddress(indexed.groups, group-1), 5*unsafe.Sizeof(indexedGroup{}))
			p.prefetchChangedCounters(groupHint{indexed, group})
			hint.partIndex = index
			p.blocks.add(hint)
			return
		}
	}
}

// prefetchBlock loads the slots of the first adjacent free seats in the loaded groups. It counts at most 4 of them.
func (m *Machine) prefetchBlock(hint *predictionHint) {
	const loadedGroupCount = 3
	counter, distance := hint.counter, hint.quantity-1
	parts := counter.section.parts[hint.partIndex:min(counter.partEnd, hint.partIndex+loadedGroupCount)]
	for index := range parts {
		starts := counter.section.groups[parts[index].group].free & parts[index].seats
		starts &= uint64(int64(starts) >> toBit(distance > 0)) // A block may continue in the next group.
		starts &= uint64(int64(starts) >> (toBit(distance > 1) + toBit(distance > 2)))
		if starts != 0 {
			seat := uint32(parts[index].group)*groupSize + uint32(bits.TrailingZeros64(starts))
			queue, s := &m.prefetcher.queue, m.sections.get(counter.sectionIndex)
			queue.AddPair(m.slots.getAddress(s.FirstSlot+seat), uintptr(distance)*unsafe.Sizeof(slot{}))
			if counter.code.GetPriceLevelNumber() == 0 && s.HasClasses { // See recordTicketClasses.
				m.classGroups.queueElement(queue, (s.FirstSlot+seat)/groupSize)
			}
			return
		}
	}
}

// prefetchIndexedGroup follows prefetchSection by a round.
func (m *Machine) prefetchIndexedGroup(changed sectionGroup) {
	if !m.prefetcher.hasLargeIndex {
		return
	}
	if indexed := getOptional(m.seatIndex.sections, changed.sectionIndex); indexed != nil {
		indexed.queueCounters(&m.prefetcher.queue)
		m.prefetcher.changedSections.add(groupHint{indexed, changed.group})
	}
}

// advanceGroupSteps loads what indexedSection.setSeatStates needs.
func (p *prefetcher) advanceGroupSteps() {
	for _, counter := range p.changedCounters.takeAll() {
		counter.queueTreePath(&p.queue)
	}
	for _, hint := range p.changedSections.takeAll() {
		p.queue.AddPair(prefetch.GetElementAddress(hint.indexed.groups, hint.group), unsafe.Sizeof(indexedGroup{})-1)
		p.prefetchChangedCounters(hint)
	}
}

// prefetchedCounterCount is the number of counters that most sections do not exceed.
const prefetchedCounterCount = 3

// prefetchChangedCounters loads the part of a group in each of the first counters, and what else their change reads.
func (p *prefetcher) prefetchChangedCounters(hint groupHint) {
	indexed := hint.indexed
	counters := indexed.getCounters()
	for index := range min(len(counters), prefetchedCounterCount) {
		counter := &counters[index]
		if index == 0 && indexed.hasWholeCounter && !counter.hasBounds {
			continue
		}
		// This assumes that the counter has the first groups of the section, or the last ones.
		partCount := counter.partEnd - counter.firstPart
		skippedCount := (uint32(len(indexed.groups)) - partCount) & -toBit(hint.group >= partCount)
		part := prefetch.GetElementAddress(indexed.parts, counter.firstPart+hint.group-skippedCount)
		p.queue.AddPair(part-2*unsafe.Sizeof(counterPart{}), 3*unsafe.Sizeof(counterPart{}))
		if counter.treeMask != 0 {
			class := prefetch.GetAddress(counter.class)
			p.queue.AddPair(class, unsafe.Offsetof(counter.class.trees))
			// The summary of a counter with many free seats rarely changes.
			p.changedCounters.addIf(counter.free < 2*reservation.MaxQuantity, counter)
		}
	}
}

// queueTreePath adds the lower nodes that updateTrees changes in the tree by rank.
func (counter *classCounter) queueTreePath(queue *prefetch.Queue) {
	const levelCount = 4
	nodes := counter.class.trees[orderingByRank].nodes
	leaf := uint32(len(nodes)/2) + uint32(counter.leaves[orderingByRank])
	for level := range levelCount {
		queue.Add(prefetch.GetElementAddress(nodes, leaf>>level))
	}
}

// queueCounters adds the section and its first counters. It reads no field.
func (indexed *indexedSection) queueCounters(queue *prefetch.Queue) {
	queue.AddShortRange(prefetch.GetAddress(indexed),
		unsafe.Sizeof(*indexed)+prefetchedCounterCount*unsafe.Sizeof(classCounter{}))
}
