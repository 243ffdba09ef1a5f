package referencemodel

import (
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/reservation"
)

// confirmationKey identifies the deliveries of one confirmation.
type confirmationKey struct {
	reservationID  reservation.ID
	arguments      reservation.Event
	hasChainedHold bool
}

type rejectedConfirmation struct {
	expiresAt    uint32
	hasLaterHold bool
}

// describeConfirmation returns the zero key unless the rejection of event, which is in the current chain, voids a
// payment that has an operation ID.
func (m *Model) describeConfirmation(event reservation.Event) confirmationKey {
	isConfirmation := func(event reservation.Event) bool {
		return event.Operation.GetSeatOperation() == reservation.OperationConfirm
	}
	identity, index := event, slices.IndexFunc(m.chain, hasOperationID)
	if index < 0 || !event.Operation.TakesOperationID() || !slices.ContainsFunc(m.chain, isConfirmation) {
		return confirmationKey{}
	} else if !isConfirmation(event) || !hasOperationID(event) {
		identity = m.chain[index]
	}
	return confirmationKey{event.ReservationID, getArguments(identity), m.hasChainedHold(event)}
}

// findVoidedConfirmation returns the index of the current chain's first confirmation that was rejected before a hold
// of its reservation, or -1.
func (m *Model) findVoidedConfirmation() int {
	for index, event := range m.chain {
		rejection := m.rejectedConfirmations[m.describeConfirmation(event)]
		if rejection.hasLaterHold && rejection.expiresAt > m.now && m.checkAccess(event) == reservation.StatusOK {
			return index
		}
	}
	return -1
}

// recordRejection follows the rollback of the chain that event has broken.
func (m *Model) recordRejection(event reservation.Event, status reservation.Status) {
	if m.describeConfirmation(event) == (confirmationKey{}) || m.rulesVersion < wire.RulesVersion5 {
		return
	}
	switch status {
	case reservation.StatusHoldExpired, reservation.StatusReservationNotFound, reservation.StatusNotOwner,
		reservation.StatusHoldSuspended, reservation.StatusShowCancelled, reservation.StatusAlreadyConfirmed:
		m.rejectedConfirmations[m.describeConfirmation(event)] = rejectedConfirmation{
			expiresAt: m.now + m.retentionSeconds,
		}
	default:
	}
}

// updateRejections follows a chain that has succeeded with results.
func (m *Model) updateRejections(results []reservation.Result) {
	for index, event := range m.chain {
		for key, rejection := range m.rejectedConfirmations {
			if event.Operation.IsHold() && results[index].Status == reservation.StatusOK &&
				key.reservationID == event.ReservationID {
				m.rejectedConfirmations[key] = rejectedConfirmation{rejection.expiresAt, true}
			}
		}
	}
}
