package inventory

import "github.com/palomar-seats/packlog/reservation"

func (m *Machine) computeExpiry(event *reservation.Event, holdLimitSeconds uint32) uint32 {
	if event.TimeoutSeconds == 0 {
		return m.nowCeiling + min(reservation.DefaultTimeoutSeconds, holdLimitSeconds)
	}
	return m.nowCeiling + event.TimeoutSeconds
}

// getSaleStatus returns StatusOK if an allocation of a show accepts new holds.
func (m *Machine) getSaleStatus(showIndex, allocation uint32) reservation.Status {
	showState := reservation.SaleState(m.shows.entries.get(showIndex).SaleState)
	switch max(showState, m.getAllocationState(showIndex, allocation)) {
	case reservation.SaleOpen:
		return reservation.StatusOK
	case reservation.SalePaused:
		return reservation.StatusSalePaused
	case reservation.SaleCancelled:
		return reservation.StatusShowCancelled
	default:
		return reservation.StatusSaleClosed
	}
}

// checkFreeCount returns StatusOK if filter selects quantity free seats of section m.lastSection.
func (m *Machine) checkFreeCount(s *section, quantity uint16, filter classFilter) reservation.Status {
	m.refreshSection(m.lastSection)
	switch counts := m.countSelectedSeats(s, filter); {
	case counts.Free >= uint32(quantity):
		return reservation.StatusOK
	case counts.Free+counts.Held >= uint32(quantity):
		return reservation.StatusTemporarilyHeld
	default:
		return reservation.StatusSoldOut
	}
}

// checkSeatsFree returns StatusOK, or the rejection for the first of the event's seats that is taken.
func (m *Machine) checkSeatsFree(event *reservation.Event, s *section) reservation.Status {
	for _, seatSlot := range m.slots.getRange(s.FirstSlot+event.Seat, uint32(event.Quantity)) {
		if seatSlot.Expiry > m.now {
			return getTakenStatus(seatSlot)
		}
	}
	return reservation.StatusOK
}

func (m *Machine) holdSeats(event *reservation.Event, result *reservation.Result, s *section) reservation.Status {
	show := m.shows.entries.get(s.Show)
	if event.TimeoutSeconds > m.getRetryTimeoutLimit(show) {
		return reservation.StatusInvalidTimeout
	}
	filter, exists := m.resolveFilter(event, s)
	if !exists {
		return reservation.StatusClassNotFound
	}
	var status reservation.Status
	if s.IsPool {
		status = m.checkFreeCount(s, event.Quantity, filter)
	} else {
		status = m.checkSeatsFree(event, s)
	}
	// StatusRepeated precedes every rejection. An event whose seats are all free is not a retry.
	if (s.IsPool || status != reservation.StatusOK) && m.findReservation(&event.ReservationID) != 0 {
		if selected, foundCount := m.selectTickets(event, s, &event.ReservationID); foundCount == len(selected) {
			return m.answerRepeatedHold(event, result, selected, filter)
		} else if foundCount != 0 {
			return m.answerRepeatedHold(event, result, nil, filter)
		}
	}
	if status := m.admitNewHold(event); status != reservation.StatusOK {
		return status
	}
	if event.TimeoutSeconds > m.getHoldLimit(show) {
		return reservation.StatusInvalidTimeout
	}
	if filter.mask != 0 && !m.areSeatsSelected(s, event.Seat, uint32(event.Quantity), filter) {
		return reservation.StatusClassMismatch
	}
	order := holdOrder{allocation: filter.code.GetAllocationNumber()}
	if saleStatus := m.getSaleStatus(s.Show, order.allocation); saleStatus != reservation.StatusOK {
		return saleStatus
	}
	if status != reservation.StatusOK {
		return status
	}
	return m.createHolds(event, result, s, event.Seat, &order)
}

// checkLimits returns StatusOK if the customer and the cluster can take quantity more seats of s.
// reservationIndex is 0 for a new reservation.
func (m *Machine) checkLimits(
	s *section, event *reservation.Event, reservationIndex, quantity uint32,
) reservation.Status {
	if event.CustomerID.IsZero() && m.requiresCustomerID(s.Show) {
		return reservation.StatusCustomerIDRequired
	}
	fitsLimit := m.fitsCustomerLimit(s.Show, &event.CustomerID, &event.ReservationID, reservationIndex, quantity)
	if !fitsLimit {
		return reservation.StatusCustomerLimitExceeded
	}
	if !m.fitsHeldSeatLimit(quantity) {
		return reservation.StatusHeldSeatLimitExceeded
	}
	if m.countLimitedTickets()+uint64(quantity) > m.tableLimits[reservation.TableTickets] ||
		s.IsPool && !m.fitsPoolQuota(s.Show, quantity) {
		return m.rejectAsFull(reservation.TableTickets)
	}
	if !m.fitsTombstoneQuota(s.Show, holdQuotaDivisor, 1) {
		return m.rejectAsFull(reservation.TableTombstones)
	}
	return reservation.StatusOK
}

// createHolds holds free seats from firstSeat, if the reservation and the customer may take them.
func (m *Machine) createHolds(
	event *reservation.Event, result *reservation.Result, s *section, firstSeat uint32, order *holdOrder,
) reservation.Status {
	quantity := uint32(event.Quantity)
	if event.Operation == reservation.OperationHoldBestAvailable && !s.IsPool {
		m.expireSearchedSlots(s.FirstSlot+firstSeat, quantity)
	} else if !s.IsPool {
		m.expireSlots(s.FirstSlot+firstSeat, quantity)
	}
	reservationIndex, status := m.checkReservation(event, &event.ReservationID, firstSeat)
	if status == reservation.StatusOK {
		status = m.checkLimits(s, event, reservationIndex, quantity)
	}
	if status != reservation.StatusOK {
		return status
	}
	isAdmitted := m.admitHold(event, s.Show, reservationIndex, firstSeat)
	if !isAdmitted {
		return reservation.StatusReservationEnded
	}
	m.holdBlock(event, result, reservationIndex, firstSeat, order)
	m.deleteReplacedTickets(order.reservationIndex, event, firstSeat)
	m.recordHold(event, order.expiry)
	return reservation.StatusOK
}

// holdBlock creates the tickets of an event that has passed every check.
func (m *Machine) holdBlock(
	event *reservation.Event, result *reservation.Result, reservationIndex, firstSeat uint32, order *holdOrder,
) {
	m.beginOrder(order, event, reservationIndex)
	if m.hasRule(ruleExactRetries) {
		order.origin |= originJoinsPrevious | originJoinsNext
	}
	m.createTickets(order, event, firstSeat, uint32(event.Quantity), event.UserData[:], 0)
	result.State, result.Quantity, result.Seat, result.ExpiresAt = reservation.SeatHeld, event.Quantity, firstSeat,
		order.expiry
}

// holdOrder is what the holds of one event or run share.
type holdOrder struct {
	ticketOwner
	expiry     uint32
	origin     uint16
	allocation uint32
	isLimited  bool
	// class, if it has a price level, is that of all seats.
	class reservation.ClassCode
}

// beginOrder prepares holds in section m.lastSection. It creates the reservation if
// reservationIndex is 0, so createTickets must follow.
func (m *Machine) beginOrder(order *holdOrder, event *reservation.Event, reservationIndex uint32) {
	if reservationIndex == 0 {
		reservationIndex = m.createReservation(&event.ReservationID, &event.CustomerID, m.getCurrentCreator())
	}
	m.openOwner(&order.ticketOwner, m.lastSection, reservationIndex)
	order.expiry = m.computeExpiry(event, m.getHoldLimit(m.shows.entries.get(order.section.Show)))
	order.isLimited = m.needsCustomerLink(order.section.Show, &event.CustomerID)
	if m.hasRule(ruleSaleIdentities) {
		order.origin |= originHasJoins
	}
	if order.section.HasClasses {
		order.origin |= originHasClass
	}
	if event.TimeoutSeconds == 0 && m.hasRule(ruleRetriesBeforeState) {
		order.origin |= originHasDefaultTimeout
	}
}

// createTickets holds count > 0 free seats from firstSeat. Their user data are dataStride bytes apart in data.
func (m *Machine) createTickets(
	order *holdOrder, event *reservation.Event, firstSeat, count uint32, data []byte, dataStride int,
) {
	s, entry, expiry := order.section, order.entry, order.expiry
	indexes := m.allocateTickets(order.header, count)
	if m.countsHeldSeats() {
		m.countHeldSeats(indexes[:count])
	}
	var slots []slot
	if !s.IsPool {
		slots = m.slots.mutateRange(s.FirstSlot+firstSeat, count)
	}
	next := entry.FirstTicket
	if next != 0 {
		m.tickets.mutate(next).Links.Previous = indexes[0]
	}
	for offset, previous := range indexes[1:] {
		index := indexes[offset]
		t := m.tickets.mutate(index)
		if !isAtOrBefore(t.Expiry, expiry) {
			m.deadlines.addDeadline(index, expiry)
		}
		t.Section, t.Seat, t.Reservation = order.sectionIndex, firstSeat+uint32(offset), order.reservationIndex
		t.Links, t.Expiry = listLinks{Next: next, Previous: previous}, expiry
		t.setHoldStart(m.nowCeiling)
		t.State, t.Origin = reservation.SeatHeld, order.origin
		t.Flags = ticketIsCounted * ticketFlags(toBit(order.isLimited))
		t.UserData = userData(data[offset*dataStride:])
		if offset < len(slots) {
			slots[offset] = slot{Ticket: index, Expiry: expiry}
		}
		next = index
	}
	m.tickets.mutate(indexes[0]).Origin &^= originJoinsPrevious
	m.tickets.mutate(next).Origin &^= originJoinsNext
	entry.FirstTicket = next
	entry.TicketCount += uint16(count)
	order.header.NewHoldCount += count
	s.HeldCount += count
	m.indexSeats(order.sectionIndex, firstSeat, count, expiry)
	if s.HasTakenBits {
		m.setTakenBits(s, firstSeat, count, true)
	}
	m.registerTickets(order, event, firstSeat, indexes[:count])
}

// registerTickets does what only some new tickets need.
func (m *Machine) registerTickets(order *holdOrder, event *reservation.Event, firstSeat uint32, indexes []uint32) {
	if order.section.HasClasses {
		m.recordTicketClasses(order, firstSeat, indexes)
	}
	for offset := 0; order.section.IsPool && offset < len(indexes); offset++ {
		m.addPoolTicket(indexes[offset], order.expiry)
	}
	if order.isLimited {
		m.linkToCustomer(indexes, order.section.Show, &event.CustomerID)
	}
	m.recordBlockChanges(event.Operation, indexes, reservation.SeatHeld)
}

// checkReservation returns StatusOK if reservation id can take event.Quantity seats from firstSeat
// for event.CustomerID. The index is 0 if the reservation does not exist yet.
func (m *Machine) checkReservation(
	event *reservation.Event, id *reservation.ID, firstSeat uint32,
) (uint32, reservation.Status) {
	reservationIndex := m.findRefreshedReservation(id)
	if reservationIndex == 0 && m.mayBeForgotten(id) {
		return 0, reservation.StatusReservationIDTooOld
	}
	if reservationIndex == 0 {
		return 0, reservation.StatusOK
	}
	entry := m.reservations.entries.get(reservationIndex)
	if entry.CustomerID != event.CustomerID {
		return 0, reservation.StatusCustomerMismatch
	}
	ticketCount := entry.TicketCount + event.Quantity
	replacesLine := event.Operation == reservation.OperationHoldBestAvailable && m.hasRule(ruleReplacedLineCount)
	isSplit := replacesLine && ticketCount > reservation.MaxReservationSeatCount && m.isLineSplit(entry, event)
	for index := entry.FirstTicket; index != 0 &&
		ticketCount > reservation.MaxReservationSeatCount; index = m.getNextTicket(index) {
		if t := m.tickets.get(index); t.isInRange(m.lastSection, firstSeat, uint32(event.Quantity)) ||
			replacesLine && m.isInReplacedLine(t, event, isSplit) {
			ticketCount-- // An expired ticket that the new one replaces.
		}
	}
	if ticketCount > reservation.MaxReservationSeatCount {
		return 0, reservation.StatusReservationFull
	}
	return reservationIndex, reservation.StatusOK
}

// deleteReplacedTickets deletes the reservation's expired tickets for the seats from firstSeat, and the order
// line, that the event has taken again.
func (m *Machine) deleteReplacedTickets(reservationIndex uint32, event *reservation.Event, firstSeat uint32) {
	replacesLine := event.Operation == reservation.OperationHoldBestAvailable && m.hasRule(ruleRetainedExpiry)
	entry := m.reservations.entries.get(reservationIndex)
	isSplit := replacesLine && m.isLineSplit(entry, event)
	for index := entry.FirstTicket; index != 0 && entry.ExpiredCount != 0; {
		t, next := m.tickets.get(index), m.getNextTicket(index)
		isReplaced := t.isInRange(m.lastSection, firstSeat, uint32(event.Quantity)) ||
			replacesLine && m.isInReplacedLine(t, event, isSplit)
		if t.State == reservation.SeatExpired && isReplaced {
			if m.hasRule(ruleEndedHolds) {
				m.recordEndedHold(new(m.findRecordOwner(&entry.ID)), t)
			}
			var owner ticketOwner
			m.openOwner(&owner, t.Section, reservationIndex)
			m.deleteTicket(&owner, index, m.tickets.mutate(index))
		}
		index = next
	}
}
