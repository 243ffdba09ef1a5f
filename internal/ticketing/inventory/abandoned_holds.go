package inventory

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/reservation"
)

// A reservation is abandoned if all of its tickets have expired. Beyond getExpiredTicketLimit, the sweep compacts it
// into records (abandoned_records.go). It is expanded into tickets again for each event or chain that names it, so no
// rule of an event knows of compaction. See journal/2010-ended-holds.md.

// maxExpandedTicketCount is the room that the table of tickets keeps for the two reservations of each event of a chain.
const maxExpandedTicketCount = 2 * packlog.MaxEventCount * reservation.MaxReservationSeatCount

// expandedReservation lasts for one event or chain.
type expandedReservation struct {
	id           reservation.ID
	customerHash uint64
	ticketCount  uint16
	hasActor     bool
}

// compactIfAbandoned compacts the reservation of ticket index if the expired tickets exceed their limit.
func (m *Machine) compactIfAbandoned(index uint32) {
	t := m.tickets.get(index)
	if t.State != reservation.SeatExpired || !m.hasRule(ruleEndedHolds) ||
		uint64(m.header.get(0).ExpiredCount) <= m.countUnlimitedExpiredTickets() {
		return
	}
	entry := m.reservations.entries.get(t.Reservation)
	owner := m.findRecordOwner(&entry.ID)
	if entry.TicketCount == entry.ExpiredCount && m.hasRecordRoom(&owner, useCeiling) {
		hasActor := m.hasRule(ruleExactCompaction) && m.actors.getEntryCount() != 0
		customerHash := owner.hashCustomer(&entry.CustomerID)
		if !m.hasRule(ruleWideCustomerHash) {
			customerHash &= math.MaxUint32
		}
		m.writeAbandonedRecords(&owner, t.Reservation, customerHash, hasActor)
		m.deleteExpiredReservation(t.Reservation)
	}
}

func (m *Machine) deleteExpiredReservation(reservationIndex uint32) {
	for index := m.reservations.entries.get(reservationIndex).FirstTicket; index != 0; {
		t, next := m.tickets.mutate(index), m.getNextTicket(index)
		var owner ticketOwner
		m.openOwner(&owner, t.Section, reservationIndex)
		m.deleteTicket(&owner, index, t)
		index = next
	}
}

func (m *Machine) mayHaveCompactedReservations() bool {
	return m.endedHolds.header.get(0).AbandonedUntil > m.now
}

// expandReservations expands the compacted reservations that the events name. If it rejects an event, it returns the
// index of that event. compactExpandedReservations must follow in either case.
func (m *Machine) expandReservations(events []reservation.Event) (int, reservation.Status) {
	for index := 0; index < len(events) && m.mayHaveCompactedReservations(); index++ {
		for _, id := range listReservationIDs(&events[index]) {
			if id == nil || events[index].Operation.IsPrivileged() || m.findReservation(id) != 0 ||
				m.mayBeForgotten(id) {
				continue
			}
			if status := m.expandReservation(id); status != reservation.StatusOK {
				return index, status
			}
		}
	}
	for index := 0; index < len(events) && len(m.expandedReservations) != 0; index++ {
		m.restoreCustomer(&events[index])
	}
	return 0, reservation.StatusOK
}

func (m *Machine) expandReservation(id *reservation.ID) reservation.Status {
	owner := m.findRecordOwner(id)
	customerHash, source, hasActor, seats := m.readAbandonedRecords(&owner)
	switch ticketCount := uint64(m.header.get(0).TicketCount) + uint64(len(seats)); {
	case len(seats) == 0:
		return reservation.StatusOK
	case ticketCount > m.ceilings[reservation.TableTickets]+uint64(m.limits.MaxExpiredTicketCount):
		return m.rejectAsFull(reservation.TableTickets)
	case len(seats) <= maxUnmeteredTicketCount, m.work.expandedID == *id:
	case m.work.scanWork >= m.work.scanWorkLimit:
		return reservation.StatusWorkLimitExceeded
	default:
		m.work.scanWork += int64(len(seats)) * workPerReservationTicket
	}
	reservationIndex := m.createReservation(id, new(owner.makeCustomerPlaceholder(customerHash)), source)
	for _, seat := range seats {
		m.createExpiredTicket(reservationIndex, seat)
	}
	if len(seats) > maxUnmeteredTicketCount && m.hasRule(ruleExactCompaction) { // The expansion counts as its walk.
		m.work.walkedReservation, m.work.expandedID = reservationIndex, *id
	}
	m.expandedReservations = append(m.expandedReservations,
		expandedReservation{*id, customerHash, uint16(len(seats)), hasActor})
	return reservation.StatusOK
}

func (m *Machine) createExpiredTicket(reservationIndex uint32, seat abandonedSeat) {
	var sectionIndex uint32
	if showIndex := m.findShow(seat.showID); showIndex != 0 {
		sectionIndex = m.findSectionIndex(showIndex, seat.sectionID)
	}
	var owner ticketOwner
	m.openOwner(&owner, sectionIndex, reservationIndex)
	index := m.allocateTickets(owner.header, 1)[0]
	t := m.tickets.mutate(index)
	*t = ticket{Section: sectionIndex, Seat: seat.seat, Expiry: seat.retentionStart, Origin: seat.line}
	if sectionIndex == 0 {
		m.setDetachedFields(t, makeKey(seat.showID, seat.sectionID))
	}
	m.linkToReservation(&owner, index, t)
	owner.markExpired(t)
	m.deadlines.addDeadline(index, m.getDeadline(t))
}

// hashCustomer returns two halves that are not 0. Records from before ruleWideCustomerHash have only the low one.
func (o *recordOwner) hashCustomer(id *reservation.ID) uint64 {
	return makeKey(max(uint32(xxh3.HashSeed(id[:], o.keySeed)), 1), max(hashID(o.keySeed, id), 1))
}

// makeCustomerPlaceholder returns the customer ID of an expanded reservation until an event supplies the real one. It
// depends on the secret seed, so it equals that of no event.
func (o *recordOwner) makeCustomerPlaceholder(customerHash uint64) (id reservation.ID) {
	binary.LittleEndian.PutUint64(id[:], o.keySeed)
	binary.LittleEndian.PutUint64(id[8:], customerHash)
	return computeDigest(id[:])
}

// restoreCustomer replaces each placeholder for the event's customer. Only that customer can add a ticket, so no
// placeholder outlasts compactExpandedReservations.
func (m *Machine) restoreCustomer(event *reservation.Event) {
	for _, id := range listReservationIDs(event) {
		if id == nil {
			continue
		}
		owner, index := m.findRecordOwner(id), m.findReservation(id)
		placeholder, hash := m.reservations.entries.get(index).CustomerID, owner.hashCustomer(&event.CustomerID)
		if placeholder == owner.makeCustomerPlaceholder(hash) ||
			placeholder == owner.makeCustomerPlaceholder(hash&math.MaxUint32) {
			m.reservations.entries.mutate(index).CustomerID = event.CustomerID
		}
	}
}

// compactExpandedReservations writes no record of an unchanged reservation, so a rejection or a lookup takes no memory.
func (m *Machine) compactExpandedReservations() {
	for _, expanded := range slices.Backward(m.expandedReservations) {
		owner, index := m.findRecordOwner(&expanded.id), m.findReservation(&expanded.id)
		entry := m.reservations.entries.get(index)
		if index == 0 || entry.TicketCount != entry.ExpiredCount {
			m.clearAbandonedRecords(&owner)
			continue
		}
		if entry.TicketCount != expanded.ticketCount {
			m.writeAbandonedRecords(&owner, index, expanded.customerHash, expanded.hasActor)
		}
		m.deleteExpiredReservation(index)
	}
	m.expandedReservations = m.expandedReservations[:0]
}
