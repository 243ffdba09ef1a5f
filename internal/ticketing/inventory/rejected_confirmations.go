package inventory

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/palomar-seats/packlog/reservation"
)

// The caller of a rejected confirmation or purchase voids its payment. With ruleRejectedConfirmations, one with an
// operation ID therefore leaves a record, and its redelivery is rolled back if it would succeed.
// With ruleVoids, an event with reservation.FlagVoid leaves a record that has no seats, and so matches every
// confirmation or purchase with its operation ID. See journal/8300-final-rejections.md and journal/10041-voids.md.

func isConfirmation(event *reservation.Event) bool {
	return event.Operation.GetSeatOperation() == reservation.OperationConfirm
}

func isIdentifiedConfirmation(event *reservation.Event) bool {
	return isConfirmation(event) && hasOperationID(event)
}

// rejectVoid answers an event with reservation.FlagVoid whose operation ID is unused.
func rejectVoid(event *reservation.Event) reservation.Status {
	if event.ReservationID.IsZero() {
		return reservation.StatusInvalidReservationID
	}
	return reservation.StatusReservationEnded
}

// rejectionIdentity selects the events of a chain that identify a rejection.
type rejectionIdentity uint8

const (
	identityNone          rejectionIdentity = iota // The rejection is not recorded.
	identityRejectedEvent                          // It is a confirmation with an operation ID.
	identityConfirmations                          // Those with an operation ID.
	identityOperationIDs                           // The events with one, since no confirmation has one.
)

// findRejectionIdentity takes the index of the rejected event. In a chain with a confirmation, any sales event can void
// the payment.
func (m *Machine) findRejectionIdentity(chain []reservation.Event, index int) rejectionIdentity {
	event := &chain[index]
	if !event.Operation.TakesOperationID() && !event.Operation.IsHold() || !m.hasRule(ruleRejectedConfirmations) {
		return identityNone
	} else if isIdentifiedConfirmation(event) {
		return identityRejectedEvent
	}
	hasConfirmation, hasID := false, false
	for otherIndex := range chain {
		other := &chain[otherIndex]
		if isIdentifiedConfirmation(other) {
			return identityConfirmations
		}
		hasConfirmation, hasID = hasConfirmation || isConfirmation(other), hasID || hasOperationID(other)
	}
	if !hasConfirmation || !hasID {
		return identityNone
	}
	return identityOperationIDs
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

// makeSenderKey includes the sender's channel and, with hasName, its name, so that no other scope can block a sale.
func (m *Machine) makeSenderKey(owner *recordOwner, kind recordKind, hash uint64, hasName bool) uint64 {
	if hasName && m.actorIndex != 0 {
		nameHash := uint64(m.actorIndex) // As in isCurrentActor, an actor without a name equals no other.
		if name := &m.actors.entries.get(m.actorIndex).Name; name[0] != 0 {
			nameHash = xxh3.HashSeed(name[:], owner.keySeed)
		}
		hash += nameHash
	}
	return owner.makeKey(kind, hash, uint32(m.channel))
}

// hasSenderRecord probes both keys, because the sender's scope may have changed since the record was added.
func (m *Machine) hasSenderRecord(owner *recordOwner, kind recordKind, hash uint64) bool {
	return m.hasRecord(owner, m.makeSenderKey(owner, kind, hash, false)) ||
		m.hasRecord(owner, m.makeSenderKey(owner, kind, hash, true))
}

// addSenderRecord returns false if the record has no room.
func (m *Machine) addSenderRecord(owner *recordOwner, kind recordKind, hash uint64, use recordUse) bool {
	key := m.makeSenderKey(owner, kind, hash, m.actorLimits.IsOwnerOnly)
	if !m.hasRecord(owner, key) && !m.hasRecordRoom(owner, use) {
		return false
	}
	m.addRejectionBits(owner, key, owner.getCheckValue())
	return true
}

// hashRejection includes the holds of chain, in any order and without their timeouts, so that the payment can buy
// other seats or those of another attempt.
func hashRejection(
	owner *recordOwner, chain []reservation.Event, rejectedIndex int, identity rejectionIdentity,
) (hash uint64) {
	for index := range chain {
		if event := &chain[index]; event.Operation.IsHold() {
			hold := clearIgnoredFields(event).WithAttempt(event.GetAttempt())
			hold.TimeoutSeconds = 0
			hash += hashEvent(owner.keySeed, hold)
		} else if identity == identityRejectedEvent && index == rejectedIndex ||
			identity == identityConfirmations && isIdentifiedConfirmation(event) ||
			identity == identityOperationIDs && hasOperationID(event) {
			hash += hashEvent(owner.keySeed, clearIgnoredFields(event))
		}
	}
	return hash
}

// findRecordedRejection returns the index of the first event of chain that was rejected before, or -1.
func (m *Machine) findRecordedRejection(chain []reservation.Event) int {
	for index := range chain {
		if identity := m.findRejectionIdentity(chain, index); identity != identityNone {
			owner := m.findRecordOwner(&chain[index].ReservationID)
			if !m.endedHolds.mayHaveRecords(&owner) {
				continue
			}
			if m.hasSenderRecord(&owner, recordRejection, hashRejection(&owner, chain, index, identity)) ||
				m.hasRule(ruleVoids) && hasOperationID(&chain[index]) &&
					m.hasSenderRecord(&owner, recordVoid, hashOperationID(&owner, &chain[index])) {
				return index
			}
		}
	}
	return -1
}

// recordRejectedConfirmation records that chain[index] got status. It returns false if the record has no room.
func (m *Machine) recordRejectedConfirmation(chain []reservation.Event, index int, status reservation.Status) bool {
	if event := &chain[index]; event.IsVoid() && status == reservation.StatusReservationEnded {
		owner := m.findRecordOwner(&event.ReservationID)
		return m.addSenderRecord(&owner, recordVoid, hashOperationID(&owner, event), useLimit)
	}
	if operation := chain[index].Operation; operation.IsReadOnly() || operation.IsPrivileged() {
		// It names no reservation, so the first event with an operation ID takes the record.
		index = max(slices.IndexFunc(chain, func(event reservation.Event) bool { return hasOperationID(&event) }), 0)
	}
	identity := m.findRejectionIdentity(chain, index)
	if identity == identityNone || !voidsPayment(status) || m.namesOtherChannel(&chain[index]) {
		return true
	}
	owner, use := m.findRecordOwner(&chain[index].ReservationID), useReserve
	if chain[index].Operation.IsHold() {
		use = useLimit
	}
	return m.addSenderRecord(&owner, recordRejection, hashRejection(&owner, chain, index, identity), use)
}
