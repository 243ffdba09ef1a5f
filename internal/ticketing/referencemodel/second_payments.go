package referencemodel

import (
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

// namesPayment reports whether the rules remember that a confirmation or a transfer has the caller's operation ID.
func (m *Model) namesPayment(event reservation.Event) bool {
	isTransfer := event.Operation.GetSeatOperation() == reservation.OperationTransfer
	return m.rulesVersion >= wire.RulesVersion6 && hasOperationID(event) &&
		(!isTransfer || !eventview.HasDerivedTransferID(&event))
}

// isAddressedEarlier reports whether an earlier event of the chain has the identity of event, and addresses seat.
func (m *Model) isAddressedEarlier(event reservation.Event, seat seatKey) bool {
	return slices.ContainsFunc(m.chain[:m.chainIndex], func(earlier reservation.Event) bool {
		isAddressed := earlier.Flags&reservation.FlagOneShow == 0 || earlier.Show == seat.show
		if !earlier.Operation.IsWholeReservation() {
			isAddressed = slices.Contains(listSeats(earlier), seat)
		}
		return isAddressed && hasSameIdentity(earlier, event)
	})
}

func (t *ticket) isReceived() bool { return t.holdQuantity == 0 }

// isSecondPayment takes the tickets that a confirmation addresses.
func (m *Model) isSecondPayment(event reservation.Event, tickets []*ticket) bool {
	isPaid := func(t *ticket) bool {
		return (t.hasOperationID || t.isReceived()) && !m.isAddressedEarlier(event, t.seatKey)
	}
	if !m.namesPayment(event) {
		return false
	}
	if containsState(tickets, reservation.SeatHeld) {
		return event.Operation == reservation.OperationConfirm && slices.ContainsFunc(tickets, isPaid)
	}
	return !slices.ContainsFunc(tickets, func(t *ticket) bool { return !isPaid(t) })
}

// isSecondTransfer takes the tickets that the target of a transfer has received from its source.
func (m *Model) isSecondTransfer(event reservation.Event, received []*ticket) bool {
	return m.namesPayment(event) &&
		!slices.ContainsFunc(received, func(t *ticket) bool { return !t.hasOperationID }) &&
		!slices.ContainsFunc(listSeats(event), func(seat seatKey) bool { return m.isAddressedEarlier(event, seat) })
}

// recordPayment follows a successful confirmation of the tickets.
func (m *Model) recordPayment(event reservation.Event, tickets []*ticket) {
	for _, t := range tickets {
		t.hasOperationID = t.hasOperationID || m.namesPayment(event) && !t.isReceived()
	}
}
