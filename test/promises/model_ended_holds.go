package main

import (
	"encoding/binary"

	"github.com/palomar-seats/packlog/reservation"
)

// The workload names no reservation an hour after its last event, so the model never forgets an ended hold.

// useImplicitIdentity records an event without an operation ID under number, and reports whether that was used.
func (m *model) useImplicitIdentity(event reservation.Event, number uint32) bool {
	key := operationKey{reservationID: event.ReservationID, operation: event.Operation}
	binary.LittleEndian.PutUint32(key.operationID[8:], number)
	_, isUsedBefore := m.operations[key]
	_, isUsedInChain := m.chainOperations[key]
	m.chainOperations[key] = appliedOperation{}
	return (isUsedBefore || isUsedInChain) && (event.Operation.IsHold() || !m.chainRefunds[event.ReservationID])
}

// hasHoldEnded reports whether a hold of seats that its reservation lacks gets StatusReservationEnded.
func (m *model) hasHoldEnded(hold reservation.Event) bool {
	switch history := m.getHistory(hold.ReservationID); {
	case history.isEnded && !m.chainRefunds[hold.ReservationID], history.isCancelled:
		return true
	case m.chainReleases[hold.ReservationID]:
		return false
	case hold.GetAttempt() != 0:
		return m.mayBeRedelivery
	default:
		return history.hasEndedHold || history.expiredAt != 0
	}
}

// executeHoldUpdate executes a release or an extension.
func (m *model) executeHoldUpdate(event reservation.Event) expectation {
	id, isRelease := event.ReservationID, event.Operation.GetSeatOperation() == reservation.OperationRelease
	if event.Operation == reservation.OperationRelease && event.OperationID.IsZero() {
		m.mayBeRedelivery = m.getHistory(id).hasEndedHold && !m.chainRefunds[id]
	}
	isCancellation := event.Operation == reservation.OperationReleaseReservation && !event.OperationID.IsZero() &&
		!m.isExchange(id)
	expected := expectRejection(reservation.StatusAlreadyConfirmed)
	if !isCancellation || !m.getHistory(id).hasTransferred {
		expected = m.executeSeatsOrReservation(event)
	}
	if isCancellation && expected.statuses[0] == reservation.StatusReservationNotFound {
		expected = expectSuccess(reservation.StatusOK, event, freeTicket)
	}
	switch history := m.getHistory(id); {
	case isCancellation && expected.statuses[0] == reservation.StatusAlreadyConfirmed && len(m.chain) == 1:
		history.isCancelled = true
		m.histories[id] = history
	case expected.statuses[0] != reservation.StatusOK:
	case m.mayBeRedelivery:
		return expectRejection(reservation.StatusOperationIDRequired)
	case isRelease:
		history.isCancelled = history.isCancelled || isCancellation
		history.hasEndedHold = history.hasEndedHold || !isCancellation
		m.chainHistories[id], m.chainReleases[id] = history, true
	}
	return expected
}

// mayRollBack reports whether executeHoldUpdate may reject the event after it has changed a ticket.
func (m *model) mayRollBack(event reservation.Event) bool {
	return event.Operation == reservation.OperationExtend ||
		event.Operation == reservation.OperationRelease && m.histories[event.ReservationID].hasEndedHold
}
