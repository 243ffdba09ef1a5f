package inventory

import "github.com/palomar-seats/packlog/reservation"

// This file has the prefetcher's steps from a reservation ID to its records and its tickets.

type ownerHints struct {
	// These have offsets of events, and are empty between rounds.
	ownedEvents, digestedEvents hintList[uint32]

	homes                                   hintList[homeHint]
	orderChains, orderEntries, orderTickets hintList[orderHint]
}

// homeHint belongs to an event whose reservation probably exists.
type homeHint struct {
	buckets   bucketPair
	hash      uint32
	operation reservation.Operation
}

// orderHint belongs to an operation on a whole reservation.
type orderHint struct {
	// value is the hash of the reservation, and then its next ticket.
	value          uint32
	remainingCount uint16
	isConfirmation bool
}

func (m *Machine) prefetchOwners() {
	p := m.prefetcher
	for _, offset := range p.ownedEvents.takeAll() {
		event := viewEventPrefix(p.commands[offset:])
		hash := m.hashReservation(&event.reservationID)
		p.reservations.addBucket(&p.queue, &m.reservations.hashIndex, hash)
		home := m.endedHolds.findBuckets(m.findPartition(&event.reservationID), hash)
		p.queue.Add(m.endedHolds.tags.getAddress(home.first))
		p.queue.Add(m.endedHolds.tags.getAddress(home.second))
		const holdOperations uint64 = 1<<reservation.OperationHold | 1<<reservation.OperationHoldBestAvailable |
			1<<reservation.OperationHoldInShow
		p.homes.addIf(holdOperations>>(event.operation%64)&1 == 0, homeHint{home, hash, event.operation})
	}
	for _, offset := range p.digestedEvents.takeAll() {
		digests, seed := viewOperationDigests(p.commands[offset+reservation.EventSize:]), m.getCurrentSeed()
		p.tombstones.addBucket(&p.queue, &m.tombstones.hashIndex, hashID(seed, &digests.operation))
		p.tombstones.addBucket(&p.queue, &m.tombstones.hashIndex, hashID(seed, &digests.sibling))
	}
}

func (m *Machine) prefetchNextOrderTickets() {
	p := m.prefetcher
	for _, order := range p.orderTickets.takeAll() {
		// prefetchOrderTickets has loaded the list as far as its indexes descend by 1.
		p.endingTickets.add(order.value)
		for expected := order.value; order.value == expected && order.remainingCount != 0; expected-- {
			if order.isConfirmation {
				hash := hashWords(m.getCurrentSeed(), makeDigestKey(order.value), 0)
				p.poolExpiries.addBucket(&p.queue, &m.poolExpiries.hashIndex, hash)
			}
			order.value, order.remainingCount = m.tickets.get(order.value).Links.Next, order.remainingCount-1
		}
		m.prefetchOrderTickets(order)
	}
}

func (m *Machine) advanceOrderSteps() {
	p := m.prefetcher
	for _, order := range p.orderEntries.takeAll() {
		entry := m.reservations.entries.get(m.reservations.findFirst(order.value))
		order.value, order.remainingCount = entry.FirstTicket, min(entry.TicketCount, maxPrefetchedSeatCount)
		m.prefetchOrderTickets(order)
	}
	for _, order := range p.orderChains.takeAll() {
		index := m.reservations.getChain(order.value)
		if node := m.reservations.nodes.get(index); node.Hash != order.value {
			index = node.Next
		}
		m.reservations.entries.queueElement(&p.queue, index)
		p.orderEntries.add(order)
	}
	for _, home := range p.homes.takeAll() {
		// This is the first record of the reservation, or else the one that a release would add.
		slots := m.endedHolds.findTaggedSlots(home.buckets, home.hash)
		slots |= m.endedHolds.findFreeSlots(home.buckets) & -slotSet(toBit(slots == 0))
		if slots == 0 {
			m.prefetchEviction(home.buckets)
		}
		m.endedHolds.records.queueElement(&p.queue, home.buckets.getFirstRecord(slots))
		p.orderChains.addIf(orderOperations>>home.operation&1 != 0,
			orderHint{value: home.hash, isConfirmation: home.operation == reservation.OperationConfirmReservation})
	}
}

// prefetchEviction loads what evictRecord reads.
func (m *Machine) prefetchEviction(buckets bucketPair) {
	p, t := m.prefetcher, &m.endedHolds
	t.tags.queueRange(&p.queue, buckets.first/bucketsPerPage*bucketsPerPage, bucketsPerPage)
	t.records.queueRange(&p.queue, buckets.first*recordsPerBucket, recordsPerBucket)
	t.records.queueRange(&p.queue, buckets.second*recordsPerBucket, recordsPerBucket)
}

// prefetchOrderTickets assumes that the remaining tickets precede the next one in their table, as a hold leaves them.
func (m *Machine) prefetchOrderTickets(order orderHint) {
	if order.value == 0 || order.remainingCount == 0 {
		return
	}
	count := min(uint32(order.remainingCount), order.value)
	m.prefetchTicketRange(order.value+1-count, count)
	m.prefetcher.orderTickets.add(order)
}

// prefetchCustomer belongs to a hold that will probably succeed.
func (m *Machine) prefetchCustomer(showIndex, eventOffset uint32) {
	p := m.prefetcher
	// The hint may be left from the previous prepare.
	if m.shows.entries.get(showIndex).CustomerLimit != 0 && int(eventOffset)+eventPrefixSize <= len(p.commands) {
		idHash := hashID(m.getCurrentSeed(), &viewEventPrefix(p.commands[eventOffset:]).customerID)
		p.customers.addBucket(&p.queue, &m.customers.hashIndex, m.hashCustomer(m.getCurrentSeed(), showIndex, idHash))
	}
}
