package inventory

import "github.com/palomar-seats/packlog/reservation"

// This file has the prefetcher's steps from a ticket whose hold ends, by an event or in the sweep, to its owners.

type ticketHints struct {
	// Each list has ticket indexes, and is named after what is loaded.
	endingTickets, ticketOwners hintList[uint32]
	endingCustomers             hintList[uint32]
	// These are empty outside prefetchUnsweptSlots.
	unsweptTickets, unsweptCustomers hintList[uint32]
}

func (m *Machine) prefetchTicketRange(firstIndex, count uint32) {
	queue := &m.prefetcher.queue
	m.tickets.queueRange(queue, firstIndex, count)
	if m.customers.getEntryCount() != 0 {
		m.customerLinks.queueRange(queue, firstIndex, count)
	}
	if m.classNames.getEntryCount() != 0 {
		m.ticketClasses.queueRange(queue, firstIndex, count)
	}
	if m.actorHeader.get(0).HeldSeatCount != 0 {
		m.ticketHolders.queueRange(queue, firstIndex, count)
	}
}

// advanceTicketSteps runs each step before those that add to its list. hasUnnamedSeats says that the slots of some
// endingTickets are not loaded.
func (m *Machine) advanceTicketSteps(hasUnnamedSeats bool) {
	p := m.prefetcher
	p.reservations.advanceChains(&p.queue, &m.reservations.hashIndex)
	p.customers.advanceChains(&p.queue, &m.customers.hashIndex)
	p.advanceGroupSteps()
	for _, index := range p.endingCustomers.takeAll() {
		p.customers.addBucket(&p.queue, &m.customers.hashIndex, m.customers.nodes.get(index).Hash)
	}
	for _, index := range p.ticketOwners.takeAll() {
		t := m.tickets.get(index)
		// The other seats of the hold are on either side.
		s := m.sections.get(t.Section)
		slotIndex := s.FirstSlot + t.Seat
		m.prefetchShow(s.Show)
		p.queue.Add(m.slots.getAddress(slotIndex - maxPrefetchedSeatCount/2))
		p.queue.Add(m.slots.getAddress(slotIndex + maxPrefetchedSeatCount/2))
		m.prefetchIndexedGroup(sectionGroup{t.Section, t.Seat / groupSize})
		if t.isCounted() {
			customerIndex := m.customerLinks.get(index).Customer
			m.customers.entries.queueElement(&p.queue, customerIndex)
			p.queue.Add(m.customers.nodes.getAddress(customerIndex))
			p.endingCustomers.add(customerIndex)
		}
	}
	var previous, newer uint32
	for _, index := range p.endingTickets.takeAll() {
		// A release of a part of a reservation unlinks its tickets from the next newer one.
		p.queue.AddIf(toBit(newer != index)&toBit(newer != 0) != 0, m.tickets.getAddress(newer))
		t := m.tickets.get(index)
		p.ticketOwners.addIf(t.Reservation != previous, index)
		previous, newer = t.Reservation, t.Links.Previous
	}
	for _, index := range p.ticketOwners.hints[:p.ticketOwners.count] {
		t := m.tickets.get(index)
		m.reservations.entries.queueElement(&p.queue, t.Reservation)
	}
	if m.customers.getEntryCount() == 0 && len(m.seatIndex.sections) == 0 && !hasUnnamedSeats {
		p.ticketOwners.takeAll()
	}
	for _, index := range p.ticketOwners.hints[:p.ticketOwners.count] {
		t := m.tickets.get(index)
		p.queue.AddIf(t.Expiry <= m.now, m.reservationActors.getAddress(t.Reservation))
		m.prefetchSection(t.Section)
	}
}

// prefetchUnsweptSlots loads what expireSlots needs for at most two groups. It waits once per step, not once per load.
func (m *Machine) prefetchUnsweptSlots(firstSlot, count uint32) {
	queue, tickets, customers := &m.prefetcher.queue, &m.prefetcher.unsweptTickets, &m.prefetcher.unsweptCustomers
	for _, seatSlot := range m.slots.getRange(firstSlot, count) {
		tickets.addIf(toBit(seatSlot.Ticket != 0)&toBit(seatSlot.Expiry <= m.now) != 0, seatSlot.Ticket)
	}
	indexes := tickets.takeAll()
	for _, index := range indexes {
		queue.Add(m.tickets.getAddress(index))
		queue.Add(m.customerLinks.getAddress(index))
		queue.Add(m.ticketClasses.getAddress(index))
		queue.AddIf(m.actorHeader.get(0).HeldSeatCount != 0, m.ticketHolders.getAddress(index))
	}
	queue.Flush()
	var previous uint32
	for _, index := range indexes {
		if t := m.tickets.get(index); t.Reservation != previous {
			previous = t.Reservation
			m.reservations.entries.queueElement(queue, t.Reservation)
			queue.Add(m.reservationActors.getAddress(t.Reservation))
			if t.isCounted() {
				customerIndex := m.customerLinks.get(index).Customer
				m.customers.entries.queueElement(queue, customerIndex)
				queue.Add(m.customers.nodes.getAddress(customerIndex))
				customers.add(customerIndex)
			}
		}
	}
	queue.Flush()
	buckets := customers.takeAll()
	for offset, index := range buckets {
		buckets[offset] = m.customers.getBucket(m.customers.nodes.get(index).Hash)
		queue.Add(m.customers.buckets.getAddress(buckets[offset]))
	}
	queue.Flush()
	for _, bucket := range buckets {
		queue.Add(m.customers.nodes.getAddress(*m.customers.buckets.get(bucket)))
	}
	queue.Flush()
}

// sweepDepth is the number of due leaves by which the prefetcher is ahead of the sweep. Each leaf is one round.
const sweepDepth = 6

// sweepCursor is the prefetcher's position in one call of sweepExpired.
type sweepCursor struct {
	// leaf is the last one whose tickets are queued.
	leaf              uint32
	hasLeaf, hasBegun bool
}

// prefetchSweep precedes the sweep of each due leaf.
func (m *Machine) prefetchSweep(cursor *sweepCursor, leaf uint32) {
	p, roundCount := m.prefetcher, 1
	if !cursor.hasBegun {
		*cursor, roundCount = sweepCursor{leaf: leaf, hasLeaf: true, hasBegun: true}, sweepDepth
	}
	for range roundCount {
		if cursor.hasLeaf {
			for index := cursor.leaf * deadlineFanOut; index < (cursor.leaf+1)*deadlineFanOut; index++ {
				t := m.tickets.get(index)
				p.endingTickets.addIf(toBit(t.State == reservation.SeatHeld)&toBit(t.Expiry <= m.now) != 0, index)
			}
			if cursor.leaf, cursor.hasLeaf = m.deadlines.findNextDueLeaf(cursor.leaf, m.now); cursor.hasLeaf {
				m.prefetchTicketRange(cursor.leaf*deadlineFanOut, deadlineFanOut)
			}
		}
		m.advanceTicketSteps(true)
		m.prefetchChanges()
		p.queue.Flush()
	}
}
