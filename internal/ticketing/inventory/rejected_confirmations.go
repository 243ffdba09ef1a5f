package inventory

import (
	"slices"

	"github.com/palomar-seats/packlog/reservation"
)

// The caller of a rejected confirmation voids its payment. With ruleRejectedConfirmations, the redelivery of one with
// an operation ID therefore sells nothing once its reservation has a later hold. Its record has the reservation's hold
// epoch, which each hold advances. See journal/7401-rejected-confirmation.md.

func isConfirmation(event *reservation.Event) bool {
	return event.Operation.GetSeatOperation() == reservation.OperationConfirm
}

// findRejectionIdentity returns the event whose operation ID identifies a rejection of chain[index], or nil if that
// is not recorded. In a chain with a confirmation, any event but a hold can void the payment.
func (m *Machine) findRejectionIdentity(chain []reservation.Event, index int) (identity *reservation.Event) {
	event := &chain[index]
	if !event.Operation.TakesOperationID() || !m.hasRule(ruleRejectedConfirmations) {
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

// voidsPayment reports whether status rejects a valid confirmation for the state of its seats.
func voidsPayment(status reservation.Status) bool {
	switch status {
	case reservation.StatusHoldExpired, reservation.StatusReservationNotFound, reservation.StatusNotOwner,
		reservation.StatusHoldSuspended, reservation.StatusShowCancelled, reservation.StatusAlreadyConfirmed:
		return true
	default:
		return false
	}
}

// makeRejectionKey separates a rejected event in a chain that holds seats for its reservation from one outside it.
func (o *recordOwner) makeRejectionKey(chain []reservation.Event, rejected, identity *reservation.Event) uint64 {
	hasHold := slices.ContainsFunc(chain, func(event reservation.Event) bool {
		return event.Operation.IsHold() && event.ReservationID == rejected.ReservationID
	})
	return o.makeKey(recordRejection, hashEvent(o.keySeed, clearIgnoredFields(identity)), toBit(hasHold))
}

// getHoldEpoch returns 0 only if the reservation has no record of a rejection.
func (m *Machine) getHoldEpoch(owner *recordOwner) uint32 {
	return m.endedHolds.getValue(owner, owner.makeKey(recordHoldEpoch, 0, 0), m.now)
}

func (m *Machine) setHoldEpoch(owner *recordOwner, epoch uint32) {
	m.setRecord(owner, owner.makeKey(recordHoldEpoch, 0, 0), epoch, m.now)
}

// advanceHoldEpoch follows a hold that has taken seats for reservation id.
func (m *Machine) advanceHoldEpoch(id *reservation.ID) {
	if !m.hasRule(ruleRejectedConfirmations) {
		return
	}
	owner := m.findRecordOwner(id)
	if epoch := m.getHoldEpoch(&owner); epoch != 0 {
		m.setHoldEpoch(&owner, max(epoch+1, 1))
	}
}

// checkRejectedConfirmations returns the index and the status of the first event of chain that was rejected
// before a hold of its reservation, or StatusOK. It follows checkChainIdentities, which finds an applied one.
func (m *Machine) checkRejectedConfirmations(chain []reservation.Event) (int, reservation.Status) {
	for index := range chain {
		event, identity := &chain[index], m.findRejectionIdentity(chain, index)
		if identity == nil {
			continue
		}
		owner := m.findRecordOwner(&event.ReservationID)
		epoch := m.getHoldEpoch(&owner)
		if epoch == 0 {
			continue
		}
		rejectionEpoch := m.endedHolds.getValue(&owner, owner.makeRejectionKey(chain, event, identity), m.now)
		if rejectionEpoch != 0 && rejectionEpoch != epoch && !m.namesOtherChannel(event) {
			return index, reservation.StatusReservationEnded
		}
	}
	return 0, reservation.StatusOK
}

// recordRejectedConfirmation records the event that has broken chain, or else replaces its status.
func (m *Machine) recordRejectedConfirmation(chain []reservation.Event, results []reservation.Result) {
	index := slices.IndexFunc(results, func(result reservation.Result) bool { return voidsPayment(result.Status) })
	if index < 0 {
		return
	}
	identity := m.findRejectionIdentity(chain, index)
	if identity == nil {
		return
	}
	owner := m.findRecordOwner(&chain[index].ReservationID)
	key := owner.makeRejectionKey(chain, &chain[index], identity)
	if m.endedHolds.getValue(&owner, key, m.now) == 0 && !m.hasRecordRoom(&owner, useReserve) {
		m.rejectChain(results, index, m.rejectAsFull(reservation.TableEndedHolds))
		return
	}
	epoch := max(m.getHoldEpoch(&owner), 1)
	m.setHoldEpoch(&owner, epoch)
	m.setRecord(&owner, key, epoch, m.now)
}
