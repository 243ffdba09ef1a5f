package inventory

import (
	"slices"

	"github.com/palomar-seats/packlog/reservation"
)

// The caller of a rejected confirmation or purchase voids its payment. With ruleRejectedConfirmations, one with an
// operation ID therefore leaves a record, and its redelivery is rolled back if it would succeed.
// See journal/8300-final-rejections.md.

func isConfirmation(event *reservation.Event) bool {
	return event.Operation.GetSeatOperation() == reservation.OperationConfirm
}

// findRejectionIdentity returns the event whose operation ID identifies a rejection of chain[index], or nil if that
// is not recorded. In a chain with a confirmation, any sales event can void the payment.
func (m *Machine) findRejectionIdentity(chain []reservation.Event, index int) (identity *reservation.Event) {
	event := &chain[index]
	if !event.Operation.TakesOperationID() && !event.Operation.IsHold() || !m.hasRule(ruleRejectedConfirmations) {
		return nil
	} else if isConfirmation(event) && hasOperationID(event) {
		return event
	}
	hasConfirmation := false
	for otherIndex := range slices.Backward(chain) {
		other := &chain[otherIndex]
		if hasConfirmation = hasConfirmation || isConfirmation(other); hasOperationID(other) {
			identity = other
		}
	}
	if !hasConfirmation {
		return nil
	}
	return identity
}

// voidsPayment reports whether status rejects a well-formed event of the sender's own channel, and asks for no
// repetition, and does not say that an earlier delivery may have applied.
func voidsPayment(status reservation.Status) bool {
	switch status {
	case reservation.StatusLinkedEventFailed, reservation.StatusChannelMismatch, reservation.StatusStateFull,
		reservation.StatusWorkLimitExceeded, reservation.StatusHeldSeatLimitExceeded,
		reservation.StatusReservationIDTooOld, reservation.StatusAlreadyApplied, reservation.StatusOperationIDRequired,
		reservation.StatusOperationIDConflict:
		return false
	case reservation.StatusInvalidTimeout, reservation.StatusShowNotFound, reservation.StatusSectionNotFound,
		reservation.StatusSeatNotFound, reservation.StatusClassNotFound: // An administrator can end these.
		return true
	default:
		return !status.IsSuccess() && !status.IsValidationError()
	}
}

// makeRejectionKey includes the holds of chain, in any order and without their timeouts, so that the payment can buy
// other seats or those of another attempt.
func (o *recordOwner) makeRejectionKey(chain []reservation.Event, identity *reservation.Event) uint64 {
	hash := hashEvent(o.keySeed, clearIgnoredFields(identity))
	for index := range chain {
		if event := &chain[index]; event.Operation.IsHold() {
			hold := clearIgnoredFields(event).WithAttempt(event.GetAttempt())
			hold.TimeoutSeconds = 0
			hash += hashEvent(o.keySeed, hold)
		}
	}
	return o.makeKey(recordRejection, hash, 0)
}

// findRecordedRejection returns the index of the first event of chain that was rejected before, or -1.
func (m *Machine) findRecordedRejection(chain []reservation.Event) int {
	for index := range chain {
		if identity := m.findRejectionIdentity(chain, index); identity != nil {
			owner := m.findRecordOwner(&chain[index].ReservationID)
			if m.endedHolds.mayHaveRecords(&owner) && m.hasRecord(&owner, owner.makeRejectionKey(chain, identity)) {
				return index
			}
		}
	}
	return -1
}

// recordRejectedConfirmation records that chain[index] got status. It returns false if the record has no room.
func (m *Machine) recordRejectedConfirmation(chain []reservation.Event, index int, status reservation.Status) bool {
	if operation := chain[index].Operation; operation.IsReadOnly() || operation.IsPrivileged() {
		// It names no reservation, so the first event with an operation ID takes the record.
		index = max(slices.IndexFunc(chain, func(event reservation.Event) bool { return hasOperationID(&event) }), 0)
	}
	identity := m.findRejectionIdentity(chain, index)
	if identity == nil || !voidsPayment(status) || m.namesOtherChannel(&chain[index]) {
		return true
	}
	owner, use := m.findRecordOwner(&chain[index].ReservationID), useReserve
	if chain[index].Operation.IsHold() {
		use = useLimit
	}
	key := owner.makeRejectionKey(chain, identity)
	if !m.hasRecord(&owner, key) && !m.hasRecordRoom(&owner, use) {
		return false
	}
	m.addRejectionBits(&owner, key, owner.getCheckValue())
	return true
}
