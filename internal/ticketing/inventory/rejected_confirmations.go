package inventory

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/palomar-seats/packlog/reservation"
)

// The caller of a rejected confirmation or purchase voids its payment. With ruleRejectedConfirmations, one with an
// operation ID therefore leaves a record, and its redelivery is rolled back if it would succeed.
// See journal/8300-final-rejections.md.

func isConfirmation(event *reservation.Event) bool {
	return event.Operation.GetSeatOperation() == reservation.OperationConfirm
}

func isIdentifiedConfirmation(event *reservation.Event) bool {
	return isConfirmation(event) && hasOperationID(event)
}

// findRejectionIdentity returns what selects the events that identify a rejection of chain[index], or nil if that is
// not recorded. In a chain with a confirmation, any sales event can void the payment.
func (m *Machine) findRejectionIdentity(chain []reservation.Event, index int) func(*reservation.Event) bool {
	event := &chain[index]
	if !event.Operation.TakesOperationID() && !event.Operation.IsHold() || !m.hasRule(ruleRejectedConfirmations) {
		return nil
	} else if isIdentifiedConfirmation(event) {
		return func(other *reservation.Event) bool { return other == event }
	}
	hasConfirmation, hasID := false, false
	for otherIndex := range chain {
		other := &chain[otherIndex]
		if isIdentifiedConfirmation(other) {
			return isIdentifiedConfirmation
		}
		hasConfirmation, hasID = hasConfirmation || isConfirmation(other), hasID || hasOperationID(other)
	}
	if !hasConfirmation || !hasID {
		return nil
	}
	return hasOperationID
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
	case reservation.StatusShowNotFound, reservation.StatusSectionNotFound, reservation.StatusSeatNotFound,
		reservation.StatusClassNotFound: // An administrator can end these.
		return true
	default:
		return !status.IsSuccess() && !status.IsValidationError()
	}
}

// makeRejectionKey includes the holds of chain, in any order and without their timeouts, so that the payment can buy
// other seats or those of another attempt. It includes the sender's scope, so that no other one can block a sale.
func (m *Machine) makeRejectionKey(
	owner *recordOwner, chain []reservation.Event, isIdentity func(*reservation.Event) bool,
) uint64 {
	var hash uint64
	if m.actorLimits.IsOwnerOnly && m.actorIndex != 0 {
		hash = xxh3.HashSeed(m.actors.entries.get(m.actorIndex).Name[:], owner.keySeed)
	}
	for index := range chain {
		if event := &chain[index]; event.Operation.IsHold() {
			hold := clearIgnoredFields(event).WithAttempt(event.GetAttempt())
			hold.TimeoutSeconds = 0
			hash += hashEvent(owner.keySeed, hold)
		} else if isIdentity(event) {
			hash += hashEvent(owner.keySeed, clearIgnoredFields(event))
		}
	}
	return owner.makeKey(recordRejection, hash, uint32(m.channel))
}

// findRecordedRejection returns the index of the first event of chain that was rejected before, or -1.
func (m *Machine) findRecordedRejection(chain []reservation.Event) int {
	for index := range chain {
		if identity := m.findRejectionIdentity(chain, index); identity != nil {
			owner := m.findRecordOwner(&chain[index].ReservationID)
			if m.endedHolds.mayHaveRecords(&owner) && m.hasRecord(&owner, m.makeRejectionKey(&owner, chain, identity)) {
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
	key := m.makeRejectionKey(&owner, chain, identity)
	if !m.hasRecord(&owner, key) && !m.hasRecordRoom(&owner, use) {
		return false
	}
	m.addRejectionBits(&owner, key, owner.getCheckValue())
	return true
}
