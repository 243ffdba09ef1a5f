package main

import (
	"github.com/palomar-seats/packlog/reservation"
)

// operationKey is the identity of an event that has an operation ID.
type operationKey struct {
	reservationID, operationID reservation.ID
	operation                  reservation.Operation
}

// executeOnce applies the rules of operation IDs.
func (m *model) executeOnce(event reservation.Event) expectation {
	if !event.OperationID.IsZero() {
		key := operationKey{event.ReservationID, event.OperationID, event.Operation}
		if target, isUsed := m.operationTargets[key]; isUsed && target == event.TargetReservationID {
			return expectRejection(reservation.StatusAlreadyApplied)
		} else if isUsed {
			return expectRejection(reservation.StatusOperationIDConflict)
		}
		m.chainOperationTargets[key] = event.TargetReservationID
	}
	if event.Operation.IsWholeReservation() {
		return m.executeWholeReservation(event)
	}
	return m.executeEvent(event)
}

// executeWholeReservation executes the seat operation of event on the seats that its reservation ID encodes.
func (m *model) executeWholeReservation(event reservation.Event) expectation {
	id := event.ReservationID
	key := operationKey{reservationID: id, operation: event.Operation}
	_, isUsedBefore := m.operationTargets[key]
	_, isUsedInChain := m.chainOperationTargets[key]
	usesZeroID := event.Operation.TakesOperationID() && event.OperationID.IsZero()
	mayBeRedelivery := usesZeroID && (isUsedBefore || isUsedInChain) && !m.chainRefunds[id]

	seats := decodeSeats(id)
	event.Operation = event.Operation.GetSeatOperation()
	event.Section, event.Seat, event.Quantity = seats.Section, seats.Seat, seats.Quantity
	m.isWholeReservation = true
	expected := m.executeEvent(event)
	m.isWholeReservation = false
	status := expected.statuses[0]
	if status == reservation.StatusHoldExpired && event.Operation == reservation.OperationRefund {
		return expectRejection(reservation.StatusNotConfirmed)
	}
	if mayBeRedelivery && (status == reservation.StatusOK || status == reservation.StatusHoldExpired) {
		return expectRejection(reservation.StatusOperationIDRequired)
	}
	if usesZeroID {
		m.chainOperationTargets[key] = reservation.ID{}
	}
	expected.result.Seat = 0
	if expected.result.State == reservation.SeatExpired {
		expected.result.State = reservation.SeatFree
	}
	return expected
}
