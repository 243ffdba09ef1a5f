package referencemodel

import (
	"cmp"
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/reservation"
)

var orderStates = map[reservation.Operation]reservation.SeatState{
	reservation.OperationConfirmReservation: reservation.SeatSold,
	reservation.OperationExtendReservation:  reservation.SeatHeld,
	reservation.OperationReleaseReservation: reservation.SeatFree,
	reservation.OperationRefundReservation:  reservation.SeatFree,
}

// normalizeOrderEvent clears the fields that an operation on a whole reservation ignores.
func normalizeOrderEvent(event reservation.Event) reservation.Event {
	if event.Operation.IsWholeReservation() {
		event.Section, event.Seat, event.Quantity = 0, 0, 1
		if event.Flags&reservation.FlagOneShow == 0 {
			event.Show, event.Quantity = 0, 0
		}
	}
	return event
}

// executeOrder executes an operation on a whole reservation.
func (m *Model) executeOrder(event reservation.Event) reservation.Result {
	event = normalizeOrderEvent(event)
	hasShow := event.Flags&reservation.FlagOneShow != 0
	owned := m.findTickets(func(t *ticket) bool {
		return t.reservationID == event.ReservationID && (!hasShow || t.show == event.Show) &&
			(event.Flags&reservation.FlagExpiredOnly == 0 || !t.isLive())
	})
	isRefund := event.Operation == reservation.OperationRefundReservation
	addressed := slices.DeleteFunc(slices.Clone(owned), func(t *ticket) bool {
		return event.Operation != reservation.OperationConfirmReservation &&
			(t.state == reservation.SeatSold) != isRefund
	})
	hasSale := containsState(owned, reservation.SeatSold) || m.hasMovedSale(event)
	switch {
	case event.ReservationID.IsZero():
		return newResult(reservation.StatusInvalidReservationID)
	case len(owned) != 0 && !event.CustomerID.IsZero() && event.CustomerID != owned[0].customerID:
		return newResult(reservation.StatusCustomerMismatch)
	case m.rulesVersion >= wire.RulesVersion5 && m.endsReservation(event) && hasSale:
		all := m.findTickets(func(t *ticket) bool { return t.reservationID == event.ReservationID })
		if len(all) != 0 && !event.CustomerID.IsZero() && event.CustomerID != all[0].customerID {
			return newResult(reservation.StatusCustomerMismatch)
		}
		m.recordRelease(event, nil) // Only the rollback of a chain undoes this.
		return newResult(reservation.StatusAlreadyConfirmed)
	case len(owned) == 0 && m.mayRepeatConfirmation(event):
		return newResult(reservation.StatusOperationIDRequired)
	case len(owned) == 0 && m.endsReservation(event):
		return m.endEmptyReservation(event)
	case len(owned) == 0:
		return newResult(reservation.StatusReservationNotFound)
	case len(addressed) == 0 && isRefund:
		return newResult(reservation.StatusNotConfirmed)
	case len(addressed) == 0:
		return newResult(reservation.StatusAlreadyConfirmed)
	}
	result := newResult(m.updateOrder(event, addressed))
	if result.Status.IsSuccess() {
		result.State, result.Quantity = orderStates[event.Operation], uint16(len(addressed))
	}
	if result.State == reservation.SeatSold {
		m.recordPayment(addressed)
	}
	if result.State == reservation.SeatHeld {
		compareExpiries := func(a, b *ticket) int { return cmp.Compare(a.getShownExpiry(), b.getShownExpiry()) }
		result.ExpiresAt = slices.MinFunc(addressed, compareExpiries).getShownExpiry()
	}
	return result
}

// hasMovedSale reports whether the reservation has lost a seat in the event's scope, and has sold or transferred any.
func (m *Model) hasMovedSale(event reservation.Event) bool {
	isSale := func(t ticket) bool { return t.reservationID == event.ReservationID && t.state == reservation.SeatSold }
	hasTransfer := slices.ContainsFunc(m.lostTickets, func(t ticket) bool {
		return t.isMarkedTransfer && t.reservationID == event.ReservationID
	})
	if event.Flags&reservation.FlagOneShow == 0 {
		return hasTransfer
	}
	return (m.hasLost(event, func(ticket) bool { return true }) || slices.Contains(m.deletedShows, event.Show)) &&
		(hasTransfer || slices.ContainsFunc(m.tickets, isSale))
}

func (m *Model) endEmptyReservation(event reservation.Event) reservation.Result {
	if t := m.findAnyTicket(event.ReservationID); t != nil && !event.CustomerID.IsZero() &&
		event.CustomerID != t.customerID {
		return newResult(reservation.StatusCustomerMismatch)
	}
	m.recordRelease(event, nil)
	m.recordOperation(event.Show, event)
	return reservation.Result{Status: reservation.StatusOK, State: reservation.SeatFree}
}

func (m *Model) mayRepeatConfirmation(event reservation.Event) bool {
	return event.Operation == reservation.OperationConfirmReservation && event.OperationID.IsZero() &&
		slices.ContainsFunc(m.operations, func(other appliedOperation) bool {
			other.event.CustomerID = event.CustomerID // It is only an optional precondition.
			return hasSameIdentity(event, other.event) && getArguments(event) == getArguments(other.event)
		})
}

func (m *Model) updateOrder(event reservation.Event, tickets []*ticket) reservation.Status {
	state := orderStates[event.Operation]
	isSameOperation := func(other appliedOperation) bool {
		return hasSameIdentity(event, other.event) && event.Show == other.event.Show &&
			event.Quantity == other.event.Quantity
	}
	wasApplied := event.OperationID.IsZero() && slices.ContainsFunc(m.operations, isSameOperation)
	switch status := m.checkOrderTickets(event, tickets); {
	case !status.IsSuccess() && m.mayRepeatConfirmation(event):
		return reservation.StatusOperationIDRequired
	case status == reservation.StatusRepeated && !wasApplied:
		m.recordOrderIdentity(event, tickets)
		return status
	case status != reservation.StatusOK:
		return status
	case state == reservation.SeatHeld:
		status = m.extendHolds(event, tickets).Status
		if status.IsSuccess() && hasOperationID(event) {
			m.recordOrderIdentity(event, tickets)
		}
		return status
	case wasApplied && !m.isKnownToBeNew(event), m.isRejectedAsEarlierOrder(event), m.mayRepeatUpdate(event):
		return reservation.StatusOperationIDRequired
	case hasOperationID(event), !wasApplied && event.Operation != reservation.OperationReleaseReservation:
		m.recordOrderIdentity(event, tickets)
	}
	if event.Operation == reservation.OperationReleaseReservation {
		m.recordRelease(event, tickets)
	}
	for _, t := range tickets {
		if event.Operation == reservation.OperationRefundReservation {
			m.recordLoss(*t, lossOther)
		}
		t.state, t.expiresAt = state, 0
		t.replaceUserData(event)
	}
	m.tickets = slices.DeleteFunc(m.tickets, func(t ticket) bool { return t.state == reservation.SeatFree })
	return reservation.StatusOK
}

func (m *Model) checkOrderTickets(event reservation.Event, tickets []*ticket) reservation.Status {
	switch state := orderStates[event.Operation]; {
	case state != reservation.SeatFree && containsState(tickets, reservation.SeatExpired):
		return reservation.StatusHoldExpired
	case state != reservation.SeatFree && slices.ContainsFunc(tickets, m.isSuspended):
		return reservation.StatusHoldSuspended
	case state == reservation.SeatSold && (hasOtherSale(event, tickets) || m.isSecondPayment(event, tickets)):
		return reservation.StatusAlreadyConfirmed
	case state == reservation.SeatSold && m.hasCancelledHold(tickets):
		return reservation.StatusShowCancelled
	case state == reservation.SeatSold && !containsState(tickets, reservation.SeatHeld):
		return reservation.StatusRepeated
	}
	return reservation.StatusOK
}

func (m *Model) recordOrderIdentity(event reservation.Event, tickets []*ticket) {
	for _, t := range tickets {
		m.recordOperation(t.show, event)
	}
	for _, hold := range m.chain {
		_, exists := m.shows[hold.Show]
		if exists && hold.Operation.IsHold() && hold.ReservationID == event.ReservationID {
			m.recordOperation(hold.Show, event)
		}
	}
}

func (m *Model) hasCancelledHold(tickets []*ticket) bool {
	return slices.ContainsFunc(tickets, func(t *ticket) bool {
		return t.state == reservation.SeatHeld && m.shows[t.show].SaleState == reservation.SaleCancelled
	})
}
