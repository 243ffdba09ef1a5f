package main

import (
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/reservation"
)

// confirmationKey identifies the deliveries of one confirmation.
type confirmationKey struct {
	reservationID reservation.ID
	event         reservation.Event
	chainedHolds  string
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
		index := slices.IndexFunc(m.chain, func(other reservation.Event) bool {
			return isConfirmation(other) && hasOperationID(other)
		})
		if index < 0 {
			index = slices.IndexFunc(m.chain, hasOperationID)
		}
		if index < 0 || !event.Operation.TakesOperationID() && !event.Operation.IsHold() ||
			!slices.Contains(m.chain, event) || !slices.ContainsFunc(m.chain, isConfirmation) {
			return confirmationKey{}
		}
		identity = m.chain[index]
	}
	key := confirmationKey{reservationID: event.ReservationID, event: selectArguments(identity)}
	for _, hold := range m.chain {
		if hold.Operation.IsHold() && slices.Contains(m.chain, event) {
			hold.TimeoutSeconds = 0
			key.chainedHolds += fmt.Sprint(selectArguments(hold))
		}
	}
	return key
}

// wasRejected reports whether event has got a status that voids a payment with an operation ID.
func (m *model) wasRejected(event reservation.Event) bool {
	key := m.describeConfirmation(event)
	return m.rejectedConfirmations[key] || key != confirmationKey{} && m.voidedPayments[makeOperationKey(event)]
}

// updateRejections takes an event of the current chain with the status of its final result, after any rollback.
func (m *model) updateRejections(event reservation.Event, status reservation.Status) {
	if event.IsVoid() {
		m.voidedPayments[makeOperationKey(event)] = true
	} else if key := m.describeConfirmation(event); key != (confirmationKey{}) && !status.IsSuccess() &&
		status != reservation.StatusAlreadyApplied && status != reservation.StatusOperationIDRequired {
		m.rejectedConfirmations[key] = true
	}
}
