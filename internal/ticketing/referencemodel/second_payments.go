package referencemodel

import (
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

// namesPayment reports whether the rules remember that a confirmation or a transfer has the caller's operation ID.
// One without an ID belongs to that of any event of its chain with the same operation.
func (m *Model) namesPayment(event reservation.Event) bool {
	if hasOperationID(event) {
		return m.hasChosenID(event)
	}
	return slices.ContainsFunc(m.chain, func(other reservation.Event) bool {
		return m.hasChosenID(other) && other.Operation.GetSeatOperation() == event.Operation.GetSeatOperation()
	})
}

func (m *Model) hasChosenID(event reservation.Event) bool {
	isTransfer := event.Operation.GetSeatOperation() == reservation.OperationTransfer
	return m.rulesVersion >= wire.RulesVersion6 && hasOperationID(event) &&
		(!isTransfer || !eventview.HasDerivedTransferID(&event))
}

// isAddressedEarlier reports whether an earlier event of the chain belongs to the payment of event, and has seat.
func (m *Model) isAddressedEarlier(event reservation.Event, seat seatKey) bool {
	return slices.ContainsFunc(m.chain[:m.chainIndex], func(earlier reservation.Event) bool {
		isAddressed := earlier.Flags&reservation.FlagOneShow == 0 || earlier.Show == seat.show
		if !earlier.Operation.IsWholeReservation() {
			isAddressed = slices.Contains(listSeats(earlier), seat)
		}
		if !hasOperationID(earlier) || !hasOperationID(event) {
			earlier.OperationID = event.OperationID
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
		return slices.ContainsFunc(tickets, func(t *ticket) bool {
			return isPaid(t) && (event.Operation == reservation.OperationConfirm || m.isNamedByChainedHold(t))
		})
	}
	return !slices.ContainsFunc(tickets, func(t *ticket) bool { return !isPaid(t) })
}

// isNamedByChainedHold reports whether t is in the result of an earlier hold of the chain for its reservation.
func (m *Model) isNamedByChainedHold(t *ticket) bool {
	for index, result := range m.chainResults {
		hold := m.chain[index]
		if hold.Operation == reservation.OperationHoldInShow {
			hold.Section = result.GetSection()
		}
		hold.Seat, hold.Quantity = result.Seat, result.Quantity
		if hold.Operation.IsHold() && hold.ReservationID == t.reservationID &&
			slices.Contains(listSeats(hold), t.seatKey) {
			return true
		}
	}
	return false
}

// isSecondTransfer takes the tickets that the target of a transfer has received from its source.
func (m *Model) isSecondTransfer(event reservation.Event, received []*ticket) bool {
	return m.namesPayment(event) &&
		!slices.ContainsFunc(received, func(t *ticket) bool { return !t.hasOperationID }) &&
		!slices.ContainsFunc(listSeats(event), func(seat seatKey) bool { return m.isAddressedEarlier(event, seat) })
}

// recordPayment follows a successful confirmation of the tickets. Any operation ID of the chain names its payment.
func (m *Model) recordPayment(tickets []*ticket) {
	for _, t := range tickets {
		t.hasOperationID = t.hasOperationID || slices.ContainsFunc(m.chain, m.hasChosenID) && !t.isReceived()
	}
}
