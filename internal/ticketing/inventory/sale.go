package inventory

import (
	"slices"

	"github.com/palomar-seats/packlog/reservation"
)

// executeSale validates what all sales operations share, and dispatches. The handlers get the
// section for reading; its index is m.lastSection.
func (m *Machine) executeSale(event *reservation.Event, result *reservation.Result) reservation.Status {
	if !isValidQuantity(event.Quantity) {
		return reservation.StatusInvalidQuantity
	}
	if event.ReservationID.IsZero() {
		return reservation.StatusInvalidReservationID
	}
	if event.Operation == reservation.OperationHoldInShow {
		return m.holdInShow(event, result)
	}
	s, status := m.findSection(event)
	if status == reservation.StatusShowNotFound && event.Operation == reservation.OperationRelease &&
		m.hasRule(ruleSafeDeletion) {
		return m.releaseDetachedTickets(event, result)
	}
	if s == nil {
		return status
	}
	if m.HasUnsettledGap() && m.needsSuspendedHold(event) {
		return reservation.StatusHoldSuspended
	}
	status = m.dispatchSale(event, result, s)
	if !status.IsSuccess() && m.hasRule(ruleRetriesBeforeState) {
		return m.recognizeEndedSale(event, s, status)
	}
	return status
}

func (m *Machine) dispatchSale(event *reservation.Event, result *reservation.Result, s *section) reservation.Status {
	if event.Operation == reservation.OperationHoldBestAvailable {
		return m.holdBestAvailable(event, result, s)
	}
	if !s.areSeatsBelow(event, s.Capacity) && !m.hasRemovedSeats(event, s) {
		return reservation.StatusSeatNotFound
	}
	switch event.Operation {
	case reservation.OperationHold:
		return m.holdSeats(event, result, s)
	case reservation.OperationRelease:
		status := m.releaseSeats(event, result, s)
		if status == reservation.StatusHoldExpired && m.hasRule(ruleRetainedExpiry) {
			return m.releaseExpiredSeats(event, result)
		}
		return status
	case reservation.OperationRefund:
		return m.refundSeats(event, result, s)
	case reservation.OperationConfirm:
		return m.confirmSeats(event, result, s)
	case reservation.OperationExtend:
		return m.extendHolds(event, result, s)
	default:
		return m.transferSeats(event, result, s)
	}
}

// areSeatsBelow reports whether the event's seats are below seatEnd, or valid ticket numbers if s is a pool.
func (s *section) areSeatsBelow(event *reservation.Event, seatEnd uint32) bool {
	if s.IsPool {
		seatEnd = reservation.MaxReservationSeatCount
	}
	return uint64(event.Seat)+uint64(event.Quantity) <= uint64(seatEnd)
}

// hasRemovedSeats reports whether the event is no hold, and its reservation has an expired hold for each of its seats
// beyond the capacity of s.
func (m *Machine) hasRemovedSeats(event *reservation.Event, s *section) bool {
	if !m.hasRule(ruleExpiredRetention) || event.Operation.IsHold() || !s.areSeatsBelow(event, s.SlotCount) {
		return false
	}
	firstSeat := max(event.Seat, s.Capacity)
	removedCount, foundCount := event.Seat+uint32(event.Quantity)-firstSeat, uint32(0)
	reservationIndex := m.findRefreshedReservation(&event.ReservationID)
	for index := m.getFirstTicket(reservationIndex); index != 0; index = m.getNextTicket(index) {
		foundCount += toBit(m.tickets.get(index).isInRange(m.lastSection, firstSeat, removedCount))
	}
	return foundCount == removedCount
}

// describeTicket fills the result of a sales operation from its first ticket.
func (m *Machine) describeTicket(result *reservation.Result, ticketIndex uint32, quantity uint16) {
	t := m.tickets.get(ticketIndex)
	result.State, result.Quantity, result.Seat = t.State, quantity, t.Seat
	result.ExpiresAt = m.getHoldExpiry(ticketIndex)
}

// selectTickets finds the held or sold tickets of reservation id for the event's seats. It returns
// them by seat, with 0 for a seat that the reservation lacks, and the number that it found.
func (m *Machine) selectTickets(event *reservation.Event, s *section, id *reservation.ID) ([]uint32, int) {
	selected, foundCount := m.selected[:event.Quantity], 0
	if s.IsPool {
		clear(selected)
		for index := m.getFirstTicket(m.findReservation(id)); index != 0; index = m.getNextTicket(index) {
			t := m.tickets.get(index)
			if t.isInRange(m.lastSection, event.Seat, uint32(event.Quantity)) && t.Expiry > m.now {
				selected[t.Seat-event.Seat] = index
				foundCount++
			}
		}
		return selected, foundCount
	}
	for offset, seatSlot := range m.slots.getRange(s.FirstSlot+event.Seat, uint32(event.Quantity)) {
		selected[offset] = 0
		// A blocked seat has ticket 0, whose reservation 0 has the zero ID.
		if seatSlot.Expiry > m.now && m.reservations.entries.get(m.tickets.get(seatSlot.Ticket).Reservation).ID == *id {
			selected[offset] = seatSlot.Ticket
			foundCount++
		}
	}
	return selected, foundCount
}

// selectOwnedTickets is selectTickets for an operation that needs all of the event's seats. If one
// is missing, it returns nil and the reason for the first.
func (m *Machine) selectOwnedTickets(event *reservation.Event, s *section) ([]uint32, reservation.Status) {
	selected, foundCount := m.selectTickets(event, s, &event.ReservationID)
	if foundCount == len(selected) {
		reservationIndex := m.tickets.get(selected[0]).Reservation
		if event.Operation != reservation.OperationTransfer && m.namesOtherCustomer(event, reservationIndex) {
			return nil, reservation.StatusCustomerMismatch
		}
		return selected, reservation.StatusOK
	}
	seat := event.Seat + uint32(slices.Index(selected, 0))
	for index := m.getFirstTicket(m.findReservation(&event.ReservationID)); index != 0; index = m.getNextTicket(index) {
		if t := m.tickets.get(index); t.isInRange(m.lastSection, seat, 1) && m.isRemembered(t) {
			return nil, reservation.StatusHoldExpired
		}
	}
	if !s.IsPool {
		if seatSlot := m.slots.get(s.FirstSlot + seat); seatSlot.Ticket != 0 && seatSlot.Expiry > m.now {
			return nil, reservation.StatusNotOwner
		}
	}
	return nil, reservation.StatusReservationNotFound
}

func (m *Machine) areAllInState(ticketIndexes []uint32, state reservation.SeatState) bool {
	for _, index := range ticketIndexes {
		if m.tickets.get(index).State != state {
			return false
		}
	}
	return true
}

func (m *Machine) releaseSeats(event *reservation.Event, result *reservation.Result, s *section) reservation.Status {
	selected, status := m.selectOwnedTickets(event, s)
	if selected == nil {
		return status
	}
	if !m.areAllInState(selected, reservation.SeatHeld) {
		return reservation.StatusAlreadyConfirmed
	}
	if status := m.admitRelease(event, selected); status != reservation.StatusOK {
		return status
	}
	var owner ticketOwner
	m.openOwner(&owner, m.lastSection, m.tickets.get(selected[0]).Reservation)
	for _, index := range selected {
		m.freeTicket(&owner, index, reservation.OperationRelease)
	}
	result.State, result.Quantity, result.Seat = reservation.SeatFree, event.Quantity, event.Seat
	return reservation.StatusOK
}

func (m *Machine) refundSeats(event *reservation.Event, result *reservation.Result, s *section) reservation.Status {
	selected, status := m.selectSoldTickets(event, s)
	if selected == nil {
		return status
	}
	kind := m.getRefundKind(&event.ReservationID)
	if m.isAmbiguousRefund(event, s, kind) {
		return reservation.StatusOperationIDRequired
	}
	var owner ticketOwner
	m.openOwner(&owner, m.lastSection, m.tickets.get(selected[0]).Reservation)
	for _, index := range selected {
		m.recordLoss(&owner, m.tickets.get(index), kind)
		m.freeTicket(&owner, index, reservation.OperationRefund)
	}
	result.State, result.Quantity, result.Seat = reservation.SeatFree, event.Quantity, event.Seat
	return reservation.StatusOK
}

// releaseExpiredSeats executes a release in section m.lastSection of which at least one hold has expired.
// It removes the expired tickets from the reservation. Their seats may be another reservation's by now.
func (m *Machine) releaseExpiredSeats(event *reservation.Event, result *reservation.Result) reservation.Status {
	reservationIndex := m.findRefreshedReservation(&event.ReservationID)
	selected, hasSold := m.selected[:event.Quantity], false
	clear(selected)
	for index := m.getFirstTicket(reservationIndex); index != 0; index = m.getNextTicket(index) {
		if t := m.tickets.get(index); t.isInRange(m.lastSection, event.Seat, uint32(event.Quantity)) {
			selected[t.Seat-event.Seat] = index
			hasSold = hasSold || t.State == reservation.SeatSold
		}
	}
	switch {
	case slices.Contains(selected, 0):
		return reservation.StatusHoldExpired
	case m.namesOtherCustomer(event, reservationIndex):
		return reservation.StatusCustomerMismatch
	case hasSold:
		return reservation.StatusAlreadyConfirmed
	}
	if status := m.admitRelease(event, selected); status != reservation.StatusOK {
		return status
	}
	result.State, result.Quantity, result.Seat = reservation.SeatFree, event.Quantity, event.Seat
	if m.tickets.get(selected[0]).State == reservation.SeatExpired {
		result.State = reservation.SeatExpired
	}
	var owner ticketOwner
	m.openOwner(&owner, m.lastSection, reservationIndex)
	for _, index := range selected {
		if t := m.tickets.mutate(index); t.State == reservation.SeatExpired {
			m.deleteTicket(&owner, index, t)
		} else {
			m.freeTicket(&owner, index, event.Operation)
		}
	}
	return reservation.StatusOK
}

func (m *Machine) confirmSeats(event *reservation.Event, result *reservation.Result, s *section) reservation.Status {
	selected, status := m.selectOwnedTickets(event, s)
	if selected == nil {
		return status
	}
	if m.hasOtherSale(event, selected) || m.isSecondPayment(event, selected) {
		return reservation.StatusAlreadyConfirmed
	}
	if m.shows.entries.get(s.Show).isCancelled() && m.hasCancelledHold(selected) {
		return reservation.StatusShowCancelled
	}
	if m.isAmbiguousConfirmation(event, s, selected) {
		return reservation.StatusOperationIDRequired
	}
	status = m.sellTickets(event, selected)
	m.describeTicket(result, selected[0], event.Quantity)
	return status
}

func (s *show) isCancelled() bool { return s.SaleState == uint32(reservation.SaleCancelled) }

func (m *Machine) getTicketShow(ticketIndex uint32) *show {
	return m.shows.entries.get(m.sections.get(m.tickets.get(ticketIndex).Section).Show)
}

// hasCancelledHold reports whether one of the tickets is held in a cancelled show.
func (m *Machine) hasCancelledHold(tickets []uint32) bool {
	return slices.ContainsFunc(tickets, func(index uint32) bool {
		return m.tickets.get(index).State == reservation.SeatHeld && m.getTicketShow(index).isCancelled()
	})
}

// sellTickets sells those of the tickets that are held.
func (m *Machine) sellTickets(event *reservation.Event, tickets []uint32) reservation.Status {
	status := reservation.StatusRepeated
	m.deferIndexing()
	defer m.resumeIndexing()
	isBlock := m.areHeldInOneSection(tickets)
	for _, index := range tickets {
		if m.tickets.get(index).State == reservation.SeatSold {
			continue
		}
		status = reservation.StatusOK
		m.saveGroupComparison(index)
		t := m.tickets.mutate(index)
		s := m.sections.mutate(t.Section)
		s.HeldCount--
		s.SoldCount++
		m.setTicketExpiry(s, index, expirySold)
		t.State = reservation.SeatSold
		m.uncountHeldSeat(index)
		m.saveHoldUserData(index, t, event)
		t.replaceUserData(event)
		if !isBlock {
			m.recordChange(reservation.OperationConfirm, index, reservation.SeatSold)
		}
	}
	if isBlock {
		m.recordBlockChanges(reservation.OperationConfirm, tickets, reservation.SeatSold)
	}
	return status
}

func (t *ticket) replaceUserData(event *reservation.Event) {
	if event.UserData != [len(event.UserData)]byte{} {
		t.UserData = event.UserData
	}
}

func (m *Machine) extendHolds(event *reservation.Event, result *reservation.Result, s *section) reservation.Status {
	if event.TimeoutSeconds > m.getRetryTimeoutLimit(m.shows.entries.get(s.Show)) {
		return reservation.StatusInvalidTimeout
	}
	selected, status := m.selectOwnedTickets(event, s)
	if selected == nil {
		return status
	}
	if !m.areAllInState(selected, reservation.SeatHeld) {
		return reservation.StatusAlreadyConfirmed
	}
	status = m.checkExtension(event, selected)
	if status == reservation.StatusOK {
		status = m.admitExtension(event, selected)
	}
	if status == reservation.StatusOK {
		status = m.extendTickets(event, selected)
		m.describeTicket(result, selected[0], event.Quantity)
	}
	return status
}

func (m *Machine) computeExtendedExpiry(event *reservation.Event, ticketIndex uint32) uint32 {
	return m.computeExpiry(event, m.getHoldLimit(m.getTicketShow(ticketIndex))) + m.getUncountedSeconds(ticketIndex)
}

// checkExtension returns StatusOK if the event may extend all of the held tickets.
func (m *Machine) checkExtension(event *reservation.Event, tickets []uint32) reservation.Status {
	if m.hasCancelledHold(tickets) {
		return reservation.StatusShowCancelled
	}
	if slices.ContainsFunc(tickets, func(index uint32) bool {
		return event.TimeoutSeconds > m.getHoldLimit(m.getTicketShow(index)) &&
			m.computeExtendedExpiry(event, index) > m.tickets.get(index).Expiry
	}) {
		return reservation.StatusInvalidTimeout
	}
	for _, index := range tickets {
		t, expiry := m.tickets.get(index), m.computeExtendedExpiry(event, index)
		if expiry > t.Expiry && expiry-t.getHoldStart() > m.getHoldLimit(m.getTicketShow(index)) {
			return reservation.StatusExtensionLimitExceeded
		}
	}
	return reservation.StatusOK
}

// extendTickets follows checkExtension.
func (m *Machine) extendTickets(event *reservation.Event, tickets []uint32) reservation.Status {
	status := reservation.StatusRepeated
	for _, index := range tickets {
		if t, expiry := m.tickets.get(index), m.computeExtendedExpiry(event, index); expiry > t.Expiry {
			status = reservation.StatusOK
			m.recordGapExtension(index)
			m.setTicketExpiry(m.sections.get(t.Section), index, expiry)
			m.recordChange(reservation.OperationExtend, index, reservation.SeatHeld)
		}
	}
	return status
}
