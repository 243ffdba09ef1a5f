package inventory

import (
	"math"
	"slices"

	"github.com/palomar-seats/packlog/reservation"
)

// This file executes the operations on a whole reservation. Each checks every ticket before it changes one.
// See journal/223-whole-reservations.md.

// normalizeOrderEvent returns the event without the fields that it does not use, which hashArguments reads.
// Quantity 1 distinguishes show 0 from all shows. An event that names its seats stays as it is.
func normalizeOrderEvent(event *reservation.Event) reservation.Event {
	normalized := *event
	if !event.Operation.IsWholeReservation() {
		return normalized
	}
	normalized.Section, normalized.Seat, normalized.Quantity = 0, 0, 1
	if event.Flags&reservation.FlagOneShow == 0 {
		normalized.Show, normalized.Quantity = 0, 0
	}
	return normalized
}

func (m *Machine) executeOrder(original *reservation.Event, result *reservation.Result) reservation.Status {
	event := normalizeOrderEvent(original)
	if event.ReservationID.IsZero() {
		return reservation.StatusInvalidReservationID
	}
	if !event.OperationID.IsZero() && !m.isIdentityChecked(&event) {
		if status := m.checkOperationUnused(&event); status != reservation.StatusOK {
			return status
		}
	}
	if event.Operation == reservation.OperationTransferReservation {
		return m.transferOrder(event, result)
	}
	tickets, status := m.selectOrderTickets(&event)
	if status != reservation.StatusCustomerMismatch && m.needsUnsoldReservation(&event) && m.hasMovedSale(&event) {
		if index := m.findReservation(&event.ReservationID); index != 0 && m.namesOtherCustomer(&event, index) {
			return reservation.StatusCustomerMismatch
		}
		return m.rejectCancellation(&event)
	}
	if status == reservation.StatusReservationNotFound && m.hasRule(ruleRetriesBeforeState) &&
		m.mayRepeatConfirmation(&event) {
		return reservation.StatusOperationIDRequired
	}
	if status == reservation.StatusReservationNotFound && m.hasRule(ruleEndedHolds) {
		return m.executeEmptyOrder(&event, result)
	}
	if status == reservation.StatusAlreadyConfirmed && m.needsUnsoldReservation(&event) {
		return m.rejectCancellation(&event)
	}
	if status != reservation.StatusOK {
		return status
	}
	state := reservation.SeatFree
	switch event.Operation {
	case reservation.OperationConfirmReservation:
		state, status = reservation.SeatSold, m.confirmOrder(&event, tickets)
	case reservation.OperationExtendReservation:
		state, status = reservation.SeatHeld, m.extendOrder(&event, result, tickets)
	case reservation.OperationRefundReservation:
		status = m.recordNewOrder(&event, tickets)
	default:
		status = m.releaseOrder(&event, tickets)
	}
	if !status.IsSuccess() {
		return status
	}
	if state == reservation.SeatFree {
		m.freeOrderTickets(event.Operation.GetSeatOperation(), tickets)
	}
	if event.Operation == reservation.OperationConfirmReservation {
		m.recordPayment(&event, tickets)
	}
	result.State, result.Quantity = state, uint16(len(tickets))
	return status
}

// selectOrderTickets returns the tickets that the event addresses, oldest first.
func (m *Machine) selectOrderTickets(event *reservation.Event) ([]uint32, reservation.Status) {
	reservationIndex := m.findRefreshedReservation(&event.ReservationID)
	needsSale := event.Operation == reservation.OperationRefundReservation ||
		event.Operation == reservation.OperationTransferReservation
	tickets, ticketCount := m.orderTickets[:0], 0
	for index := m.getFirstTicket(reservationIndex); index != 0; index = m.getNextTicket(index) {
		t := m.tickets.get(index)
		if event.Flags&reservation.FlagOneShow != 0 && uint32(m.getSectionKey(t)>>32) != event.Show ||
			event.Flags&reservation.FlagExpiredOnly != 0 && t.State != reservation.SeatExpired {
			continue
		}
		ticketCount++
		if event.Operation == reservation.OperationConfirmReservation ||
			(t.State == reservation.SeatSold) == needsSale {
			tickets = append(tickets, index)
		}
	}
	switch {
	case ticketCount == 0:
		return nil, reservation.StatusReservationNotFound
	case m.namesOtherCustomer(event, reservationIndex):
		return nil, reservation.StatusCustomerMismatch
	case len(tickets) == 0 && needsSale:
		return nil, reservation.StatusNotConfirmed
	case len(tickets) == 0, len(tickets) < ticketCount && m.needsUnsoldReservation(event):
		return nil, reservation.StatusAlreadyConfirmed
	}
	slices.Reverse(tickets)
	return tickets, reservation.StatusOK
}

// checkHoldsValid returns StatusOK unless one of the tickets is expired or suspended.
func (m *Machine) checkHoldsValid(tickets []uint32) reservation.Status {
	isExpired := func(index uint32) bool { return m.tickets.get(index).State == reservation.SeatExpired }
	switch {
	case slices.ContainsFunc(tickets, isExpired):
		return reservation.StatusHoldExpired
	case m.HasUnsettledGap() && slices.ContainsFunc(tickets, m.isSuspended):
		return reservation.StatusHoldSuspended
	}
	return reservation.StatusOK
}

// checkOrderConfirmation returns the status of a confirmation whose identity is unused.
func (m *Machine) checkOrderConfirmation(event *reservation.Event, tickets []uint32) reservation.Status {
	switch status := m.checkHoldsValid(tickets); {
	case status != reservation.StatusOK:
		return status
	case m.hasOtherSale(event, tickets), m.isSecondPayment(event, tickets):
		return reservation.StatusAlreadyConfirmed
	case m.hasCancelledHold(tickets):
		return reservation.StatusShowCancelled
	case m.areAllInState(tickets, reservation.SeatSold):
		return reservation.StatusRepeated
	}
	return reservation.StatusOK
}

func (m *Machine) confirmOrder(event *reservation.Event, tickets []uint32) reservation.Status {
	switch status := m.checkOrderConfirmation(event, tickets); {
	case status == reservation.StatusOK:
	case status == reservation.StatusRepeated:
		return m.recordRepeatedOrder(event, tickets)
	case m.mayRepeatConfirmation(event):
		return reservation.StatusOperationIDRequired
	default:
		return status
	}
	status := m.recordNewOrder(event, tickets)
	if status != reservation.StatusOK {
		return status
	}
	return m.sellTickets(event, tickets)
}

// mayRepeatConfirmation reports whether the event equals a confirmation without an operation ID that has succeeded. A
// rejection for the reservation's current seats would make the caller void the payment of that confirmation.
func (m *Machine) mayRepeatConfirmation(event *reservation.Event) bool {
	return event.Operation == reservation.OperationConfirmReservation &&
		m.checkZeroIDUnused(event) == reservation.StatusAlreadyApplied
}

// recordRepeatedOrder uses the identity of a confirmation that finds every seat sold, so that its redelivery
// cannot sell a later seat.
func (m *Machine) recordRepeatedOrder(event *reservation.Event, tickets []uint32) reservation.Status {
	if m.checkZeroIDUnused(event) != reservation.StatusOK {
		return reservation.StatusRepeated
	}
	if m.exceedsOrderQuota(event, tickets) {
		return m.rejectAsFull(reservation.TableTombstones)
	}
	status := m.recordOrderIdentity(event, tickets)
	if status != reservation.StatusOK {
		return status
	}
	return reservation.StatusRepeated
}

// exceedsOrderQuota reports whether a show of the tickets lacks the quota to record the event's operation ID, if any.
func (m *Machine) exceedsOrderQuota(event *reservation.Event, tickets []uint32) bool {
	return !event.OperationID.IsZero() && m.needsTombstone(event) &&
		slices.ContainsFunc(m.listOrderShows(event, tickets), m.exceedsRepetitionQuota)
}

func (m *Machine) extendOrder(
	event *reservation.Event, result *reservation.Result, tickets []uint32,
) reservation.Status {
	if status := m.checkHoldsValid(tickets); status != reservation.StatusOK {
		return status
	}
	exceedsHoldLimit := func(index uint32) bool {
		return event.TimeoutSeconds > m.getRetryTimeoutLimit(m.getTicketShow(index))
	}
	if slices.ContainsFunc(tickets, exceedsHoldLimit) {
		return reservation.StatusInvalidTimeout
	}
	status := m.checkExtension(event, tickets)
	if status == reservation.StatusOK && m.exceedsOrderQuota(event, tickets) {
		return m.rejectAsFull(reservation.TableTombstones)
	}
	if status == reservation.StatusOK {
		status = m.admitExtension(event, tickets)
	}
	if status == reservation.StatusOK {
		status = m.recordOrderIdentity(event, tickets)
	}
	if status == reservation.StatusOK {
		status = m.extendTickets(event, tickets)
		result.ExpiresAt = math.MaxUint32
		for _, index := range tickets {
			result.ExpiresAt = min(result.ExpiresAt, m.getHoldExpiry(index))
		}
	}
	return status
}

// releaseOrder records a release, but frees no ticket. Only in a chain can the second step fail after the first.
func (m *Machine) releaseOrder(event *reservation.Event, tickets []uint32) reservation.Status {
	if status := m.admitRelease(event, tickets); status != reservation.StatusOK {
		return status
	}
	return m.recordOrderIdentity(event, tickets)
}

// checkZeroIDUnused is checkOperationUnused for an event without an operation ID, and StatusOK for any other.
func (m *Machine) checkZeroIDUnused(event *reservation.Event) reservation.Status {
	if !event.OperationID.IsZero() {
		return reservation.StatusOK
	}
	return m.checkOperationUnused(event)
}

// listOrderShows returns the shows of the tickets, and those in which the current chain holds seats for the
// event's reservation. So the identity of an exchange outlasts the show that it leaves.
func (m *Machine) listOrderShows(event *reservation.Event, tickets []uint32) []uint32 {
	showIndexes := m.orderShows[:0]
	for _, index := range tickets {
		showIndexes = append(showIndexes, m.sections.get(m.tickets.get(index).Section).Show)
	}
	for index := range m.chain {
		hold := &m.chain[index]
		if hold.Operation.IsHold() && hold.ReservationID == event.ReservationID && m.findShow(hold.Show) != 0 {
			showIndexes = append(showIndexes, m.findShow(hold.Show))
		}
	}
	slices.Sort(showIndexes)
	return slices.Compact(showIndexes)
}

// recordNewOrder is recordOrderIdentity for a confirmation or a refund that would change a seat.
func (m *Machine) recordNewOrder(event *reservation.Event, tickets []uint32) reservation.Status {
	if m.hasRule(ruleVersion1Orders) && event.OperationID.IsZero() && !m.followsRefund(&event.ReservationID) &&
		m.mayRepeatVersion1Order(event, tickets) {
		return reservation.StatusOperationIDRequired
	}
	return m.recordOrderIdentity(event, tickets)
}

// recordOrderIdentity records an event that passes every other check. It names no seats, so without an operation ID
// a confirmation or a refund is recorded under the zero ID.
func (m *Machine) recordOrderIdentity(event *reservation.Event, tickets []uint32) reservation.Status {
	switch {
	case event.OperationID.IsZero() && isHoldUpdate(event.Operation), !m.needsTombstone(event):
		return reservation.StatusOK
	case m.checkZeroIDUnused(event) == reservation.StatusOK:
	case !m.followsRefund(&event.ReservationID):
		return reservation.StatusOperationIDRequired
	case m.hasRule(rulePermanentIdentity):
		return reservation.StatusOK // A further tombstone would only lengthen each lookup of this identity.
	}
	showIndexes := m.listOrderShows(event, tickets)
	if len(showIndexes) == 0 {
		showIndexes = append(showIndexes, m.findShow(event.Show)*uint32(event.Quantity))
	}
	if !m.hasTombstoneRoom(uint64(len(showIndexes))) {
		return m.rejectAsFull(reservation.TableTombstones)
	}
	m.addOperationTombstones(event, m.findEventChannel(event), showIndexes...)
	return reservation.StatusOK
}

// areHeldInOneSection reports whether recordBlockChanges can describe the end of one reservation's holds.
func (m *Machine) areHeldInOneSection(tickets []uint32) bool {
	for _, index := range tickets {
		t := m.tickets.get(index)
		if t.State != reservation.SeatHeld || t.Section != m.tickets.get(tickets[0]).Section {
			return false
		}
	}
	return len(tickets) != 0
}

func (m *Machine) freeOrderTickets(operation reservation.Operation, tickets []uint32) {
	m.deferIndexing()
	defer m.resumeIndexing()
	if m.areHeldInOneSection(tickets) {
		var owner ticketOwner
		m.openOwner(&owner, m.tickets.get(tickets[0]).Section, m.tickets.get(tickets[0]).Reservation)
		m.recordBlockChanges(operation, tickets, reservation.SeatFree)
		for _, index := range tickets {
			t := m.tickets.mutate(index)
			m.returnInventory(owner.section, index, t)
			m.deleteTicket(&owner, index, t)
		}
		return
	}
	for _, index := range tickets {
		t := m.tickets.mutate(index)
		var owner ticketOwner
		m.openOwner(&owner, t.Section, t.Reservation)
		switch t.State {
		case reservation.SeatExpired:
			m.deleteTicket(&owner, index, t)
		case reservation.SeatSold:
			m.recordLoss(&owner, t, lossAny)
			m.freeTicket(&owner, index, operation)
		default:
			m.freeTicket(&owner, index, operation)
		}
	}
}
