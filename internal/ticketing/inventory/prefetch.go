package inventory

import (
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

// An event follows a chain of dependent loads: section index, section, slot, ticket, reservation.
// The prefetcher collects the runs of many requests, then makes one pass over them per load. A
// pass reads what the previous one prefetched, so the cache misses of all events overlap.
// See journal/022-inventory-prefetch.md.
const (
	maxPrefetchedRunCount = 256
	maxSeatsPerRun        = 8
)

// prefetchRun is a range of seats that consecutive events of one reservation address.
type prefetchRun struct {
	reservationID reservation.ID
	customerID    reservation.ID
	show, section uint32
	firstSeat     uint32
	seatCount     uint32
	isHold        bool
}

// prefetcher holds indexes that are only hints: they may be wrong, but they are within their tables.
type prefetcher struct {
	runCount int
	runs     [maxPrefetchedRunCount]prefetchRun
	// Each pass replaces the indexes in a buffer by those of the next table.
	sections, chains, slots, tickets, scratch [maxPrefetchedRunCount * maxSeatsPerRun]uint32
	tombstones                                [maxPrefetchedRunCount]uint32
	homes                                     [maxPrefetchedRunCount]prefetchedHome
}

type prefetchedHome struct {
	buckets         bucketPair
	reservationHash uint32
}

// toBit compiles without a branch.
func toBit(condition bool) uint32 {
	if condition {
		return 1
	}
	return 0
}

// PrefetchBatches loads the state for the commands of the next requests into the CPU cache. Some dozens of
// requests per call are best. It changes no state and keeps no reference to commands.
func (m *Machine) PrefetchBatches(commands []byte) {
	for len(commands) > 0 {
		header := viewCommandHeader(commands)
		if header.operation == 0 {
			m.announceEvents(eventview.ViewEvents(commands[commandHeaderSize:header.size]))
		} else {
			command, run := viewRunCommand(commands), m.addPrefetchRun()
			run.customerID, run.reservationID = command.customerID, command.reservationID
			run.show, run.section, run.firstSeat = command.show, command.section, command.seat
			run.seatCount, run.isHold = min(uint32(header.eventCount), maxSeatsPerRun),
				header.operation == reservation.OperationHold
		}
		commands = commands[header.size:]
	}
	m.prefetchAnnounced()
}

func (m *Machine) addPrefetchRun() *prefetchRun {
	p := &m.prefetcher
	if p.runCount == maxPrefetchedRunCount {
		m.prefetchAnnounced()
	}
	p.runCount++
	return &p.runs[p.runCount-1]
}

func (m *Machine) announceEvents(events []reservation.Event) {
	for index := 0; index < len(events); {
		first := &events[index]
		seatCount := uint32(first.Quantity)
		for index++; index < len(events) && events[index].Seat == first.Seat+seatCount &&
			seatCount < maxSeatsPerRun; index++ {
			seatCount += uint32(events[index].Quantity)
		}
		run := m.addPrefetchRun()
		run.customerID, run.reservationID = first.CustomerID, first.ReservationID
		run.show, run.section, run.firstSeat = first.Show, first.Section, first.Seat
		run.seatCount, run.isHold = min(seatCount, maxSeatsPerRun), first.Operation == reservation.OperationHold
	}
}

func (m *Machine) prefetchAnnounced() {
	p := &m.prefetcher
	runs := p.runs[:p.runCount]
	sections, chains := p.sections[:len(runs)], p.chains[:len(runs)]
	m.prefetchSectionIndexes(runs, sections)
	homes := m.prefetchReservationBuckets(runs, chains)
	tombstones := m.prefetchTombstoneBuckets(runs)

	for index, position := range sections {
		sections[index] = m.sectionIndexes.elements[position]
	}
	m.sections.prefetchAll(sections)
	chains = m.reservations.prefetchChainHeads(chains)
	tombstones = m.tombstones.prefetchChainHeads(tombstones)

	slots := m.prefetchSlots(runs, sections)
	chains = m.reservations.prefetchNextNodes(chains)
	m.tombstones.prefetchNextNodes(tombstones)

	tickets := m.prefetchTickets(runs, slots)
	m.reservations.prefetchNextNodes(chains)

	m.prefetchHomeRecords(homes)
	m.prefetchFreeTickets(runs)
	m.prefetchOwners(tickets)
	if m.customers.getEntryCount() != 0 {
		m.prefetchCustomers(runs, sections, tickets)
	}
	p.runCount = 0
}

// prefetchReservationBuckets sets chains to the runs' buckets in m.reservations. It also prefetches the tags of their
// homes in m.endedHolds, and returns the homes of the runs that are no holds.
func (m *Machine) prefetchReservationBuckets(runs []prefetchRun, chains []uint32) []prefetchedHome {
	homes, homeCount := &m.prefetcher.homes, uint32(0)
	for index := range runs {
		owner := m.findRecordOwner(&runs[index].reservationID)
		home := m.endedHolds.findBuckets(owner.partition, owner.hash)
		// One call for all runs leaves many of these lines unloaded; see journal/2010-ended-holds.md.
		m.endedHolds.tags.prefetchAll([]uint32{home.first, home.second})
		chains[index], homes[homeCount] = m.reservations.getBucket(owner.hash), prefetchedHome{home, owner.hash}
		homeCount += toBit(!runs[index].isHold)
	}
	m.reservations.buckets.prefetchAll(chains)
	return homes[:homeCount]
}

// prefetchHomeRecords prefetches the first record of each reservation, or else the one that a release would add.
func (m *Machine) prefetchHomeRecords(homes []prefetchedHome) {
	records := m.prefetcher.scratch[:len(homes)]
	for index, home := range homes {
		slots := m.endedHolds.findTaggedSlots(home.buckets, home.reservationHash)
		slots |= m.endedHolds.findFreeSlots(home.buckets) & -slotSet(toBit(slots == 0))
		records[index] = home.buckets.getFirstRecord(slots)
	}
	m.endedHolds.records.prefetchAll(records)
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
		run := &runs[index]
		show := m.shows.entries.get(m.findShow(run.show))
		positions[index] = show.FirstSectionIndex + run.section&-toBit(run.section < show.SectionIndexCount)
	}
	m.sectionIndexes.prefetchAll(positions)
}

// prefetchSlots returns the first and the last slot of each run. It sets the seatCount of a run
// outside its section to 0.
func (m *Machine) prefetchSlots(runs []prefetchRun, sections []uint32) []uint32 {
	slots, groups := m.prefetcher.slots[:2*len(runs)], m.prefetcher.scratch[:0]
	for index := range runs {
		run, s := &runs[index], &m.sections.elements[sections[index]]
		if uint64(run.firstSeat)+uint64(run.seatCount) > uint64(s.SlotCount) {
			run.firstSeat, run.seatCount = 0, 0
		}
		firstSlot := s.FirstSlot + run.firstSeat
		slots[2*index], slots[2*index+1] = firstSlot, firstSlot+run.seatCount-1
		if s.HasTakenBits {
			groups = append(groups, firstSlot/groupSize)
		}
	}
	m.slots.prefetchAll(slots)
	m.slotGroups.prefetchAll(groups)
	return slots
}

// prefetchTickets returns the tickets of the runs' seats. A hold reads no ticket unless it is a retry.
func (m *Machine) prefetchTickets(runs []prefetchRun, slots []uint32) []uint32 {
	tickets, count := &m.prefetcher.tickets, uint32(0)
	for index := range runs {
		for _, seatSlot := range m.slots.getRange(slots[2*index], runs[index].seatCount&-toBit(!runs[index].isHold)) {
			tickets[count] = seatSlot.Ticket
			count += toBit(seatSlot.Ticket != 0)
		}
	}
	m.tickets.prefetchAll(tickets[:count])
	return tickets[:count]
}

// prefetchFreeTickets prefetches the tickets that the holds take if nothing is released in between.
func (m *Machine) prefetchFreeTickets(runs []prefetchRun) {
	var holdCount uint32
	for index := range runs {
		holdCount += runs[index].seatCount & -toBit(runs[index].isHold)
	}
	freeCount := m.header.get(0).getFreeTicketCount()
	reusedCount := min(holdCount, freeCount)
	m.tickets.prefetchAll(m.freeTickets.getRange(freeCount-reusedCount, reusedCount))
}

// prefetchOwners prefetches the reservation of each series of tickets, and the neighbor that a release
// unlinks it from.
func (m *Machine) prefetchOwners(tickets []uint32) {
	owners, neighbors := &m.prefetcher.scratch, &m.prefetcher.chains
	var count, previous uint32
	for _, index := range tickets {
		t := &m.tickets.elements[index]
		count += toBit(index != previous)
		previous = t.Links.Previous
		owners[count-1], neighbors[count-1] = t.Reservation, previous
	}
	m.reservations.entries.prefetchAll(owners[:count])
	m.tickets.prefetchAll(neighbors[:count])
}

// prefetchTombstoneBuckets returns the buckets that Machine.hasTombstone reads for the holds.
func (m *Machine) prefetchTombstoneBuckets(runs []prefetchRun) []uint32 {
	if m.tombstones.getEntryCount() == 0 {
		return nil
	}
	buckets, count := &m.prefetcher.tombstones, uint32(0)
	for index := range runs {
		showIndex := m.findShow(runs[index].show)
		hash := hashTombstone(m.getCurrentSeed(), hashID(m.getCurrentSeed(), &runs[index].reservationID),
			showIndex, keyFlagFirst)
		buckets[count] = m.tombstones.getBucket(hash)
		count += toBit(runs[index].isHold) & toBit(*m.tombstoneCounts.get(showIndex) != 0)
	}
	m.tombstones.buckets.prefetchAll(buckets[:count])
	return buckets[:count]
}

// prefetchCustomers prefetches what holds and releases need in a show with a customer limit.
func (m *Machine) prefetchCustomers(runs []prefetchRun, sections, tickets []uint32) {
	p := &m.prefetcher
	m.customerLinks.prefetchAll(tickets)
	chains := p.chains[:len(runs)]
	for index := range runs {
		chains[index] = m.customers.getBucket(m.hashCustomer(m.getCurrentSeed(), m.sections.get(sections[index]).Show,
			&runs[index].customerID))
	}
	m.customers.buckets.prefetchAll(chains)
	customers := p.scratch[:len(tickets)]
	for index, ticketIndex := range tickets {
		link := m.customerLinks.get(ticketIndex)
		customers[index], tickets[index] = link.Customer, link.Links.Previous
	}
	m.customers.entries.prefetchAll(customers)
	m.customerLinks.prefetchAll(tickets)
	chains = m.customers.prefetchChainHeads(chains)
	for ; len(chains) > 0; chains = m.customers.prefetchNextNodes(chains) {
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
