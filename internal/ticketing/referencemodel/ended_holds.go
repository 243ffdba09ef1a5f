package referencemodel

import (
	"maps"
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/reservation"
)

// seatsPerEndedGroup is the number of consecutive seats whose ended holds of one reservation are forgotten together.
const seatsPerEndedGroup = 32

// endedFact is something that a reservation has done and must not repeat.
type endedFact struct {
	// event has only the fields that identify the fact. See the describe functions.
	event reservation.Event
	// isRenewable says that the fact lasts until the reservation's element of state.renewedUntil.
	isRenewable bool
}

func describeEndedSeat(id reservation.ID, seat seatKey) reservation.Event {
	return reservation.Event{
		Operation: reservation.OperationHold, ReservationID: id, Show: seat.show, Section: seat.section,
		Seat: seat.seat,
	}
}

func describeEndedLine(id reservation.ID, show, line uint32) reservation.Event {
	return reservation.Event{
		Operation: reservation.OperationHoldBestAvailable, ReservationID: id, Show: show, Seat: line,
	}
}

func describeAttempt(hold reservation.Event) reservation.Event {
	attempt := describeEndedLine(hold.ReservationID, hold.Show, hold.Seat).WithAttempt(hold.GetAttempt())
	if hold.Operation == reservation.OperationHold {
		attempt.Operation, attempt.Section, attempt.Quantity = hold.Operation, hold.Section, hold.Quantity
	} else if attempt.Flags = hold.Flags & reservation.FlagExclusiveLine; attempt.Flags == 0 {
		attempt.Section = hold.Section
	}
	return attempt
}

// SetEndedHoldsIgnored makes holds, releases and extensions leave no record, as they did before wire.RulesVersion4.
func (m *Model) SetEndedHoldsIgnored(isIgnored bool) { m.ignoresEndedHolds = isIgnored }

func (m *Model) remembersEndedHolds() bool {
	return m.rulesVersion >= wire.RulesVersion4 && !m.ignoresEndedHolds
}

func (m *Model) hasFact(event reservation.Event) bool {
	return m.endedFacts[endedFact{event, false}] != 0 || m.endedFacts[endedFact{event, true}] != 0
}

func (m *Model) addFact(event reservation.Event, isRenewable bool) {
	if m.remembersEndedHolds() {
		m.endedFacts[endedFact{event, isRenewable}] = m.now + m.retentionSeconds
	}
}

// renewFacts keeps the renewable facts and operations of reservation id for the retention time from holdEnd.
func (m *Model) renewFacts(id reservation.ID, holdEnd uint32) {
	if m.remembersEndedHolds() {
		m.renewedUntil[id] = max(m.renewedUntil[id], holdEnd+m.retentionSeconds)
	}
}

func (m *Model) forgetFacts() {
	isOverdue := func(id reservation.ID, isRenewable bool, expiresAt uint32) bool {
		return isRenewable && m.renewedUntil[id] == 0 || !isRenewable && expiresAt <= m.now
	}
	maps.DeleteFunc(m.renewedUntil, func(_ reservation.ID, end uint32) bool { return end <= m.now })
	maps.DeleteFunc(m.endedFacts, func(fact endedFact, expiresAt uint32) bool {
		return isOverdue(fact.event.ReservationID, fact.isRenewable, expiresAt)
	})
	m.operations = slices.DeleteFunc(m.operations, func(o appliedOperation) bool {
		return o.endsWithHold && isOverdue(o.event.ReservationID, o.isRenewable, o.appliedAt+m.retentionSeconds)
	})
}

// changesOnlyHolds reports whether the current chain consists of holds, releases, extensions and lookups.
func (m *Model) changesOnlyHolds() bool {
	return !slices.ContainsFunc(m.chain, func(event reservation.Event) bool {
		operation := event.Operation.GetSeatOperation()
		return !operation.IsReadOnly() && !operation.IsHold() && operation != reservation.OperationRelease &&
			operation != reservation.OperationExtend
	})
}

func (m *Model) hasChainedHold(event reservation.Event) bool {
	return containsOperation(m.chain, event.ReservationID, reservation.OperationHold,
		reservation.OperationHoldBestAvailable, reservation.OperationHoldInShow)
}

func (m *Model) followsRelease(event reservation.Event) bool {
	return containsOperation(m.chain[:m.chainIndex], event.ReservationID, reservation.OperationRelease,
		reservation.OperationReleaseReservation)
}

func (m *Model) endSeat(id reservation.ID, seat seatKey) {
	for offset := range uint32(seatsPerEndedGroup) {
		other := seatKey{seat.sectionKey, seat.seat - seat.seat%seatsPerEndedGroup + offset}
		if other == seat || m.hasFact(describeEndedSeat(id, other)) {
			m.addFact(describeEndedSeat(id, other), false)
		}
	}
}

// endHold remembers what the hold of t has named.
func (m *Model) endHold(t *ticket) {
	if t.line == noLine {
		m.endSeat(t.reservationID, t.seatKey)
	} else {
		m.addFact(describeEndedLine(t.reservationID, t.show, uint32(t.line)), false)
	}
}

// selectReplacedTickets returns the predicate of the tickets that the event's seats and its order line, if any, replace
// in reservation id. Of a line in several sections, that is only the part in the event's section.
func (m *Model) selectReplacedTickets(event reservation.Event, id reservation.ID, line int) func(*ticket) bool {
	seats, lineSections := listSeats(event), map[uint32]bool{}
	for _, t := range m.findTickets(func(t *ticket) bool { return t.isInLine(event, line) }) {
		lineSections[t.section] = true
	}
	if len(lineSections) > 1 && m.rulesVersion >= wire.RulesVersion5 {
		event.Flags &^= reservation.FlagExclusiveLine
	}
	return func(t *ticket) bool {
		return t.reservationID == id && slices.Contains(seats, t.seatKey) || line != noLine && t.isInLine(event, line)
	}
}

// replaceExpiredTickets deletes the tickets of reservation id for the event's seats and for its order line, if any.
func (m *Model) replaceExpiredTickets(event reservation.Event, id reservation.ID, line int) {
	isReplaced := m.selectReplacedTickets(event, id, line)
	for _, t := range m.findTickets(isReplaced) {
		m.endHold(t)
	}
	m.tickets = slices.DeleteFunc(m.tickets, func(t ticket) bool { return isReplaced(&t) })
}

// hasHoldEnded reports whether a hold that is no repetition of a live one gets StatusReservationEnded.
func (m *Model) hasHoldEnded(hold reservation.Event) bool {
	id := hold.ReservationID
	hasExpired := func(isNamed func(*ticket) bool) bool {
		return slices.ContainsFunc(m.tickets, func(t ticket) bool {
			return t.reservationID == id && !t.isLive() && isNamed(&t)
		})
	}
	switch whole := (reservation.Event{ReservationID: id}); {
	case !m.remembersEndedHolds(), m.rulesVersion < wire.RulesVersion5 && m.followsRefund(hold):
		return false
	case m.hasFact(whole), m.hasFact(whole.WithShow(hold.Show)):
		return true
	case m.followsRelease(hold):
		return false
	case m.hasFact(describeAttempt(hold)):
		return true
	case hold.GetAttempt() != 0:
		return false
	case hold.Operation == reservation.OperationHoldBestAvailable:
		return m.hasFact(describeEndedLine(id, hold.Show, hold.Seat)) ||
			hasExpired(func(t *ticket) bool { return t.show == hold.Show && t.line == int(hold.Seat) })
	}
	return slices.ContainsFunc(listSeats(hold), func(seat seatKey) bool {
		return m.hasFact(describeEndedSeat(id, seat)) || hasExpired(func(t *ticket) bool { return t.seatKey == seat })
	})
}

// recordHold follows a successful hold, whose first seat is firstSeat.
func (m *Model) recordHold(hold reservation.Event, firstSeat uint32, isRepeated bool) {
	namesLineSeats := hold.Operation == reservation.OperationHold &&
		slices.ContainsFunc(m.findOwned(hold, hold.ReservationID), func(t *ticket) bool { return t.line != noLine })
	if hold.GetAttempt() != 0 || namesLineSeats {
		m.addFact(describeAttempt(hold), true)
	} else if isRepeated || !m.followsRelease(hold) {
		return
	}
	hold.Seat = firstSeat
	for _, t := range m.findOwned(hold, hold.ReservationID) {
		m.renewFacts(hold.ReservationID, max(t.expiresAt, m.now))
	}
}

// describeUpdate returns the arguments of a release or an extension. Those alone stand for any attempt.
func (m *Model) describeUpdate(event reservation.Event) reservation.Event {
	arguments := getArguments(event)
	if event.Operation == reservation.OperationReleaseReservation && m.rulesVersion >= wire.RulesVersion5 {
		arguments.Value, arguments.TimeoutSeconds = event.GetAttempt(), 1
	}
	return arguments
}

// mayRepeatUpdate reports whether a release or an extension may have applied before.
func (m *Model) mayRepeatUpdate(event reservation.Event) bool {
	isFirstRelease := func(seat seatKey) bool { return !m.hasFact(describeEndedSeat(event.ReservationID, seat)) }
	return !m.isKnownToBeNew(event) &&
		(m.hasFact(m.describeUpdate(event)) || m.hasFact(getArguments(event)) ||
			event.Operation == reservation.OperationRelease && !slices.ContainsFunc(listSeats(event), isFirstRelease))
}

func (m *Model) endsReservation(event reservation.Event) bool {
	return event.Operation == reservation.OperationReleaseReservation && hasOperationID(event) &&
		event.Flags&reservation.FlagExpiredOnly == 0 && !m.hasChainedHold(event) && m.remembersEndedHolds()
}

// recordRelease precedes the release of the tickets.
func (m *Model) recordRelease(event reservation.Event, tickets []*ticket) {
	id, hasHold := event.ReservationID, m.hasChainedHold(event)
	if m.endsReservation(event) {
		flags := event.Flags & reservation.FlagOneShow
		m.addFact(reservation.Event{ReservationID: id, Show: event.Show, Flags: flags}, false)
		return
	}
	for _, t := range tickets {
		if m.endHold(t); event.Operation == reservation.OperationRelease {
			m.endSeat(id, t.seatKey)
		}
	}
	if hasHold {
		m.renewFacts(id, m.now)
	}
	if !hasOperationID(event) && (hasHold || event.Operation.IsWholeReservation()) {
		m.addFact(m.describeUpdate(event), hasHold)
	}
}

// recordExtension follows the extension of the tickets.
func (m *Model) recordExtension(event reservation.Event, tickets []*ticket) {
	for _, t := range tickets {
		m.renewFacts(event.ReservationID, t.expiresAt)
	}
	if !hasOperationID(event) {
		m.addFact(getArguments(event), true)
	}
}
