package referencemodel

import (
	"slices"
	"strings"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

// confirmationKey identifies the deliveries of one confirmation.
type confirmationKey struct {
	reservationID reservation.ID
	arguments     reservation.Event
	chainedHolds  string // Their sorted arguments and attempts, without timeouts.
}

// describeConfirmation returns the zero key unless the rejection of event, which is in the current chain, voids a
// payment that has an operation ID.
func (m *Model) describeConfirmation(event reservation.Event) confirmationKey {
	isConfirmation := func(event reservation.Event) bool {
		return event.Operation.GetSeatOperation() == reservation.OperationConfirm
	}
	identity, index := event, slices.IndexFunc(m.chain, hasOperationID)
	if index < 0 || !event.Operation.TakesOperationID() && !event.Operation.IsHold() ||
		!slices.ContainsFunc(m.chain, isConfirmation) {
		return confirmationKey{}
	} else if !isConfirmation(event) || !hasOperationID(event) {
		identity = m.chain[index]
	}
	var holds []string
	for _, hold := range m.chain {
		if hold.Operation.IsHold() {
			hold = getArguments(hold).WithAttempt(hold.GetAttempt())
			hold.TimeoutSeconds = 0
			holds = append(holds, string(eventview.ViewEventBytes([]reservation.Event{hold})))
		}
	}
	slices.Sort(holds)
	return confirmationKey{event.ReservationID, getArguments(identity), strings.Join(holds, "")}
}

// findVoidedConfirmation returns the index of the current chain's first event whose rejection is remembered, or -1.
func (m *Model) findVoidedConfirmation() int {
	return slices.IndexFunc(m.chain, func(event reservation.Event) bool {
		return m.rejectedConfirmations[m.describeConfirmation(event)] > m.now
	})
}

// finalStatuses are those after which a caller voids its payment.
var finalStatuses = []reservation.Status{
	reservation.StatusInvalidTimeout, reservation.StatusShowNotFound, reservation.StatusSectionNotFound,
	reservation.StatusSeatNotFound, reservation.StatusClassNotFound, reservation.StatusSeatHeld,
	reservation.StatusSeatSold, reservation.StatusSeatBlocked, reservation.StatusSoldOut,
	reservation.StatusTemporarilyHeld, reservation.StatusNoAdjacentSeats, reservation.StatusSalePaused,
	reservation.StatusSaleClosed, reservation.StatusCustomerLimitExceeded, reservation.StatusReservationNotFound,
	reservation.StatusNotOwner, reservation.StatusHoldExpired, reservation.StatusAlreadyConfirmed,
	reservation.StatusNotConfirmed, reservation.StatusExtensionLimitExceeded, reservation.StatusReservationConflict,
	reservation.StatusCustomerMismatch, reservation.StatusReservationFull, reservation.StatusReservationEnded,
	reservation.StatusClassMismatch, reservation.StatusShowCancelled, reservation.StatusHoldSuspended,
	reservation.StatusCapacityInUse, reservation.StatusSectionConflict, reservation.StatusLabelConflict,
	reservation.StatusShowInUse, reservation.StatusShowConflict, reservation.StatusSaleNotClosed,
	reservation.StatusShowDeleted,
}

// recordRejection follows the rollback of the chain that event has broken.
func (m *Model) recordRejection(event reservation.Event, status reservation.Status) {
	if m.rulesVersion < wire.RulesVersion5 {
		return
	}
	recorded := event
	if index := slices.IndexFunc(m.chain, hasOperationID); index >= 0 &&
		(event.Operation.IsReadOnly() || event.Operation.IsPrivileged()) {
		recorded = m.chain[index]
	}
	if key := m.describeConfirmation(recorded); key != (confirmationKey{}) && slices.Contains(finalStatuses, status) &&
		!m.namesOtherChannel(recorded) {
		m.rejectedConfirmations[key] = m.now + m.retentionSeconds
	}
	if event.Operation == reservation.OperationRelease && !m.hasChainedHold(event) &&
		(status == reservation.StatusReservationNotFound || status == reservation.StatusNotOwner) {
		m.recordEarlyRelease(event)
	}
}

// recordEarlyRelease ends the holds that a rejected release may have overtaken.
func (m *Model) recordEarlyRelease(release reservation.Event) {
	id, seats := release.ReservationID, listSeats(release)
	preventsRecord := func(t ticket) bool {
		return t.reservationID == id &&
			(slices.Contains(seats, t.seatKey) || !release.CustomerID.IsZero() && t.customerID != release.CustomerID)
	}
	isNew := func(seat seatKey) bool { return !m.hasFact(describeEndedSeat(id, seat)) }
	if !slices.ContainsFunc(m.tickets, preventsRecord) && slices.ContainsFunc(seats, isNew) {
		for _, seat := range seats {
			m.endSeat(id, seat)
		}
	}
}
