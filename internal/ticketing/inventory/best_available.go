package inventory

import (
	"cmp"
	"slices"

	"github.com/palomar-seats/packlog/reservation"
)

func (m *Machine) holdBestAvailable(
	event *reservation.Event, result *reservation.Result, s *section,
) reservation.Status {
	show := m.shows.entries.get(s.Show)
	switch {
	case s.IsPool:
		return reservation.StatusWrongSectionKind
	case event.Seat > reservation.MaxLineIndex:
		return reservation.StatusInvalidValue
	case event.TimeoutSeconds > m.getRetryTimeoutLimit(show):
		return reservation.StatusInvalidTimeout
	}
	filter, exists := m.resolveFilter(event, s)
	if !exists {
		return reservation.StatusClassNotFound
	}
	if tickets, exists := m.selectOrderLine(event); exists {
		return m.answerRepeatedHold(event, result, tickets, filter)
	}
	if status := m.admitNewHold(event); status != reservation.StatusOK {
		return status
	}
	if event.TimeoutSeconds > m.getHoldLimit(show) {
		return reservation.StatusInvalidTimeout
	}
	order := holdOrder{origin: uint16(event.Seat + 1), allocation: filter.code.GetAllocationNumber()}
	if status := m.getSaleStatus(s.Show, order.allocation); status != reservation.StatusOK {
		return status
	}
	firstSeat, status := m.findBestSeats(s, event.Quantity, filter)
	if status == reservation.StatusOK {
		firstSeat, status, _ = m.avoidEarlierSeats(event, s, firstSeat, filter)
	}
	if status != reservation.StatusOK {
		return status
	}
	if m.usesSeatIndex(s) {
		order.class = filter.code
	}
	return m.createHolds(event, result, s, firstSeat, &order)
}

// avoidEarlierSeats repeats a search whose result, firstSeat, includes a seat that admitHold would refuse, or that
// would replace an expired hold outside the event's order line. The second search excludes all such seats.
// isAvoided is false if it fails.
func (m *Machine) avoidEarlierSeats(
	event *reservation.Event, s *section, firstSeat uint32, filter classFilter,
) (seat uint32, status reservation.Status, isAvoided bool) {
	if !m.hasRule(ruleAvoidedSeats) {
		return m.avoidLostSeats(event, s, firstSeat, filter), reservation.StatusOK, true
	}
	id, expiredBits := &event.ReservationID, m.findOtherExpiredSeats(event)
	lowBits, highBits := splitSeatBits(firstSeat, uint32(event.Quantity))
	hasExpiredSeat := expiredBits[firstSeat/groupSize]&lowBits|expiredBits[firstSeat/groupSize+1]&highBits != 0
	avoidsLostSeats := m.hasTombstone(id, s.Show) && !m.followsRefund(id)
	if !hasExpiredSeat && (!avoidsLostSeats || m.findLostSeats(event, s.Show, firstSeat, lossAny) == 0) {
		return firstSeat, reservation.StatusOK, true
	}
	m.refreshSection(m.lastSection) // A search in the seatIndex needs neither step.
	m.buildTakenBits(m.lastSection)
	otherSeat, isFound := m.findBlockAmong(s, uint(event.Quantity), func(groupSeat uint32) uint64 {
		seatBits := ^expiredBits[groupSeat/groupSize]
		if filter.mask != 0 {
			seatBits &= m.findSelectedSeats(s, groupSeat, filter)
		}
		if avoidsLostSeats {
			m.work.scanWork += workPerTombstone
			seatBits &^= m.getTombstoneBits(id, s.Show, makeSeatKey(event.Section, groupSeat))
		}
		return seatBits
	})
	switch {
	case isFound:
		return otherSeat, reservation.StatusOK, true
	case hasExpiredSeat:
		return 0, reservation.StatusReservationConflict, false
	}
	return firstSeat, reservation.StatusOK, false // admitHold refuses it.
}

// findOtherExpiredSeats returns, by slot group, the seats of section m.lastSection for which the event's reservation
// has an expired hold outside the event's order line. The result is valid until the next call.
func (m *Machine) findOtherExpiredSeats(event *reservation.Event) map[uint32]uint64 {
	reservationIndex := m.findRefreshedReservation(&event.ReservationID)
	if m.reservations.entries.get(reservationIndex).ExpiredCount == 0 {
		return nil
	}
	seatBits := m.expiredSeatBits
	clear(seatBits)
	for index := m.getFirstTicket(reservationIndex); index != 0; index = m.getNextTicket(index) {
		t := m.tickets.get(index)
		if t.State == reservation.SeatExpired && t.Section == m.lastSection && !m.isInLine(t, event) {
			seatBits[t.Seat/groupSize] |= 1 << (t.Seat % groupSize)
		}
	}
	return seatBits
}

// findBestSeats searches section m.lastSection.
func (m *Machine) findBestSeats(s *section, quantity uint16, filter classFilter) (uint32, reservation.Status) {
	if m.usesSeatIndex(s) {
		return m.findIndexedSeats(s, uint8(quantity), filter)
	}
	status := m.checkFreeCount(s, quantity, classFilter{})
	if status == reservation.StatusOK {
		m.buildTakenBits(m.lastSection)
		if firstSeat, isFound := m.findSelectedBlock(s, uint(quantity), filter); isFound {
			return firstSeat, reservation.StatusOK
		}
	}
	if status != reservation.StatusSoldOut {
		status = m.checkFreeCount(s, quantity, filter)
	}
	if status == reservation.StatusOK {
		return 0, reservation.StatusNoAdjacentSeats
	}
	return 0, status
}

// prepareSearches does the work that is linear in a section's size for the best available events of
// a linked chain. Inside the chain, each rollback would undo it and the next chain would repeat it.
func (m *Machine) prepareSearches(events []reservation.Event) {
	for index := range events {
		if events[index].Operation != reservation.OperationHoldBestAvailable {
			continue
		}
		if s, _ := m.findSection(&events[index]); s != nil && !s.IsPool {
			m.refreshSection(m.lastSection)
			m.buildTakenBits(m.lastSection)
		}
	}
}

// isInLine reports whether t belongs to the order line of a best available hold in section m.lastSection.
func (m *Machine) isInLine(t *ticket, event *reservation.Event) bool {
	if uint32(t.getLine()) != event.Seat+1 {
		return false
	}
	return t.Section == m.lastSection ||
		event.Flags&reservation.FlagExclusiveLine != 0 &&
			m.sections.get(t.Section).Show == m.sections.get(m.lastSection).Show
}

// isLineSplit reports whether the event's order line has expired tickets in several sections. Those are separate holds
// without reservation.FlagExclusiveLine.
func (m *Machine) isLineSplit(entry *reservationEntry, event *reservation.Event) bool {
	if entry.ExpiredCount == 0 || !m.hasRule(ruleOneReplacedLine) {
		return false
	}
	var sectionIndex uint32
	for index := entry.FirstTicket; index != 0; index = m.getNextTicket(index) {
		if t := m.tickets.get(index); t.State == reservation.SeatExpired && m.isInLine(t, event) {
			if sectionIndex != 0 && t.Section != sectionIndex {
				return true
			}
			sectionIndex = t.Section
		}
	}
	return false
}

// isInReplacedLine reports whether a best available hold in section m.lastSection replaces the expired ticket t.
// isSplit is the result of isLineSplit.
func (m *Machine) isInReplacedLine(t *ticket, event *reservation.Event, isSplit bool) bool {
	return m.isInLine(t, event) && (!isSplit || t.Section == m.lastSection)
}

// selectOrderLine reports whether the event's order line has a held or sold ticket. It returns the tickets by
// seat if they are event.Quantity consecutive seats of section m.lastSection, and otherwise nil.
func (m *Machine) selectOrderLine(event *reservation.Event) (tickets []uint32, exists bool) {
	tickets = m.selected[:0]
	for index := m.getFirstTicket(m.findReservation(&event.ReservationID)); index != 0; index = m.getNextTicket(index) {
		if t := m.tickets.get(index); m.isInLine(t, event) && t.Expiry > m.now {
			exists = true
			if t.Section == m.lastSection {
				tickets = append(tickets, index) // One event has held them, so they fit m.selected.
			}
		}
	}
	if len(tickets) != int(event.Quantity) {
		return nil, exists
	}
	getSeat := func(index uint32) uint32 { return m.tickets.get(index).Seat }
	slices.SortFunc(tickets, func(first, second uint32) int { return cmp.Compare(getSeat(first), getSeat(second)) })
	if getSeat(tickets[len(tickets)-1])-getSeat(tickets[0]) >= uint32(len(tickets)) {
		return nil, true
	}
	return tickets, true
}
