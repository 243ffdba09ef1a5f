package inventory

import (
	"slices"

	"github.com/palomar-seats/packlog/reservation"
)

// With ruleEndedHolds, each release and extension applies once. The functions of this file take an event that passes
// every other check and has changed nothing yet, and record it unless they reject it. An operation on a whole
// reservation is normalized.

// admitRelease precedes the release of the tickets.
func (m *Machine) admitRelease(event *reservation.Event, tickets []uint32) reservation.Status {
	if !m.hasRule(ruleEndedHolds) {
		return reservation.StatusOK
	}
	owner, namesSeats := m.findRecordOwner(&event.ReservationID), !event.Operation.IsWholeReservation()
	if m.lacksIdentity(event) && m.endedHolds.mayHaveRecords(&owner) && (m.hasEqualUpdate(&owner, event) ||
		namesSeats && m.findEndedSeats(&owner, event) == 1<<event.Quantity-1) {
		return reservation.StatusOperationIDRequired
	}
	if status := m.checkRecordRoom(&owner, useCeiling); status != reservation.StatusOK {
		return status
	}
	if namesSeats {
		m.recordEndedSeats(&owner, makeKey(event.Show, event.Section), event.Seat, uint32(event.Quantity))
	}
	if m.endsReservation(event) {
		m.endReservation(&owner, event)
		tickets = nil
	}
	for _, index := range tickets {
		if t := m.tickets.get(index); !namesSeats || t.getLine() != 0 {
			m.recordEndedHold(&owner, t)
		}
	}
	// The identity of a release also protects the holds of its chain, which may last longer.
	if hasHold := m.hasChainedHold(&event.ReservationID); hasHold || !namesSeats || !event.OperationID.IsZero() {
		m.recordUpdateIdentity(&owner, event, m.now, hasHold)
	}
	return reservation.StatusOK
}

// endsReservation reports whether the event is a release after which its reservation accepts no hold, in the event's
// show if it names one.
func (m *Machine) endsReservation(event *reservation.Event) bool {
	return event.Operation == reservation.OperationReleaseReservation && !event.OperationID.IsZero() &&
		event.Flags&reservation.FlagExpiredOnly == 0 && !m.hasChainedHold(&event.ReservationID)
}

func (m *Machine) endReservation(owner *recordOwner, cancellation *reservation.Event) {
	key := owner.makeKey(recordEndedReservation, uint64(cancellation.Show), uint32(cancellation.Quantity))
	m.setRecord(owner, key, owner.getCheckValue(), m.now)
}

// needsUnsoldReservation reports whether the event is a cancellation that a sold seat in its scope rejects.
func (m *Machine) needsUnsoldReservation(event *reservation.Event) bool {
	return m.hasRule(ruleWholeCancellation) && m.endsReservation(event)
}

// rejectCancellation answers a cancellation that finds a sold or transferred seat. It changes no seat and leaves its
// operation ID unused, but ends the reservation: the sale may precede the purchase that the caller gives up.
func (m *Machine) rejectCancellation(event *reservation.Event) reservation.Status {
	owner := m.findRecordOwner(&event.ReservationID)
	if status := m.checkRecordRoom(&owner, useCeiling); status != reservation.StatusOK {
		return status
	}
	m.endReservation(&owner, event)
	m.hasRejectedCancellation = true
	return reservation.StatusAlreadyConfirmed
}

// executeEmptyOrder executes an operation on a whole reservation that addresses no ticket.
func (m *Machine) executeEmptyOrder(event *reservation.Event, result *reservation.Result) reservation.Status {
	id := &event.ReservationID
	owner, reservationIndex := m.findRecordOwner(id), m.findReservation(id)
	switch {
	case !m.endsReservation(event):
		return reservation.StatusReservationNotFound
	case reservationIndex == 0 && m.mayBeForgotten(id):
		return reservation.StatusReservationIDTooOld
	case reservationIndex != 0 && m.namesOtherCustomer(event, reservationIndex):
		return reservation.StatusCustomerMismatch
	case !m.hasRecordRoom(&owner, useLimit):
		return m.rejectAsFull(reservation.TableEndedHolds)
	}
	status := m.releaseOrder(event, nil)
	if status == reservation.StatusOK {
		result.State = reservation.SeatFree
	}
	return status
}

// admitExtension precedes the extension of the held tickets.
func (m *Machine) admitExtension(event *reservation.Event, tickets []uint32) reservation.Status {
	if !m.hasRule(ruleEndedHolds) {
		return reservation.StatusOK
	}
	owner := m.findRecordOwner(&event.ReservationID)
	isPostponed := func(index uint32) bool {
		return m.computeExtendedExpiry(event, index) > m.tickets.get(index).Expiry
	}
	if m.lacksIdentity(event) && m.hasEqualUpdate(&owner, event) && slices.ContainsFunc(tickets, isPostponed) {
		return reservation.StatusOperationIDRequired
	}
	if status := m.checkRecordRoom(&owner, useReserve); status != reservation.StatusOK {
		return status
	}
	var holdEnd uint32
	for _, index := range tickets {
		holdEnd = max(holdEnd, m.computeExtendedExpiry(event, index), m.tickets.get(index).Expiry)
	}
	m.recordUpdateIdentity(&owner, event, holdEnd, true)
	return reservation.StatusOK
}

// lacksIdentity reports whether only its arguments can show that the event has not applied before.
func (m *Machine) lacksIdentity(event *reservation.Event) bool {
	return event.OperationID.IsZero() && !m.followsRefund(&event.ReservationID)
}

// recordHold follows a successful hold whose seats are held until the Unix second holdEnd at most.
func (m *Machine) recordHold(event *reservation.Event, holdEnd uint32) {
	if !m.hasRule(ruleEndedHolds) || event.GetAttempt() == 0 && !m.followsRelease(&event.ReservationID) {
		return
	}
	owner := m.findRecordOwner(&event.ReservationID)
	if generation := m.renewGeneration(&owner, holdEnd); event.GetAttempt() != 0 {
		m.addIdentity(&owner, hashAttempt(&owner, event), 1, generation, holdEnd)
	}
}

// admitRepeatedHold records the attempt of a hold that finds its tickets, so that it ends with them. Attempt 0 needs
// that only if it names the seats of an order line, whose end records no seats.
func (m *Machine) admitRepeatedHold(event *reservation.Event, tickets []uint32) reservation.Status {
	namesLineSeats := event.Operation == reservation.OperationHold &&
		slices.ContainsFunc(tickets, func(index uint32) bool { return m.tickets.get(index).getLine() != 0 })
	if !m.hasRule(ruleEndedHolds) || event.GetAttempt() == 0 && !namesLineSeats {
		return reservation.StatusOK
	}
	owner, holdEnd := m.findRecordOwner(&event.ReservationID), m.now
	if m.findIdentity(&owner, hashAttempt(&owner, event)) == 0 && !m.hasRecordRoom(&owner, useLimit) {
		return m.rejectAsFull(reservation.TableEndedHolds)
	}
	for _, index := range tickets {
		if t := m.tickets.get(index); t.State == reservation.SeatHeld {
			holdEnd = max(holdEnd, t.Expiry)
		}
	}
	m.addIdentity(&owner, hashAttempt(&owner, event), 1, m.renewGeneration(&owner, holdEnd), holdEnd)
	return reservation.StatusOK
}
