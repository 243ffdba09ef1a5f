package main

import (
	"github.com/palomar-seats/packlog/reservation"
)

// confirmationKey identifies the deliveries of one confirmation.
type confirmationKey struct {
	event          reservation.Event
	hasChainedHold bool
}

func (m *model) describeConfirmation(event reservation.Event) confirmationKey {
	return confirmationKey{selectArguments(event), m.isExchange(event.ReservationID)}
}

// precedesHold reports whether event is a confirmation that was rejected before a hold of its reservation.
func (m *model) precedesHold(event reservation.Event) bool {
	holdCount, isRejected := m.rejectedConfirmations[m.describeConfirmation(event)]
	return isRejected && holdCount != m.holdCounts[event.ReservationID]
}

// updateRejections takes an event of the current chain with the status of its final result.
func (m *model) updateRejections(event reservation.Event, status reservation.Status) {
	holdCount, hasRejection := m.holdCounts[event.ReservationID]
	switch {
	case event.Operation.IsHold() && status == reservation.StatusOK && hasRejection:
		m.holdCounts[event.ReservationID]++
	case event.Operation.GetSeatOperation() != reservation.OperationConfirm, event.OperationID.IsZero():
	case status == reservation.StatusHoldExpired, status == reservation.StatusReservationNotFound:
		m.holdCounts[event.ReservationID], m.rejectedConfirmations[m.describeConfirmation(event)] = holdCount, holdCount
	}
}
