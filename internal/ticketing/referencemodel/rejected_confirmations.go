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
	channel       uint8
	// events has the sorted arguments of the identifying events, and of the holds with attempts but without timeouts.
	events string
}

// describeConfirmation returns the zero key unless the rejection of event, which is in the current chain, voids a
// payment that has an operation ID.
func (m *Model) describeConfirmation(event reservation.Event) confirmationKey {
	isConfirmation := func(event reservation.Event) bool {
		return event.Operation.GetSeatOperation() == reservation.OperationConfirm
	}
	if !slices.ContainsFunc(m.chain, hasOperationID) || !slices.ContainsFunc(m.chain, isConfirmation) ||
		!event.Operation.TakesOperationID() && !event.Operation.IsHold() {
		return confirmationKey{}
	}
	events := slices.DeleteFunc(slices.Clone(m.chain), func(other reservation.Event) bool {
		return !hasOperationID(other)
	})
	if isConfirmation(event) && hasOperationID(event) {
		events = []reservation.Event{event}
	} else if slices.ContainsFunc(events, isConfirmation) {
		events = slices.DeleteFunc(events, func(other reservation.Event) bool { return !isConfirmation(other) })
	}
	var texts []string
	for _, identity := range events {
		texts = append(texts, string(eventview.ViewEventBytes([]reservation.Event{getArguments(identity)})))
	}
	for _, hold := range m.chain {
		if hold.Operation.IsHold() {
			hold = getArguments(hold).WithAttempt(hold.GetAttempt())
			hold.TimeoutSeconds = 0
			texts = append(texts, string(eventview.ViewEventBytes([]reservation.Event{hold})))
		}
	}
	slices.Sort(texts)
	return confirmationKey{event.ReservationID, m.channel, strings.Join(texts, "")}
}

// describeVoid returns the key under which reservation.NewVoid rejects the event.
func (m *Model) describeVoid(event reservation.Event) confirmationKey {
	void := reservation.NewVoid(event)
	void.Show = 0
	return confirmationKey{event.ReservationID, m.channel, string(eventview.ViewEventBytes([]reservation.Event{void}))}
}

// findVoidedConfirmation returns the index of the current chain's first event whose rejection is remembered, or -1.
func (m *Model) findVoidedConfirmation() int {
	return slices.IndexFunc(m.chain, func(event reservation.Event) bool {
		key := m.describeConfirmation(event)
		return m.rejectedConfirmations[key] > m.now ||
			key != confirmationKey{} && hasOperationID(event) && m.rejectedConfirmations[m.describeVoid(event)] > m.now
	})
}

// finalStatuses are those after which a caller voids its payment.
var finalStatuses = []reservation.Status{
	reservation.StatusShowNotFound, reservation.StatusSectionNotFound,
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
	reservation.StatusShowDeleted, reservation.StatusCustomerIDRequired,
}

// recordRejection follows the rollback of the chain that event has broken.
func (m *Model) recordRejection(event reservation.Event, status reservation.Status) {
	if m.rulesVersion < wire.RulesVersion5 {
		return
	}
	if event.IsVoid() && status == reservation.StatusReservationEnded {
		m.rejectedConfirmations[m.describeVoid(event)] = m.now + m.retentionSeconds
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
}
