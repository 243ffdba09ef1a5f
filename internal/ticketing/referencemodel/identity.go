package referencemodel

import (
	"maps"
	"slices"

	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

// lossKind is the way in which a reservation has lost a sold ticket.
type lossKind int

const (
	lossOther lossKind = iota // A transfer, or the refund of a whole reservation.
	lossRefund
	lossExchange
)

func hasOperationID(event reservation.Event) bool {
	return !event.OperationID.IsZero() && event.Operation.TakesOperationID()
}

func hasSameIdentity(first, second reservation.Event) bool {
	return first.OperationID == second.OperationID && first.ReservationID == second.ReservationID &&
		first.Operation.GetSeatOperation() == second.Operation.GetSeatOperation()
}

// arguments are the fields in which a redelivery equals its event.
type arguments struct {
	seatKey
	operation               reservation.Operation
	quantity                uint16
	reservationID, targetID reservation.ID
	isExpiredOnly           bool
	userData                [32]byte
	timeoutSeconds          uint32
	class                   reservation.Class
	// These are set only for the other writes of a chain.
	customerID reservation.ID
	value      uint32
}

func getArguments(event reservation.Event) arguments {
	event = normalizeOrderEvent(event)
	a := arguments{
		seatKey: seatKey{getSectionKey(event), event.Seat}, operation: event.Operation, quantity: event.Quantity,
		reservationID: event.ReservationID, isExpiredOnly: event.Flags&reservation.FlagExpiredOnly != 0,
	}
	switch event.Operation.GetSeatOperation() {
	case reservation.OperationTransfer:
		a.targetID = event.TargetReservationID
	case reservation.OperationConfirm:
		a.userData = event.UserData
	case reservation.OperationExtend:
		a.timeoutSeconds = event.TimeoutSeconds
	case reservation.OperationHold, reservation.OperationHoldBestAvailable:
		a.class = event.GetClass()
	default:
	}
	return a
}

// appliedOperation is an event whose identity a show has recorded.
type appliedOperation struct {
	show      uint32
	event     reservation.Event
	appliedAt uint32
	context   map[arguments]int // See countChainContext.
}

func (m *Model) recordOperation(show uint32, event reservation.Event) {
	m.operations = append(m.operations, appliedOperation{show, event, m.now, m.countChainContext()})
}

// countChainContext counts the writes of the current chain that have no operation ID.
func (m *Model) countChainContext() map[arguments]int {
	counts := map[arguments]int{}
	for _, event := range m.chain {
		if !hasOperationID(event) && !event.Operation.IsReadOnly() {
			a := getArguments(event)
			if event.Operation.IsHold() || event.Operation == reservation.OperationTransfer {
				a.customerID, a.userData = event.CustomerID, event.UserData
			} else if event.Operation.IsPrivileged() {
				a.value, a.userData = event.Value, event.UserData
			}
			counts[a]++
		}
	}
	return counts
}

// forgetOperations deletes the operations that name a deleted show at the end of their last day of retention.
func (m *Model) forgetOperations() {
	const secondsPerDay = 24 * 60 * 60
	m.operations = slices.DeleteFunc(m.operations, func(o appliedOperation) bool {
		namesShow := !o.event.Operation.IsWholeReservation() || o.event.Flags&reservation.FlagOneShow != 0
		return m.now/secondsPerDay > o.appliedAt/secondsPerDay+reservation.OperationRetentionDays &&
			namesShow && slices.Contains(m.deletedShows, o.show)
	})
}

// checkOperationIDs returns StatusOK if no operation ID of the current chain is used, and otherwise the index and the
// status of the first event with a used one.
func (m *Model) checkOperationIDs() (int, reservation.Status) {
	var usedIndexes []int
	isRedelivery := true
	for index, event := range m.chain {
		if !hasOperationID(event) {
			continue
		}
		if m.checkAccess(event) != reservation.StatusOK {
			isRedelivery = false
			break
		}
		isApplied, context := false, m.countChainContext()
		for _, other := range m.operations {
			if hasSameIdentity(event, other.event) {
				usedIndexes = append(usedIndexes, index)
				isApplied = isApplied || getArguments(event) == getArguments(other.event) &&
					(len(context) == 0 || maps.Equal(context, other.context))
			}
		}
		isRedelivery = isRedelivery && isApplied
	}
	switch {
	case len(usedIndexes) == 0:
		return 0, reservation.StatusOK
	case isRedelivery:
		return usedIndexes[0], reservation.StatusAlreadyApplied
	}
	return usedIndexes[0], reservation.StatusOperationIDConflict
}

// recognizeEndedSale replaces the status of a rejected sales event that may be the redelivery of an ended purchase.
func (m *Model) recognizeEndedSale(event reservation.Event, status reservation.Status) reservation.Status {
	isUnconfirmed := func(seat seatKey) bool {
		sold := m.findTickets(func(t *ticket) bool {
			return t.seatKey == seat && t.reservationID == event.ReservationID && t.state == reservation.SeatSold
		})
		return (len(sold) == 0 || hasOtherSale(event, sold)) && !m.hasLostAnySeat(event, seat)
	}
	switch operation := event.Operation; {
	case status == reservation.StatusCustomerMismatch, status == reservation.StatusReservationConflict,
		m.followsRefund(event):
	case operation == reservation.OperationHoldBestAvailable &&
		m.hasLost(event, func(t ticket) bool { return t.line == int(event.Seat) }):
		return reservation.StatusReservationEnded
	case int64(event.Seat)+int64(event.Quantity) > reservation.MaxSectionCapacity:
	case operation == reservation.OperationHold && m.hasLostAnySeat(event, listSeats(event)...):
		return reservation.StatusReservationEnded
	case operation == reservation.OperationConfirm && event.OperationID.IsZero() &&
		!slices.ContainsFunc(listSeats(event), isUnconfirmed):
		return reservation.StatusOperationIDRequired
	}
	return status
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
	hasDerivedID := event.Operation == reservation.OperationTransfer && eventview.HasDerivedTransferID(&event)
	return !event.OperationID.IsZero() && !hasDerivedID || m.followsRefund(event)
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

// listAvoidedSeats returns the seats of its section that a best available hold of line avoids.
func (m *Model) listAvoidedSeats(event reservation.Event, line int) (expired, lost []uint32) {
	isInSection := func(t ticket) bool {
		return t.reservationID == event.ReservationID && t.sectionKey == getSectionKey(event)
	}
	for _, t := range m.tickets {
		if isInSection(t) && !t.isLive() && t.line != line {
			expired = append(expired, t.seat)
		}
	}
	for _, t := range m.lostTickets {
		if isInSection(t) && !m.followsRefund(event) {
			lost = append(lost, t.seat)
		}
	}
	return expired, lost
}
