package inventory

import "github.com/palomar-seats/packlog/reservation"

// An event follows a chain of dependent loads: section index, section, slot, ticket, reservation.
// The prefetcher collects the events of many requests, then makes one pass over them per load. A
// pass reads what the previous one prefetched, so the cache misses of all events overlap.
// See journal/022-inventory-prefetch.md.
const (
	// PrefetchDistance is the number of requests by which Prefetch should precede Execute.
	PrefetchDistance = 64

	maxPrefetchedSeatCount = 1024
	maxSeatsPerEvent       = 8
)

// prefetchRun is a run of events with one section and one reservation.
type prefetchRun struct {
	reservationID reservation.ID
	customerID    reservation.ID
	sectionKey    uint64
}

type prefetchSeat struct{ run, index uint32 }

// prefetcher holds indexes that are only hints: they may be wrong, but they are within their tables.
type prefetcher struct {
	requestCount int
	runCount     uint32
	seatCount    uint32
	runs         [maxPrefetchedSeatCount + 1]prefetchRun // Run 0 is a sentinel.
	seats        [maxPrefetchedSeatCount]prefetchSeat
	// Each pass replaces the indexes in a buffer by those of the next table.
	sectionBuffer, chainBuffer, seatBuffer, scratchBuffer [maxPrefetchedSeatCount]uint32
}

// toBit compiles without a branch.
func toBit(condition bool) uint32 {
	if condition {
		return 1
	}
	return 0
}

// Prefetch announces the events of one request, so that their state is in the CPU cache when they
// execute. Call it PrefetchDistance requests before Execute, and with nil after the prepare's last
// request. It changes no state and keeps no reference to eventBytes.
func (m *Machine) Prefetch(eventBytes []byte) {
	p, events := &m.prefetcher, reservation.ViewEvents(eventBytes)
	for index := range events {
		if p.seatCount+maxSeatsPerEvent > maxPrefetchedSeatCount {
			m.prefetchAnnounced()
		}
		event := &events[index]
		key, previous := makeKey(event.Show, event.Section), &p.runs[p.runCount]
		p.runCount += toBit(p.runCount == 0) | toBit(previous.sectionKey != key) |
			toBit([8]byte(previous.reservationID[:]) != [8]byte(event.ReservationID[:]))
		run := &p.runs[p.runCount]
		run.sectionKey, run.reservationID, run.customerID = key, event.ReservationID, event.CustomerID
		for offset := range min(max(uint32(event.Quantity), 1), maxSeatsPerEvent) {
			p.seats[p.seatCount] = prefetchSeat{run: p.runCount - 1, index: event.Seat + offset}
			p.seatCount++
		}
	}
	if p.requestCount++; p.seatCount != 0 && (len(events) == 0 || p.requestCount >= PrefetchDistance) {
		m.prefetchAnnounced()
	}
}

func (m *Machine) prefetchAnnounced() {
	p := &m.prefetcher
	runs := p.runs[1 : p.runCount+1]
	sections, chains := p.sectionBuffer[:len(runs)], p.chainBuffer[:len(runs)]
	m.prefetchSectionIndexes(runs, sections)
	for index := range runs {
		chains[index] = m.reservations.getBucket(hashID(m.hashSeed, &runs[index].reservationID))
	}
	m.reservations.buckets.prefetchAll(chains)

	for index, position := range sections {
		sections[index] = m.sectionIndexes.elements[position]
	}
	m.sections.prefetchAll(sections)
	chains = m.reservations.prefetchChainHeads(chains)

	slots := m.prefetchSlots(sections)
	chains = m.reservations.prefetchNextNodes(chains)

	for index, slotIndex := range slots {
		slots[index] = m.slots.elements[slotIndex].Ticket
	}
	tickets := removeZeros(slots)
	m.tickets.prefetchAll(tickets)
	m.reservations.prefetchNextNodes(chains)

	m.prefetchOwners(tickets)
	if m.customers.getEntryCount() != 0 {
		m.prefetchCustomers(runs, sections, tickets)
	}
	p.requestCount, p.runCount, p.seatCount = 0, 0, 0
}

// removeZeros compacts indexes in place, without a branch.
func removeZeros(indexes []uint32) []uint32 {
	var count uint32
	for _, index := range indexes {
		indexes[count] = index
		count += toBit(index != 0)
	}
	return indexes[:count]
}

// prefetchChainHeads replaces buckets by their first nodes.
func (h *hashIndex) prefetchChainHeads(chains []uint32) []uint32 {
	for index, bucket := range chains {
		chains[index] = h.buckets.elements[bucket]
	}
	chains = removeZeros(chains)
	h.nodes.prefetchAll(chains)
	return chains
}

// prefetchNextNodes replaces nodes by their successors.
func (h *hashIndex) prefetchNextNodes(chains []uint32) []uint32 {
	for index, node := range chains {
		chains[index] = h.nodes.elements[node].Next
	}
	chains = removeZeros(chains)
	h.nodes.prefetchAll(chains)
	return chains
}

func (m *Machine) prefetchSectionIndexes(runs []prefetchRun, positions []uint32) {
	for index := range runs {
		key := runs[index].sectionKey
		h := m.shows.entries.get(m.findShow(uint32(key >> 32)))
		positions[index] = h.FirstSectionIndex + uint32(key)&-toBit(uint32(key) < h.SectionIDEnd)
	}
	m.sectionIndexes.prefetchAll(positions)
}

// prefetchSlots returns the slot of each announced seat.
func (m *Machine) prefetchSlots(sections []uint32) []uint32 {
	p := &m.prefetcher
	slots, groups := p.seatBuffer[:p.seatCount], p.scratchBuffer[:0]
	for index, seat := range p.seats[:len(slots)] {
		s := &m.sections.elements[sections[seat.run]]
		slots[index] = s.FirstSlot + seat.index&-toBit(seat.index < s.SlotCount)
		if s.HasTakenBits {
			groups = append(groups, slots[index]/groupSize)
		}
	}
	m.slots.prefetchAll(slots)
	m.slotGroups.prefetchAll(groups)
	return slots
}

// prefetchOwners prefetches each ticket's reservation, and the neighbor that a release unlinks it from.
func (m *Machine) prefetchOwners(tickets []uint32) {
	owners, neighbors := m.prefetcher.scratchBuffer[:len(tickets)], m.prefetcher.chainBuffer[:len(tickets)]
	for index, ticketIndex := range tickets {
		t := &m.tickets.elements[ticketIndex]
		owners[index], neighbors[index] = t.Reservation, t.Links.Previous
	}
	m.reservations.entries.prefetchAll(owners)
	m.tickets.prefetchAll(neighbors)
}

// prefetchCustomers prefetches what holds and releases need in a show with a customer limit.
func (m *Machine) prefetchCustomers(runs []prefetchRun, sections, tickets []uint32) {
	p := &m.prefetcher
	m.customerLinks.prefetchAll(tickets)
	chains := p.chainBuffer[:len(runs)]
	for index := range runs {
		chains[index] = m.customers.getBucket(m.hashCustomer(m.sections.get(sections[index]).Show, &runs[index].customerID))
	}
	m.customers.buckets.prefetchAll(chains)
	customers := p.scratchBuffer[:len(tickets)]
	for index, ticketIndex := range tickets {
		link := m.customerLinks.get(ticketIndex)
		customers[index], tickets[index] = link.Customer, link.Links.Previous
	}
	m.customers.entries.prefetchAll(customers)
	m.customerLinks.prefetchAll(tickets)
	for chains = m.customers.prefetchChainHeads(chains); len(chains) > 0; chains = m.customers.prefetchNextNodes(chains) {
		m.customers.entries.prefetchAll(chains)
	}
}

// prefetchDueTickets overlaps the cache misses of the tickets of one leaf of the deadline tree.
func (m *Machine) prefetchDueTickets(firstIndex uint32) {
	tickets := m.tickets.getRange(firstIndex, deadlineFanOut)
	for offset := range tickets {
		if t := &tickets[offset]; isAtOrBefore(m.getDeadline(t), m.now) {
			slotIndex := m.sections.get(t.Section).FirstSlot + t.Seat
			m.slots.prefetch(slotIndex)
			m.reservations.entries.prefetch(t.Reservation)
		}
	}
}
