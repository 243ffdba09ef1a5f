package inventory

import (
	"github.com/palomar-seats/packlog/internal/platform/prefetch"
	"github.com/palomar-seats/packlog/reservation"
)

// This file has the prefetcher's steps for the tables that grow.

// allocationStream follows a position that mostly advances.
type allocationStream struct{ position, end uint32 }

// advanceTo returns the range to prefetch. It stays minLead ahead, plus twice the progress since the last call.
func (s *allocationStream) advanceTo(position, minLead uint32) (first, count uint32) {
	const maxProgress = 48
	if position < s.position {
		s.position, s.end = position, position
	}
	first = max(s.end, position)
	s.position, s.end = position, max(first, position+minLead+2*min(position-s.position, maxProgress))
	return first, s.end - first
}

type allocationStreams struct {
	newTickets, freeTickets, changes allocationStream
	// areChangesCached is set once the current prepare reuses the buffer of its changes.
	areChangesCached bool
}

// prefetchAllocations loads the elements that the next insertions take.
func (m *Machine) prefetchAllocations() {
	p, header := m.prefetcher, m.header.get(0)
	if first, count := p.newTickets.advanceTo(header.TicketEnd, 2*maxPrefetchedSeatCount); count != 0 {
		m.prefetchTicketRange(first+1, count)
	}
	// The stack is taken from its end.
	first, count := p.freeTickets.advanceTo(1<<31-header.getFreeTicketCount(), maxPrefetchedSeatCount)
	if end := 1<<31 - first; first < 1<<31 {
		for _, index := range m.freeTickets.getRange(end-min(count, end), min(count, end)) {
			p.queue.Add(m.tickets.getAddress(index))
			p.queue.AddIf(m.customers.getEntryCount() != 0, m.customerLinks.getAddress(index))
			p.queue.AddIf(m.classNames.getEntryCount() != 0, m.ticketClasses.getAddress(index))
			p.queue.AddIf(m.actorHeader.get(0).HeldSeatCount != 0, m.ticketHolders.getAddress(index))
		}
	}
	first, count = prefetchInsertions(&p.queue, &p.reservations, &m.reservations)
	m.reservationActors.queueRange(&p.queue, first, count)
	first, count = prefetchInsertions(&p.queue, &p.tombstones, &m.tombstones)
	m.tombstoneKinds.queueRange(&p.queue, first, count)
	prefetchInsertions(&p.queue, &p.customers, &m.customers)
	prefetchInsertions(&p.queue, &p.poolExpiries, &m.poolExpiries)
}

func (m *Machine) prefetchChanges() {
	if p := m.prefetcher; m.isRecording && !p.areChangesCached {
		first, count := p.changes.advanceTo(uint32(len(m.changes)), maxPrefetchedSeatCount)
		p.queue.AddRange(prefetch.GetElementAddress(m.changes, first), uintptr(count)*reservation.EventSize)
	}
}

// prefetchInsertions loads the new entries of a growing table, which it returns, and the chains that it splits next.
func prefetchInsertions[T any](queue *prefetch.Queue, chains *chainHints, t *hashTable[T]) (first, count uint32) {
	const minLead = 4
	header := t.header.get(0)
	if header.EntryEnd == chains.newEntries.position {
		return 0, 0
	}
	first, count = chains.newBuckets.advanceTo(header.LastBucket, 8*minLead*bucketsPerEntry)
	for bucket := first + 1; bucket <= first+count && int(bucket) < len(t.buckets.elements); bucket++ {
		chains.buckets.add(getSplitBucket(bucket))
	}
	t.buckets.queueRange(queue, first, count)
	t.buckets.queueRange(queue, getSplitBucket(first+1)+prefetch.LineSize, count)
	first, count = chains.newEntries.advanceTo(header.EntryEnd, minLead)
	t.nodes.queueRange(queue, first+1, count)
	t.entries.queueRange(queue, first+1, count)
	return first + 1, count
}
