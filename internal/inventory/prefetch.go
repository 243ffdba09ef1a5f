package inventory

import "github.com/palomar-seats/packlog/reservation"

// An event follows a chain of dependent loads: bucket, section, slot, ticket, reservation. The
// prefetcher collects the events of many requests, then makes one pass over them per load. The
// loads of a pass are independent and no branch waits for one, so their cache misses overlap.
// See journal/022-inventory-prefetch.md.
const (
	// PrefetchDistance is the number of requests by which Prefetch should precede Execute.
	PrefetchDistance = 64

	maxPrefetchedSeatCount = 1024
	maxSeatsPerEvent       = 8
)

// prefetchRun is a run of events with one section and one reservation. Its indexes are only hints:
// they may be wrong, but they are always within their tables.
type prefetchRun struct {
	reservationID reservation.ID
	customerID    reservation.ID
	sectionKey    uint64
	hash          uint32
	section       uint32
	chain         uint32 // The next node of the reservation's or the customer's bucket.
	firstSlot     uint32
	lastSeat      uint32
}

type prefetchSeat struct{ run, index uint32 }

type prefetcher struct {
	requestCount int
	runCount     uint32 // Runs are numbered from 1.
	seatCount    uint32
	runs         [maxPrefetchedSeatCount + 1]prefetchRun
	seats        [maxPrefetchedSeatCount]prefetchSeat
	tickets      [maxPrefetchedSeatCount]uint32
	sum          uint32 // Keeps the compiler from removing loads.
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
			m.loadAnnouncedState()
		}
		event := &events[index]
		key, previous := makeKey(event.Show, event.Section), &p.runs[p.runCount]
		p.runCount += toBit(p.runCount == 0) | toBit(previous.sectionKey != key) |
			toBit([8]byte(previous.reservationID[:]) != [8]byte(event.ReservationID[:]))
		run := &p.runs[p.runCount]
		run.sectionKey, run.reservationID, run.customerID = key, event.ReservationID, event.CustomerID
		for offset := range min(max(uint32(event.Quantity), 1), maxSeatsPerEvent) {
			p.seats[p.seatCount] = prefetchSeat{run: p.runCount, index: event.Seat + offset}
			p.seatCount++
		}
	}
	if p.requestCount++; p.seatCount != 0 && (len(events) == 0 || p.requestCount >= PrefetchDistance) {
		m.loadAnnouncedState()
	}
}

func (m *Machine) loadAnnouncedState() {
	p := &m.prefetcher
	runs := p.runs[1 : p.runCount+1]
	m.loadBuckets(runs)
	m.loadChains(runs)
	m.loadChains(runs)
	m.loadSections(runs)
	tickets := m.loadSlots()
	m.loadTickets(tickets)
	m.loadOwners(tickets)
	if m.customers.getEntryCount() != 0 {
		m.loadCustomers(runs, tickets)
	}
	p.requestCount, p.runCount, p.seatCount = 0, 0, 0
}

func (m *Machine) loadBuckets(runs []prefetchRun) {
	for index := range runs {
		run := &runs[index]
		run.hash = m.hashKey(run.sectionKey)
		run.section = m.sections.getBucket(run.hash)
		run.chain = m.reservations.getBucket(hashID(m.hashSeed, &run.reservationID))
	}
	sectionBuckets, reservationBuckets := m.sections.buckets.elements, m.reservations.buckets.elements
	for index := range runs {
		run := &runs[index]
		run.section, run.chain = sectionBuckets[run.section], reservationBuckets[run.chain]
	}
}

// loadChains advances one node in both hash tables, and stays at a section that matches.
func (m *Machine) loadChains(runs []prefetchRun) {
	sectionNodes, reservationNodes := m.sections.nodes.elements, m.reservations.nodes.elements
	for index := range runs {
		run := &runs[index]
		node := sectionNodes[run.section]
		run.section ^= (run.section ^ node.Next) & -toBit(node.Hash != run.hash)
		run.chain = reservationNodes[run.chain].Next
	}
}

func (m *Machine) loadSections(runs []prefetchRun) {
	sections, reservationNodes, sum := m.sections.entries.elements, m.reservations.nodes.elements, uint32(0)
	for index := range runs {
		run := &runs[index]
		s := &sections[run.section]
		hasSlots := toBit(s.SlotCount != 0)
		run.firstSlot, run.lastSeat = s.FirstSlot, s.SlotCount-hasSlots
		sum += reservationNodes[run.chain].Next
	}
	m.prefetcher.sum += sum
}

// loadSlots returns the tickets that the slots refer to.
func (m *Machine) loadSlots() []uint32 {
	p, slots, groups := &m.prefetcher, m.slots.elements, m.slotGroups.elements
	tickets, sum := p.tickets[:p.seatCount], uint32(0)
	for index, seat := range p.seats[:len(tickets)] {
		run := &p.runs[seat.run]
		slotIndex := run.firstSlot + seat.index&-toBit(seat.index <= run.lastSeat)
		tickets[index] = slots[slotIndex].Ticket
		sum += uint32(groups[slotIndex/groupSize].Taken)
	}
	p.sum += sum
	var ticketCount uint32
	for _, ticketIndex := range tickets {
		tickets[ticketCount] = ticketIndex
		ticketCount += toBit(ticketIndex != 0)
	}
	return tickets[:ticketCount]
}

func (m *Machine) loadTickets(ticketIndexes []uint32) {
	tickets, sum := m.tickets.elements, uint32(0)
	for _, index := range ticketIndexes {
		sum += tickets[index].Reservation
	}
	m.prefetcher.sum += sum
}

// loadOwners loads each ticket's reservation, which may span two cache lines, and its newer neighbor.
func (m *Machine) loadOwners(ticketIndexes []uint32) {
	tickets, reservations, sum := m.tickets.elements, m.reservations.entries.elements, uint32(0)
	for _, index := range ticketIndexes {
		t := &tickets[index]
		entry := &reservations[t.Reservation]
		sum += uint32(entry.ID[0]) + uint32(entry.TicketCount) + tickets[t.Links.Previous].Seat
	}
	m.prefetcher.sum += sum
}

// loadCustomers loads what holds and releases need in a show with a customer limit.
func (m *Machine) loadCustomers(runs []prefetchRun, ticketIndexes []uint32) {
	links, customers, nodes := m.customerLinks.elements, m.customers.entries.elements, m.customers.nodes.elements
	var sum uint32
	for index := range runs {
		run := &runs[index]
		run.chain = m.customers.getBucket(m.hashCustomer(m.sections.entries.get(run.section).Show, &run.customerID))
	}
	for index := range runs {
		runs[index].chain = *m.customers.buckets.get(runs[index].chain)
	}
	for _, index := range ticketIndexes {
		sum += links[index].Customer + links[index].Links.Previous
	}
	for range 2 {
		for index := range runs {
			run := &runs[index]
			sum += customers[run.chain].TicketCount
			run.chain = nodes[run.chain].Next
		}
	}
	for _, index := range ticketIndexes {
		link := &links[index]
		sum += uint32(customers[link.Customer].ID[0]) + customers[link.Customer].TicketCount + links[link.Links.Previous].Customer
	}
	m.prefetcher.sum += sum
}

// prefetchDueTickets overlaps the cache misses of the tickets of one leaf of the deadline tree.
func (m *Machine) prefetchDueTickets(firstIndex uint32) {
	tickets := m.tickets.getRange(firstIndex, deadlineFanOut)
	for offset := range tickets {
		if t := &tickets[offset]; isAtOrBefore(m.getDeadline(t), m.now) {
			slotIndex := m.sections.entries.get(t.Section).FirstSlot + t.Seat
			m.slots.prefetch(slotIndex)
			m.slotGroups.prefetch(slotIndex / groupSize)
			m.reservations.entries.prefetch(t.Reservation)
		}
	}
}
