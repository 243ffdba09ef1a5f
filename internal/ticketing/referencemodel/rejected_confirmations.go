package referencemodel

import (
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/reservation"
)

// confirmationKey identifies the deliveries of one confirmation.
type confirmationKey struct {
	arguments      reservation.Event
	hasChainedHold bool
}

type rejectedConfirmation struct {
	expiresAt    uint32
	hasLaterHold bool
}

func (m *Model) describeConfirmation(event reservation.Event) confirmationKey {
	return confirmationKey{getArguments(event), m.hasChainedHold(event)}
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
	if event.Operation.GetSeatOperation() != reservation.OperationConfirm || !hasOperationID(event) ||
		m.rulesVersion < wire.RulesVersion5 {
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
				key.arguments.ReservationID == event.ReservationID {
				m.rejectedConfirmations[key] = rejectedConfirmation{rejection.expiresAt, true}
			}
		}
	}
}
