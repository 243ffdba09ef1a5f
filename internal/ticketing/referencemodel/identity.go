package referencemodel

import (
	"maps"
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

// lossKind is the way in which a reservation has lost a sold ticket.
type lossKind int

const (
	lossOther lossKind = iota // A transfer, or the refund of a whole reservation.
	lossRefund
	lossExchange
	lossOfRulesVersion1 // It may be any of the others.
)

func hasOperationID(event reservation.Event) bool {
	return !event.OperationID.IsZero() && event.Operation.TakesOperationID()
}

func hasSameIdentity(first, second reservation.Event) bool {
	return first.OperationID == second.OperationID && first.ReservationID == second.ReservationID &&
		first.Operation.GetSeatOperation() == second.Operation.GetSeatOperation()
}

// getArguments returns the fields in which a redelivery equals its event: all that its operation uses.
func getArguments(event reservation.Event) reservation.Event {
	event = normalizeOrderEvent(event)
	if event.Operation.IsPrivileged() {
		event.Flags &^= reservation.FlagLinked
		return event
	}
	used := reservation.Event{
		Operation: event.Operation, Show: event.Show, Section: event.Section, Seat: event.Seat,
		Quantity: event.Quantity, ReservationID: event.ReservationID, CustomerID: event.CustomerID,
		OperationID: event.OperationID, Reserved: event.Reserved, Flags: event.Flags & reservation.FlagExpiredOnly,
	}
	switch event.Operation.GetSeatOperation() {
	case reservation.OperationTransfer:
		used.TargetReservationID, used.UserData = event.TargetReservationID, event.UserData
	case reservation.OperationConfirm:
		used.UserData = event.UserData
	case reservation.OperationExtend:
		used.TimeoutSeconds = event.TimeoutSeconds
	case reservation.OperationHoldBestAvailable:
		used.Flags |= event.Flags & reservation.FlagExclusiveLine
		fallthrough
	case reservation.OperationHold, reservation.OperationHoldInShow:
		used.Flags |= event.Flags & (reservation.FlagClass | reservation.FlagAccessible)
		used.TimeoutSeconds, used.UserData = event.TimeoutSeconds, event.UserData
		used.TargetReservationID = event.TargetReservationID // The allocation.
	default:
	}
	return used
}

// appliedOperation is an event whose identity a show has recorded.
type appliedOperation struct {
	show      uint32
	event     reservation.Event
	appliedAt uint32
	channel   uint8 // Of the reservation.
	// comparesTimeouts says that its chain has left a hold unconfirmed.
	comparesTimeouts  bool
	context           map[orderedWrite]int // See getChainContext.
	isOfRulesVersion2 bool
	comparesAttempts  bool
	// endsWithHold says that it is forgotten like an endedFact.
	endsWithHold, isRenewable bool
}

func (m *Model) recordOperation(show uint32, event reservation.Event) {
	applied := appliedOperation{show: show, event: event, appliedAt: m.now, channel: m.eventChannel}
	applied.isOfRulesVersion2 = m.rulesVersion == wire.RulesVersion2
	for index, hold := range m.chain {
		if hold.Operation.IsHold() && !confirmsHold(m.chain[index+1:], hold) {
			applied.comparesTimeouts = true
		}
	}
	applied.comparesAttempts = m.remembersEndedHolds()
	applied.endsWithHold = m.remembersEndedHolds() && m.changesOnlyHolds()
	applied.isRenewable = event.Operation.GetSeatOperation() == reservation.OperationExtend || m.hasChainedHold(event)
	applied.context = m.getChainContext(applied)
	m.operations = append(m.operations, applied)
}

// orderedWrite is a write with the number of earlier ones in its chain that it depends on.
type orderedWrite struct {
	arguments       reservation.Event
	dependencyCount int
}

// getChainContext counts the writes of the current chain that have no operation ID, with the fields that applied
// compares.
func (m *Model) getChainContext(applied appliedOperation) map[orderedWrite]int {
	context := map[orderedWrite]int{}
	for index, event := range m.chain {
		if hasOperationID(event) || event.Operation.IsReadOnly() {
			continue
		}
		if event.Operation.IsHold() && !applied.comparesTimeouts {
			event.TimeoutSeconds = 0
		}
		dependencies := slices.DeleteFunc(slices.Clone(m.chain[:index]), func(earlier reservation.Event) bool {
			return earlier.Operation.IsReadOnly() || !mayShareSeats(earlier, event)
		})
		arguments := getArguments(event)
		if event.Operation.IsHold() && applied.comparesAttempts {
			arguments = arguments.WithAttempt(event.GetAttempt())
		}
		context[orderedWrite{arguments, len(dependencies)}]++
	}
	return context
}

// mayShareSeats is false for two holds, confirmations, releases, extensions or refunds that name different seats.
func mayShareSeats(first, second reservation.Event) bool {
	distance := int64(second.Seat) - int64(first.Seat)
	return first.Operation > reservation.OperationRefund || second.Operation > reservation.OperationRefund ||
		getSectionKey(first) == getSectionKey(second) && distance < int64(first.Quantity) &&
			-distance < int64(second.Quantity)
}

// confirmsHold reports whether one of events confirms all seats of hold, before any release of its reservation.
func confirmsHold(events []reservation.Event, hold reservation.Event) bool {
	index := slices.IndexFunc(events, func(event reservation.Event) bool {
		if event.ReservationID != hold.ReservationID {
			return false
		}
		if event.Operation == reservation.OperationConfirmReservation {
			return event.Flags&reservation.FlagOneShow == 0 || event.Show == hold.Show
		}
		return event.Operation == reservation.OperationConfirm && hold.Operation == reservation.OperationHold &&
			getSectionKey(event) == getSectionKey(hold) && event.Seat <= hold.Seat &&
			int64(hold.Seat-event.Seat) <= int64(event.Quantity)-int64(hold.Quantity)
	})
	return index >= 0 && !containsOperation(events[:index], hold.ReservationID, reservation.OperationRelease,
		reservation.OperationReleaseReservation)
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
		var isUsed, isApplied bool
		for _, other := range m.operations {
			if hasSameIdentity(event, other.event) {
				context := m.getChainContext(other)
				isUsed = true
				isApplied = isApplied || m.isTakenForEarlierOperation(event, other) ||
					getArguments(event) == getArguments(other.event) &&
						(m.isPrivileged || other.channel == m.channel) &&
						(maps.Equal(context, other.context) || len(context) == 0 && m.rulesVersion < wire.RulesVersion4)
			}
		}
		if status := m.checkAccess(event); status != reservation.StatusOK &&
			(status != reservation.StatusChannelMismatch || isUsed && !isApplied) {
			isRedelivery = false
			break
		}
		if isUsed {
			usedIndexes = append(usedIndexes, index)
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
		return (len(sold) == 0 || hasOtherSale(event, sold)) && !m.hasLostAnySeat(event, seat) &&
			!m.hasLostUnrecordedSeat(event)
	}
	switch operation := event.Operation; {
	case status == reservation.StatusCustomerMismatch, status == reservation.StatusReservationConflict,
		m.followsRefund(event), status == reservation.StatusAlreadyConfirmed && m.namesPayment(event):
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
	return !event.OperationID.IsZero() && !hasDerivedID || m.followsRefund(event) || m.hasEarlierRules()
}

func (m *Model) getRefundKind(event reservation.Event) lossKind {
	if m.hasChainedHold(event) {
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
		return t.state == reservation.SeatHeld && !m.hasLostAnySeat(event, t.seatKey) && !m.hasLostUnrecordedSeat(event)
	}
	return containsState(owned, reservation.SeatHeld) && !slices.ContainsFunc(owned, isFirstSale) &&
		!m.isKnownToBeNew(event)
}

func (m *Model) isAmbiguousRefund(event reservation.Event) bool {
	isFirstRefund := func(seat seatKey) bool {
		return !m.hasLostUnrecordedSeat(event) && !m.hasLost(event, func(t ticket) bool {
			return t.seatKey == seat && (t.lostBy == m.getRefundKind(event) || t.lostBy == lossOfRulesVersion1)
		})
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
	return isLost && !m.followsRefund(event) && !m.hasEarlierRules()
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
