package inventory

import (
	"github.com/palomar-seats/packlog/internal/platform/prefetch"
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
	showIndex, section uint32
	firstSeat          uint32
	seatCount          uint32
	owner              uint32 // An index into prefetcher.owners, unless the run is a lookup.
}

type prefetchOwner struct {
	reservationID, customerID reservation.ID
	showIndex                 uint32
	isHold, isOrder           bool
}

// runKind says which tables a run needs.
type runKind uint8

const (
	runOfLookups runKind = iota
	runOfHolds
	runOfUpdates
	runOfCounts
	runWithoutSection
	runKindCount
)

var runKinds = func() (kinds [256]runKind) {
	for value := range kinds {
		switch operation := reservation.Operation(value); {
		case operation == reservation.OperationHold:
			kinds[value] = runOfHolds
		case operation == reservation.OperationLookupAvailability, operation == reservation.OperationHoldBestAvailable:
			kinds[value] = runOfCounts
		case operation == reservation.OperationHoldInShow, operation.IsWholeReservation():
			kinds[value] = runWithoutSection
		case !operation.IsReadOnly():
			kinds[value] = runOfUpdates
		}
	}
	return kinds
}()

// prefetcher holds indexes that are only hints: they may be wrong, but they are within their tables.
type prefetcher struct {
	runCount, ownerCount uint32
	runCounts            [runKindCount]uint32
	runs                 [runKindCount][maxPrefetchedRunCount]prefetchRun
	owners               [maxPrefetchedRunCount]prefetchOwner
	// Each pass replaces the indexes in a buffer by those of the next table.
	sections                              [runKindCount][maxPrefetchedRunCount]uint32
	slots                                 [runOfCounts][2 * maxPrefetchedRunCount]uint32
	chains, tickets, readTickets, scratch [maxPrefetchedRunCount * maxSeatsPerRun]uint32
	tombstones                            [maxPrefetchedRunCount]uint32
	homes                                 [maxPrefetchedRunCount]prefetchedHome

	// See prefetch_searches.go.
	searches                          []predictedSearch
	orders                            []uint32
	writtenSections                   []*indexedSection
	splitReservations, splitCustomers [splitCount]uint32
}

func (p *prefetcher) getRuns(kind runKind) ([]prefetchRun, []uint32) {
	return p.runs[kind][:p.runCounts[kind]], p.sections[kind][:p.runCounts[kind]]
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
			command := viewRunCommand(commands)
			run := m.addPrefetchRun(header.operation, command.show, &command.reservationID, &command.customerID)
			run.section, run.firstSeat = command.section, command.seat
			run.seatCount = min(uint32(header.eventCount), maxSeatsPerRun)
		}
		commands = commands[header.size:]
	}
	m.prefetchAnnounced()
}

// addPrefetchRun has no branch on the operation, which is unpredictable.
func (m *Machine) addPrefetchRun(
	operation reservation.Operation, show uint32, reservationID, customerID *reservation.ID,
) *prefetchRun {
	p, kind := &m.prefetcher, runKinds[operation]
	if p.runCount == maxPrefetchedRunCount {
		m.prefetchAnnounced()
	}
	run, owner := &p.runs[kind][p.runCounts[kind]], &p.owners[p.ownerCount]
	run.showIndex, run.owner = m.findShow(show), p.ownerCount
	owner.reservationID, owner.customerID, owner.showIndex = *reservationID, *customerID, run.showIndex
	owner.isHold = holdOperations>>operation&1 != 0
	owner.isOrder = toBit(kind == runWithoutSection) > toBit(owner.isHold)
	p.runCount++
	p.runCounts[kind]++
	p.ownerCount += uint32(ownedOperations >> operation & 1)
	return run
}

// These have the bit of each operation.
const (
	holdOperations uint64 = 1<<reservation.OperationHold | 1<<reservation.OperationHoldBestAvailable |
		1<<reservation.OperationHoldInShow
	ownedOperations uint64 = 1<<reservation.OperationLookup - 1 | 1<<reservation.OperationLookupReservation
)

func (m *Machine) announceEvents(events []reservation.Event) {
	for index := 0; index < len(events); {
		first := &events[index]
		seatCount := uint32(first.Quantity)
		for index++; index < len(events) && events[index].Seat == first.Seat+seatCount &&
			seatCount < maxSeatsPerRun; index++ {
			seatCount += uint32(events[index].Quantity)
		}
		run := m.addPrefetchRun(first.Operation, first.Show, &first.ReservationID, &first.CustomerID)
		run.section, run.firstSeat, run.seatCount = first.Section, first.Seat, min(seatCount, maxSeatsPerRun)
		if first.Operation == reservation.OperationHoldInShow {
			m.announceSearch(first, run)
		}
	}
}

func (m *Machine) prefetchAnnounced() {
	p := &m.prefetcher
	owners, chains := p.owners[:p.ownerCount], p.chains[:p.ownerCount]
	for kind := range runWithoutSection {
		m.prefetchSectionIndexes(p.getRuns(kind))
	}
	homes := m.prefetchReservationBuckets(owners, chains)
	tombstones := m.prefetchTombstoneBuckets(owners)
	splitReservations := m.reservations.prefetchSplits(&p.splitReservations)
	splitCustomers := m.customers.prefetchSplits(&p.splitCustomers)
	p.predictCounters()

	for kind := range runWithoutSection {
		_, sections := p.getRuns(kind)
		for index, position := range sections {
			sections[index] = m.sectionIndexes.elements[position]
		}
		m.sections.prefetchAll(sections)
	}
	m.prefetchCounters()
	chains = m.reservations.prefetchChainHeads(chains)
	tombstones = m.tombstones.prefetchChainHeads(tombstones)

	for kind := range runOfCounts {
		m.prefetchSlots(kind)
	}
	chains = m.reservations.prefetchNextNodes(chains)
	m.tombstones.prefetchNextNodes(tombstones)
	m.prefetchOrderReservations(p.orders)

	tickets := m.prefetchTickets(runOfUpdates, p.tickets[:])
	readTickets := m.prefetchTickets(runOfLookups, p.readTickets[:])
	m.reservations.prefetchNextNodes(chains)
	m.prefetchHoldSections()
	m.prefetchOrderTickets(p.orders)

	m.prefetchHomeRecords(homes)
	m.prefetchFreeTickets()
	m.prefetchOwners(tickets)
	for index, ticketIndex := range readTickets {
		readTickets[index] = m.tickets.elements[ticketIndex].Reservation
	}
	m.reservations.entries.prefetchAll(readTickets)
	m.reservations.prefetchNextNodes(splitReservations)
	m.customers.prefetchNextNodes(splitCustomers)
	m.prefetchOrderSeats(p.orders)
	if m.customers.getEntryCount() != 0 {
		m.prefetchCustomers(tickets)
	}
	p.prefetchWrittenSections()
	p.searches, p.orders, p.writtenSections = p.searches[:0], p.orders[:0], p.writtenSections[:0]
	p.runCount, p.ownerCount, p.runCounts = 0, 0, [runKindCount]uint32{}
}

func (m *Machine) prefetchCounters() {
	_, sections := m.prefetcher.getRuns(runOfCounts)
	for _, sectionIndex := range sections {
		prefetch.LoadValue(getOptional(m.seatIndex.sections, sectionIndex))
	}
}

// prefetchReservationBuckets sets chains to the owners' buckets in m.reservations. It also prefetches the tags of their
// homes in m.endedHolds, and returns the homes of those that hold nothing.
func (m *Machine) prefetchReservationBuckets(owners []prefetchOwner, chains []uint32) []prefetchedHome {
	homes, homeCount := &m.prefetcher.homes, uint32(0)
	for index := range owners {
		owner := m.findRecordOwner(&owners[index].reservationID)
		home := m.endedHolds.findBuckets(owner.partition, owner.hash)
		// One call for all runs leaves many of these lines unloaded; see journal/2010-ended-holds.md.
		m.endedHolds.tags.prefetchAll([]uint32{home.first, home.second})
		chains[index], homes[homeCount] = m.reservations.getBucket(owner.hash), prefetchedHome{home, owner.hash}
		homeCount += toBit(!owners[index].isHold)
		if owners[index].isOrder {
			m.prefetcher.orders = append(m.prefetcher.orders, owner.hash)
		}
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
		show := m.shows.entries.get(run.showIndex)
		positions[index] = show.FirstSectionIndex + run.section&-toBit(run.section < show.SectionIndexCount)
	}
	m.sectionIndexes.prefetchAll(positions)
}

// prefetchSlots stores the first and the last slot of each run. It sets the seatCount of a run
// outside its section to 0.
func (m *Machine) prefetchSlots(kind runKind) {
	runs, sections := m.prefetcher.getRuns(kind)
	slots, groups := m.prefetcher.slots[kind][:2*len(runs)], m.prefetcher.scratch[:0]
	classGroups := m.prefetcher.scratch[maxPrefetchedRunCount:][:0]
	for index := range runs {
		run, s := &runs[index], &m.sections.elements[sections[index]]
		if uint64(run.firstSeat)+uint64(run.seatCount) > uint64(s.SlotCount) {
			run.firstSeat, run.seatCount = 0, 0
		}
		firstSlot := s.FirstSlot + run.firstSeat
		slots[2*index], slots[2*index+1] = firstSlot, firstSlot+run.seatCount-1
		if kind != runOfLookups && s.HasTakenBits {
			groups = append(groups, firstSlot/groupSize)
		}
		if kind == runOfHolds && s.HasClasses {
			classGroups = append(classGroups, firstSlot/groupSize)
		}
	}
	m.slots.prefetchAll(slots)
	m.slotGroups.prefetchAll(groups)
	m.classGroups.prefetchAll(classGroups)
}

// prefetchTickets returns the tickets of the runs' seats. A hold reads no ticket unless it is a retry.
func (m *Machine) prefetchTickets(kind runKind, tickets []uint32) []uint32 {
	runs, _ := m.prefetcher.getRuns(kind)
	slots, count := &m.prefetcher.slots[kind], uint32(0)
	for index := range runs {
		for _, seatSlot := range m.slots.getRange(slots[2*index], runs[index].seatCount) {
			tickets[count] = seatSlot.Ticket
			count += toBit(seatSlot.Ticket != 0)
		}
	}
	m.tickets.prefetchAll(tickets[:count])
	return tickets[:count]
}

// prefetchFreeTickets prefetches the tickets that the holds take if nothing is released in between.
func (m *Machine) prefetchFreeTickets() {
	runs, _ := m.prefetcher.getRuns(runOfHolds)
	var holdCount uint32
	for index := range m.prefetcher.searches {
		holdCount += uint32(min(m.prefetcher.searches[index].quantity, maxSeatsPerRun))
	}
	for index := range runs {
		holdCount += runs[index].seatCount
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
func (m *Machine) prefetchTombstoneBuckets(owners []prefetchOwner) []uint32 {
	if m.tombstones.getEntryCount() == 0 {
		return nil
	}
	buckets, count := &m.prefetcher.tombstones, uint32(0)
	for index := range owners {
		showIndex := owners[index].showIndex
		hash := hashTombstone(m.getCurrentSeed(), hashID(m.getCurrentSeed(), &owners[index].reservationID),
			showIndex, keyFlagFirst)
		buckets[count] = m.tombstones.getBucket(hash)
		count += toBit(owners[index].isHold) & toBit(*m.tombstoneCounts.get(showIndex) != 0)
	}
	m.tombstones.buckets.prefetchAll(buckets[:count])
	return buckets[:count]
}

// prefetchCustomers prefetches what holds of free seats and releases need in a show with a customer limit.
func (m *Machine) prefetchCustomers(tickets []uint32) {
	p := &m.prefetcher
	m.customerLinks.prefetchAll(tickets)
	runs, _ := p.getRuns(runOfHolds)
	chains := p.chains[:0]
	for index := range runs {
		if owner := &p.owners[runs[index].owner]; m.slots.get(p.slots[runOfHolds][2*index]).Expiry <= m.now {
			hash := m.hashCustomer(m.getCurrentSeed(), owner.showIndex, &owner.customerID)
			chains = append(chains, m.customers.getBucket(hash))
		}
	}
	for index := range p.searches {
		owner := &p.owners[p.searches[index].owner]
		hash := m.hashCustomer(m.getCurrentSeed(), owner.showIndex, &owner.customerID)
		chains = append(chains, m.customers.getBucket(hash))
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
