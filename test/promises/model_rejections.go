package main

import (
	"slices"

	"github.com/palomar-seats/packlog/reservation"
)

// confirmationKey identifies the deliveries of one confirmation.
type confirmationKey struct {
	reservationID  reservation.ID
	event          reservation.Event
	hasChainedHold bool
}

func isConfirmation(event reservation.Event) bool {
	return event.Operation.GetSeatOperation() == reservation.OperationConfirm
}

func hasOperationID(event reservation.Event) bool {
	return event.Operation.TakesOperationID() && !event.OperationID.IsZero()
}

// describeConfirmation returns the zero key unless the rejection of event voids a payment with an operation ID. The
// venue's chains have no confirmation, so they do not set m.chain.
func (m *model) describeConfirmation(event reservation.Event) confirmationKey {
	identity := event
	if !isConfirmation(event) || !hasOperationID(event) {
		index := slices.IndexFunc(m.chain, hasOperationID)
		if index < 0 || !event.Operation.TakesOperationID() || !slices.Contains(m.chain, event) ||
			!slices.ContainsFunc(m.chain, isConfirmation) {
			return confirmationKey{}
		}
		identity = m.chain[index]
	}
	return confirmationKey{event.ReservationID, selectArguments(identity), m.isExchange(event.ReservationID)}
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
	case m.describeConfirmation(event) == confirmationKey{}:
	case status == reservation.StatusHoldExpired, status == reservation.StatusReservationNotFound:
		m.holdCounts[event.ReservationID], m.rejectedConfirmations[m.describeConfirmation(event)] = holdCount, holdCount
	}
}
