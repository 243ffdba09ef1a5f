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

// namesPayment reports whether the caller has chosen an operation ID for a confirmation or a transfer.
func (m *Machine) namesPayment(event *reservation.Event) bool {
	return !event.OperationID.IsZero() && m.hasRule(ruleOnePayment) &&
		(isConfirmation(event) || !eventview.HasDerivedTransferID(event))
}

// isSecondPayment reports whether other payments cover the tickets of a confirmation that would sell none, or one of
// the seats that it names. A received ticket was paid for in another reservation.
func (m *Machine) isSecondPayment(event *reservation.Event, tickets []uint32) bool {
	if !m.namesPayment(event) {
		return false
	}
	paidCount, hasHold := 0, false
	for _, index := range tickets {
		t := m.tickets.get(index)
		hasHold = hasHold || t.State == reservation.SeatHeld
		isPaid := t.Flags&ticketHasOperationID != 0 || t.Origin&originTransfer != 0
		if isPaid && !m.isAddressedEarlier(event, m.getSectionKey(t), t.Seat) {
			paidCount++
		}
	}
	return paidCount == len(tickets) || paidCount != 0 && hasHold && !event.Operation.IsWholeReservation()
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

// isAddressedEarlier reports whether an earlier event of the current chain has the identity of event, and addresses a
// seat of the section with sectionKey.
func (m *Machine) isAddressedEarlier(event *reservation.Event, sectionKey uint64, seat uint32) bool {
	return m.chain != nil && slices.ContainsFunc(m.chain[:m.chainIndex], func(earlier reservation.Event) bool {
		if earlier.OperationID != event.OperationID || earlier.ReservationID != event.ReservationID ||
			earlier.Operation.GetSeatOperation() != event.Operation.GetSeatOperation() {
			return false
		}
		if earlier.Operation.IsWholeReservation() {
			return earlier.Flags&reservation.FlagOneShow == 0 || earlier.Show == uint32(sectionKey>>32)
		}
		return makeKey(earlier.Show, earlier.Section) == sectionKey && seat-earlier.Seat < uint32(earlier.Quantity)
	})
}

// recordPayment follows the success of a confirmation or a transfer of the sold tickets.
func (m *Machine) recordPayment(event *reservation.Event, tickets []uint32) {
	if !m.namesPayment(event) {
		return
	}
	for _, index := range tickets {
		if isReceived := m.tickets.get(index).Origin&originTransfer != 0; isReceived != isConfirmation(event) {
			m.tickets.mutate(index).Flags |= ticketHasOperationID
		}
	}
}
