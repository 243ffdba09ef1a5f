package referencemodel

import (
	"slices"

	"github.com/palomar-seats/packlog/reservation"
)

// lossKind is the way in which a reservation has lost a sold ticket.
type lossKind int

const (
	lossOther lossKind = iota // A transfer, or the refund of a whole reservation.
	lossRefund
	lossExchange
)

func hasSameIdentity(first, second reservation.Event) bool {
	return first.OperationID == second.OperationID && first.Operation == second.Operation &&
		first.ReservationID == second.ReservationID
}

func hasSameArguments(first, second reservation.Event) bool {
	return getSectionKey(first) == getSectionKey(second) && first.Seat == second.Seat &&
		first.Quantity == second.Quantity &&
		(first.Operation != reservation.OperationTransfer || first.TargetReservationID == second.TargetReservationID) &&
		(first.Operation.GetSeatOperation() != reservation.OperationConfirm || first.UserData == second.UserData)
}

// appliedOperation is an event whose identity a show has recorded.
type appliedOperation struct {
	show      uint32
	event     reservation.Event
	appliedAt uint32
}

// forgetOperations deletes the operations of deleted shows at the end of their last day of retention.
func (m *Model) forgetOperations() {
	const secondsPerDay = 24 * 60 * 60
	m.operations = slices.DeleteFunc(m.operations, func(o appliedOperation) bool {
		return m.now/secondsPerDay > o.appliedAt/secondsPerDay+reservation.OperationRetentionDays &&
			slices.Contains(m.deletedShows, o.show)
	})
}

func (m *Model) checkOperationID(event reservation.Event) reservation.Status {
	continuesChain := slices.ContainsFunc(m.chain[:m.chainIndex], func(other reservation.Event) bool {
		return hasSameIdentity(event, other)
	})
	isSameOperation := func(other appliedOperation) bool { return hasSameIdentity(event, other.event) }
	isSameEvent := func(other appliedOperation) bool {
		return isSameOperation(other) && hasSameArguments(event, other.event)
	}
	switch {
	case continuesChain:
	case slices.ContainsFunc(m.operations, isSameEvent):
		return reservation.StatusAlreadyApplied
	case slices.ContainsFunc(m.operations, isSameOperation):
		return reservation.StatusOperationIDConflict
	}
	return reservation.StatusOK
}

// executeIdentifiedSale executes a sales event that has an operation ID.
func (m *Model) executeIdentifiedSale(event reservation.Event) reservation.Result {
	if status := m.checkOperationID(event); status != reservation.StatusOK {
		return newResult(status)
	}
	result := m.executeSale(event)
	if result.Status.IsSuccess() {
		m.operations = append(m.operations, appliedOperation{event.Show, event, m.now})
	}
	return result
}

func containsOperation(events []reservation.Event, id reservation.ID, operations ...reservation.Operation) bool {
	return slices.ContainsFunc(events, func(event reservation.Event) bool {
		return event.ReservationID == id && slices.Contains(operations, event.Operation)
	})
}

// followsRefund reports whether the current chain has refunded a seat of the event's reservation.
func (m *Model) followsRefund(event reservation.Event) bool {
	return containsOperation(m.chain[:m.chainIndex], event.ReservationID,
		reservation.OperationRefund, reservation.OperationRefundReservation)
}

func (m *Model) isKnownToBeNew(event reservation.Event) bool {
	return !event.OperationID.IsZero() || m.followsRefund(event)
}

func (m *Model) getRefundKind(event reservation.Event) lossKind {
	if containsOperation(m.chain, event.ReservationID, reservation.OperationHold,
		reservation.OperationHoldBestAvailable) {
		return lossExchange
	}
	return lossRefund
}

// hasLost reports whether the event's reservation has lost a matching ticket of the event's show.
func (m *Model) hasLost(event reservation.Event, isMatch func(ticket) bool) bool {
	return slices.ContainsFunc(m.lostTickets, func(t ticket) bool {
		return t.reservationID == event.ReservationID && t.show == event.Show && isMatch(t)
	})
}

func (m *Model) hasLostAnySeat(event reservation.Event, seats ...seatKey) bool {
	return m.hasLost(event, func(t ticket) bool { return slices.Contains(seats, t.seatKey) })
}

func (m *Model) isAmbiguousConfirmation(event reservation.Event, owned []*ticket) bool {
	isFirstSale := func(t *ticket) bool {
		return t.state == reservation.SeatHeld && !m.hasLostAnySeat(event, t.seatKey)
	}
	return containsState(owned, reservation.SeatHeld) && !slices.ContainsFunc(owned, isFirstSale) &&
		!m.isKnownToBeNew(event)
}

func (m *Model) isAmbiguousRefund(event reservation.Event) bool {
	isFirstRefund := func(seat seatKey) bool {
		return !m.hasLost(event, func(t ticket) bool { return t.seatKey == seat && t.lostBy == m.getRefundKind(event) })
	}
	return !slices.ContainsFunc(listSeats(event), isFirstRefund) && !m.isKnownToBeNew(event)
}

// isEnded reports whether a hold outside an exchange would take a seat or an order line that its reservation
// has lost, or follows the loss of the reservation's last seat.
func (m *Model) isEnded(event reservation.Event, line int) bool {
	isEmpty := len(m.findTickets(func(t *ticket) bool {
		return t.reservationID == event.ReservationID && t.isLive()
	})) == 0
	isLost := m.hasLostAnySeat(event, listSeats(event)...) ||
		m.hasLost(event, func(t ticket) bool { return isEmpty || line != noLine && t.line == line })
	return isLost && !m.followsRefund(event)
}

// listAvoidedSeats returns the seats that a second search excludes, if the first has found the event's seats.
func (m *Model) listAvoidedSeats(event reservation.Event) (avoided []uint32) {
	if m.followsRefund(event) || !m.hasLostAnySeat(event, listSeats(event)...) {
		return nil
	}
	lastSeat := event.Seat + uint32(event.Quantity) - 1
	for seat := event.Seat / 64 * 64; seat/64 <= lastSeat/64; seat++ {
		if m.hasLostAnySeat(event, seatKey{getSectionKey(event), seat}) {
			avoided = append(avoided, seat)
		}
	}
	return avoided
}
