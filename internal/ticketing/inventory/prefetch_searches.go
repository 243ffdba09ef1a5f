package inventory

import (
	"unsafe"

	"github.com/palomar-seats/packlog/internal/platform/prefetch"
)

// This file has the prefetcher's steps in the seatIndex. They predict the seats of each hold in a show.

// searchStep is the progress of one prediction.
type searchStep struct {
	class                  *indexedClass
	showIndex, eventOffset uint32
	quantity               uint8
}

// classHint belongs to a hold in a show.
type classHint struct {
	number      uint16 // In the classCache.
	quantity    uint8
	eventOffset uint32
}

type counterHint struct {
	counter  *classCounter
	quantity uint8
}

// groupHint is a group whose seats will change.
type groupHint struct {
	indexed *indexedSection
	group   uint32
}

type predictionHints struct {
	searchEvents                       hintList[uint32] // See ownedEvents.
	resolvedClasses                    hintList[classHint]
	classes                            hintList[searchStep]
	counters, parts                    hintList[counterHint]
	changedCounters                    hintList[*classCounter]
	changedSections, changedSeatGroups hintList[groupHint]
}

func (m *Machine) prefetchResolvedClasses() {
	p, cache := m.prefetcher, &m.seatIndex.classCache
	for _, offset := range p.searchEvents.takeAll() {
		event := viewEvent(p.commands[offset:])
		number := cache.guessNumber(event)
		p.queue.Add(prefetch.GetElementAddress(cache.entries, uint32(number)))
		p.resolvedClasses.add(classHint{number, uint8(event.Quantity), offset})
	}
}

func (m *Machine) advanceSearchSteps() {
	p := m.prefetcher
	for _, hint := range p.parts.takeAll() {
		m.prefetchFirstBlock(hint)
	}
	for _, hint := range p.counters.takeAll() {
		counter := hint.counter
		m.prefetchSection(counter.sectionIndex)
		p.queue.AddRange(prefetch.GetAddress(counter.section), unsafe.Sizeof(indexedSection{}))
		p.queue.Add(prefetch.GetAddress(counter.parts))
		p.queue.Add(prefetch.GetAddress(counter.parts) + prefetch.LineSize)
		p.parts.add(hint)
		counter.queueTreePath(&p.queue)
	}
	for _, search := range p.classes.takeAll() {
		if search.class.root.blockBound >= search.quantity {
			counter := search.class.getFirstCounter(search.quantity)
			p.queue.AddRange(prefetch.GetAddress(counter), unsafe.Sizeof(*counter))
			p.counters.add(counterHint{counter, search.quantity})
			m.prefetchCustomer(search.showIndex, search.eventOffset)
		}
	}
	for _, hint := range p.resolvedClasses.takeAll() {
		if entries := m.seatIndex.classCache.entries; int(hint.number) < len(entries) {
			entry := &entries[hint.number]
			p.queue.Add(prefetch.GetAddress(entry.class))
			p.queue.Add(prefetch.GetAddress(entry.class) + unsafe.Offsetof(entry.class.firstCounters))
			p.classes.addIf(entry.class != nil,
				searchStep{entry.class, entry.showIndex, hint.eventOffset, hint.quantity})
		}
	}
}

// prefetchFirstBlock loads the group in which indexedSection.findBlock starts, unless that is far.
func (m *Machine) prefetchFirstBlock(hint counterHint) {
	const maxPartCount = 8
	p, counter := m.prefetcher, hint.counter
	parts := counter.section.parts[counter.firstPart:min(counter.partEnd, counter.firstPart+maxPartCount)]
	for index := range parts {
		if part := &parts[index]; part.blockBound >= hint.quantity {
			group := uint32(part.group)
			p.queue.AddRange(prefetch.GetElementAddress(counter.section.groups, group-1),
				3*unsafe.Sizeof(indexedGroup{}))
			p.queue.Add(prefetch.GetElementAddress(counter.section.partIndexes, 2*group))
			p.changedSeatGroups.add(groupHint{counter.section, group})
			return
		}
	}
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
