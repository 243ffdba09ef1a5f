package inventory

import (
	"slices"

	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

// The caller of a successful confirmation or transfer captures the payment that its operation ID names. With
// ruleOnePayment, ticketHasOperationID says that the sale or the transfer that gave a ticket to its reservation has
// such an ID. The redelivery of that event ends at its tombstone, so any other ID that finds the flag is a second
// payment. A sale without an ID belongs to the first ID that repeats it. See journal/10040-second-payments.md.

// hasChosenID reports whether event has an operation ID that is not derived.
func hasChosenID(event *reservation.Event) bool {
	return hasOperationID(event) &&
		(event.Operation.GetSeatOperation() != reservation.OperationTransfer || !eventview.HasDerivedTransferID(event))
}

// namesPayment reports whether the caller has chosen an operation ID for a confirmation or a transfer. One without an
// ID belongs to that of any event of its chain with the same operation.
func (m *Machine) namesPayment(event *reservation.Event) bool {
	if !event.OperationID.IsZero() {
		return m.hasRule(ruleOnePayment) && hasChosenID(event)
	}
	return m.hasChainedID(func(operation reservation.Operation) bool {
		return operation.GetSeatOperation() == event.Operation.GetSeatOperation()
	})
}

// hasChainedID reports whether the current chain has an event with a chosen operation ID and a selected operation.
func (m *Machine) hasChainedID(isSelected func(reservation.Operation) bool) bool {
	for index := range m.chain {
		if other := &m.chain[index]; hasChosenID(other) && isSelected(other.Operation) {
			return m.hasRule(ruleOnePayment)
		}
	}
	return false
}

// isSecondPayment reports whether other payments cover the tickets of a confirmation that would sell none, or one of
// the seats that it or a hold of its chain names. A received ticket was paid for in another reservation.
func (m *Machine) isSecondPayment(event *reservation.Event, tickets []uint32) bool {
	if !m.namesPayment(event) {
		return false
	}
	paidCount, hasHold, namesPaidSeat := 0, false, false
	for _, index := range tickets {
		t := m.tickets.get(index)
		hasHold = hasHold || t.State == reservation.SeatHeld
		isPaid := t.Flags&ticketHasOperationID != 0 || t.Origin&originTransfer != 0
		if isPaid && !m.isAddressedEarlier(event, m.getSectionKey(t), t.Seat) {
			paidCount++
			namesPaidSeat = namesPaidSeat || !event.Operation.IsWholeReservation() || m.isNamedByChainedHold(event, t)
		}
	}
	return paidCount == len(tickets) || namesPaidSeat && hasHold
}

// isNamedByChainedHold reports whether an earlier hold of the current chain, for the reservation of event, has t in
// its result.
func (m *Machine) isNamedByChainedHold(event *reservation.Event, t *ticket) bool {
	for index := range m.chainResults {
		hold, result := &m.chain[index], &m.chainResults[index]
		section := hold.Section
		if hold.Operation == reservation.OperationHoldInShow {
			section = result.GetSection()
		}
		if hold.Operation.IsHold() && hold.ReservationID == event.ReservationID &&
			makeKey(hold.Show, section) == m.getSectionKey(t) && t.Seat-result.Seat < uint32(result.Quantity) {
			return true
		}
	}
	return false
}

// isSecondTransfer reports whether other operation IDs have transferred all of the received tickets.
func (m *Machine) isSecondTransfer(event *reservation.Event, received []uint32) bool {
	for offset, index := range received {
		if m.tickets.get(index).Flags&ticketHasOperationID == 0 ||
			m.isAddressedEarlier(event, makeKey(event.Show, event.Section), event.Seat+uint32(offset)) {
			return false
		}
	}
	return m.namesPayment(event)
}

// isAddressedEarlier reports whether an earlier event of the current chain belongs to the payment of event, and
// addresses a seat of the section with sectionKey.
func (m *Machine) isAddressedEarlier(event *reservation.Event, sectionKey uint64, seat uint32) bool {
	return m.chain != nil && slices.ContainsFunc(m.chain[:m.chainIndex], func(earlier reservation.Event) bool {
		hasOtherID := earlier.OperationID != event.OperationID && hasOperationID(&earlier) && hasOperationID(event)
		if hasOtherID || earlier.ReservationID != event.ReservationID ||
			earlier.Operation.GetSeatOperation() != event.Operation.GetSeatOperation() {
			return false
		}
		if earlier.Operation.IsWholeReservation() {
			return earlier.Flags&reservation.FlagOneShow == 0 || earlier.Show == uint32(sectionKey>>32)
		}
		return makeKey(earlier.Show, earlier.Section) == sectionKey && seat-earlier.Seat < uint32(earlier.Quantity)
	})
}

// recordPayment follows the success of a confirmation or a transfer of the sold tickets. If no confirmation of a chain
// has an operation ID, any other ID names its payment, as that of the refund in an exchange.
func (m *Machine) recordPayment(event *reservation.Event, tickets []uint32) {
	if !m.namesPayment(event) && (!isConfirmation(event) || !m.hasChainedID(reservation.Operation.TakesOperationID)) {
		return
	}
	for _, index := range tickets {
		if isReceived := m.tickets.get(index).Origin&originTransfer != 0; isReceived != isConfirmation(event) {
			m.tickets.mutate(index).Flags |= ticketHasOperationID
		}
	}
}

// recordSeatPayment follows the success of any sales event that names seats.
func (m *Machine) recordSeatPayment(event *reservation.Event) {
	if event.Operation == reservation.OperationConfirm || event.Operation == reservation.OperationTransfer {
		m.recordPayment(event, m.selected[:event.Quantity])
	}
}
