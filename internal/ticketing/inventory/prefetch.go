package inventory

import (
	"github.com/palomar-seats/packlog/internal/platform/prefetch"
	"github.com/palomar-seats/packlog/reservation"
)

// An event follows chains of dependent loads, such as section index, section, slot, ticket, reservation. The prefetcher
// has one step per load. A step has a list of hints whose memory the previous round has prefetched. It reads that
// memory, queues the next addresses, and adds hints to the lists of later steps. The rounds for one group of events run
// between the requests of the previous group, so neither a step nor an event waits for memory.
//
// This file schedules the rounds. The steps are in the other files of its prefix.
// See journal/3000-prefetch-pipeline.md.
const (
	// eventsPerGroup counts a run as one event.
	eventsPerGroup = 32
	// maxRoundCount is the length of the longest chain, and lookupRoundCount that of the chains before a ticket.
	maxRoundCount, lookupRoundCount = 9, 4
	// maxPrefetchedSeatCount bounds the hints for one event.
	maxPrefetchedSeatCount = 8
	// maxCachedIndexSize is in bytes.
	maxCachedIndexSize, maxCachedShowCount = 384 << 10, 128
)

// hintList is the input of a step. A hint may be stale or wrong, but an index is within its table. A list that
// overflows loses hints.
type hintList[T any] struct {
	count uint8
	hints [256]T
}

func (l *hintList[T]) add(hint T) { l.addIf(true, hint) }

// addIf has no branch, because most conditions of the steps are unpredictable.
func (l *hintList[T]) addIf(condition bool, hint T) {
	l.hints[l.count] = hint
	l.count += uint8(toBit(condition))
}

// takeAll empties the list. The caller may add one hint for each that it has read.
func (l *hintList[T]) takeAll() []T {
	count := l.count
	l.count = 0
	return l.hints[:count]
}

// toBit compiles without a branch.
func toBit(condition bool) uint32 {
	if condition {
		return 1
	}
	return 0
}

// prefetcher changes no table and no result.
type prefetcher struct {
	queue prefetch.Queue
	commandScanner
	// groupOffset is that of the first command of the latest group, for which roundCount rounds have run.
	groupOffset, roundCount int
	// Without these, the seatIndex and the shows stay in the CPU cache, and their steps would only cost time.
	hasLargeIndex, hasManyShows bool

	reservations, customers, tombstones, poolExpiries chainHints
	ownerHints
	seatHints
	predictionHints
	ticketHints
	allocationStreams
}

// commandScanner reads the commands of the current prepare ahead of their execution.
type commandScanner struct {
	commands []byte
	// The next event is at eventOffset, in the command at commandOffset.
	commandOffset, eventOffset int
	loadedEnd                  int
}

// BeginPrefetch gets the commands of the next batches of a prepare.
func (m *Machine) BeginPrefetch(commands []byte) {
	p := m.prefetcher
	p.commandScanner, p.groupOffset, p.roundCount = commandScanner{commands: commands}, 0, maxRoundCount
	p.areChangesCached = false
	p.hasLargeIndex = m.seatIndex.getUsedSize() > maxCachedIndexSize
	p.hasManyShows = m.shows.getEntryCount() > maxCachedShowCount
}

// PrefetchAhead precedes every few batches. offset is that of the next batch in the argument of BeginPrefetch.
func (m *Machine) PrefetchAhead(offset int) {
	p := m.prefetcher
	m.prefetchChanges()
	if p.roundCount < maxRoundCount {
		m.runPrefetchRound()
	}
	for offset >= p.groupOffset && offset < len(p.commands) {
		for p.roundCount < maxRoundCount {
			m.runPrefetchRound()
		}
		p.groupOffset, p.roundCount = p.commandOffset, 0
		p.scanCommands()
		m.prefetchOwners()
		m.prefetchShows()
		m.prefetchClassSlots()
		m.prefetchAllocations()
		p.queue.Flush()
	}
	p.queue.Flush()
}

// runPrefetchRound runs each step before those that add to its list.
func (m *Machine) runPrefetchRound() {
	p := m.prefetcher
	initialCount := p.queue.GetCount()
	p.poolExpiries.advanceChains(&p.queue, &m.poolExpiries.hashIndex)
	hasOrders := p.orderTickets.count != 0
	m.prefetchNextOrderTickets() // It adds tickets that are loaded already.
	m.advanceTicketSteps(hasOrders)
	if p.roundCount++; p.roundCount <= lookupRoundCount {
		p.tombstones.advanceChains(&p.queue, &m.tombstones.hashIndex)
		m.advanceOrderSteps()
	}
	m.advanceSearchSteps()
	m.advanceSeatSteps()
	if p.roundCount > lookupRoundCount && p.queue.GetCount() == initialCount {
		p.roundCount = maxRoundCount
	}
	p.queue.Flush()
}

// These have the bit of each operation.
const (
	ownedOperations uint64 = 1<<reservation.OperationLookup - 1 | 1<<reservation.OperationLookupReservation
	orderOperations uint64 = 2<<reservation.OperationTransferReservation - 1<<reservation.OperationConfirmReservation |
		1<<reservation.OperationLookupReservation
	seatOperations uint64 = 2<<reservation.OperationHoldBestAvailable - 1<<reservation.OperationHold |
		1<<reservation.OperationLookup | 1<<reservation.OperationLookupAvailability
)

// scanCommands adds the next events to the lists of their first steps. It has no branch on the operation.
func (p *prefetcher) scanCommands() {
	s := p.commandScanner
	for count := 0; count < eventsPerGroup && s.commandOffset < len(s.commands); count++ {
		header := viewCommandHeader(s.commands[s.commandOffset:])
		commandEnd := s.commandOffset + int(header.size)
		s.eventOffset = max(s.eventOffset, s.commandOffset+commandHeaderSize)
		offset := uint32(s.eventOffset)
		event := viewEventPrefix(s.commands[offset:])
		operation := event.operation
		p.ownedEvents.addIf(ownedOperations>>operation&1 != 0, offset)
		p.seatEvents.addIf(seatOperations>>operation&1 != 0, offset)
		hasClass := toBit(event.flags&reservation.FlagClass != 0)
		p.classEvents.addIf(toBit(header.kind == commandSearch)|hasClass != 0, offset)
		p.digestedEvents.addIf(header.kind == commandDigested, offset)
		s.eventOffset += reservation.EventSize
		if toBit(header.kind == commandEvents)&toBit(s.eventOffset < commandEnd) == 0 {
			s.commandOffset, s.eventOffset = commandEnd, commandEnd
		}
	}
	// Another core has written the commands.
	loadedEnd := min(s.eventOffset+2*eventsPerGroup*(commandHeaderSize+reservation.EventSize), len(s.commands))
	p.queue.AddRange(prefetch.GetElementAddress(s.commands, uint32(s.loadedEnd)), uintptr(loadedEnd-s.loadedEnd))
	p.commandOffset, p.eventOffset, p.loadedEnd = s.commandOffset, s.eventOffset, loadedEnd
}

// chainHints follows buckets of a hashIndex to the first nodes of their chains.
type chainHints struct {
	buckets hintList[uint32]
	nodes   [2]hintList[uint32]
	// See prefetchInsertions.
	newBuckets, newEntries allocationStream
}

func (c *chainHints) addBucket(queue *prefetch.Queue, h *hashIndex, hash uint32) {
	bucket := h.getBucket(hash)
	queue.Add(h.buckets.getAddress(bucket))
	c.buckets.add(bucket)
}

func (c *chainHints) advanceChains(queue *prefetch.Queue, h *hashIndex) {
	for _, node := range c.nodes[1].takeAll() {
		next := h.nodes.get(node).Next
		queue.AddIf(next != 0, h.nodes.getAddress(next))
	}
	for _, node := range c.nodes[0].takeAll() {
		next := h.nodes.get(node).Next
		queue.AddIf(next != 0, h.nodes.getAddress(next))
		c.nodes[1].addIf(next != 0, next)
	}
	for _, bucket := range c.buckets.takeAll() {
		first := *h.buckets.get(bucket)
		queue.AddIf(first != 0, h.nodes.getAddress(first))
		c.nodes[0].addIf(first != 0, first)
	}
}
