package main

import (
	"maps"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/reservation"
)

// seatKey names a seat. A pool ticket exists only within its reservation.
type seatKey struct {
	section, seat uint32
	reservationID reservation.ID
}

func newSeatKey(section, seat uint32, reservationID reservation.ID) seatKey {
	if section != poolSection && section != markerSection {
		return seatKey{section: section, seat: seat}
	}
	return seatKey{section, seat, reservationID}
}

type ticket struct {
	state     reservation.SeatState
	owner     reservation.ID
	expiresAt uint32
}

var freeTicket = ticket{state: reservation.SeatFree}

func hasExpired(expiresAt uint32, timestamp int64) bool {
	return expiresAt != 0 && timestamp >= int64(expiresAt)*int64(time.Second)
}

// expectation is what docs/reference/reservations.md requires of one event.
type expectation struct {
	statuses []reservation.Status // Any of them is correct.
	result   reservation.Result   // Compared only after a success.
	changes  []client.Change
}

func expectRejection(statuses ...reservation.Status) expectation {
	return expectation{statuses: statuses}
}

// model executes the subset of docs/reference/reservations.md that the workload uses. It relies on every
// event of a reservation addressing the same seats.
type model struct {
	tickets   map[seatKey]ticket
	timestamp int64
	histories map[reservation.ID]reservationHistory
	// chainHistories holds the changes of the current chain until it succeeds.
	chainHistories map[reservation.ID]reservationHistory
	chainRefunds   map[reservation.ID]bool
	chainReleases  map[reservation.ID]bool
	chain          []reservation.Event
	// operations has each used identity, and chainOperations those of the current chain.
	operations, chainOperations map[operationKey]appliedOperation
	// isWholeReservation is set during an event that names no seats, and so has no identity by seats.
	isWholeReservation bool
	// mayBeRedelivery is the result of useImplicitIdentity for the current event.
	mayBeRedelivery       bool
	rejectedConfirmations map[confirmationKey]bool
	voidedPayments        map[operationKey]bool
	// orders and ranks, by section ID, are those of the venue.
	orders map[reservation.ID]venueOrder
	ranks  [firstVenueSection + venueSectionCount]uint32
	layout venueLayout
}

// reservationHistory is what earlier events of a reservation still determine.
type reservationHistory struct {
	heldAt         uint32 // The start of its latest hold.
	expiredAt      uint32 // Of its hold, or 0.
	isEnded        bool   // By a refund or a transfer.
	isReceived     bool   // Its tickets come from a transfer.
	hasTransferred bool
	isPaid         bool // A confirmation in a chain with an operation ID has sold its tickets, or repeated their sale.
	// Whether it has had a refund outside an exchange, and one in an exchange.
	wasRefunded, wasExchanged bool
	// Whether a hold was released or replaced, and whether a whole release with an operation ID has ended it.
	hasEndedHold, isCancelled bool
}

const expiredRetentionSeconds = 3600

func newModel() *model {
	return &model{tickets: map[seatKey]ticket{}, histories: map[reservation.ID]reservationHistory{},
		operations: map[operationKey]appliedOperation{}, orders: map[reservation.ID]venueOrder{},
		rejectedConfirmations: map[confirmationKey]bool{}, voidedPayments: map[operationKey]bool{}}
}

func (m *model) getHistory(id reservation.ID) reservationHistory {
	if history, exists := m.chainHistories[id]; exists {
		return history
	}
	return m.histories[id]
}

func (m *model) getTicket(key seatKey) ticket {
	if current, exists := m.tickets[key]; exists {
		return current
	}
	return freeTicket
}

func (m *model) advanceTime(timestamp int64) {
	if timestamp/int64(time.Second) != m.timestamp/int64(time.Second) {
		for key, current := range m.tickets {
			if hasExpired(current.expiresAt, timestamp) {
				history := m.histories[current.owner]
				history.expiredAt = current.expiresAt
				m.histories[current.owner] = history
				delete(m.tickets, key)
			}
		}
	}
	m.timestamp = timestamp
}

func (m *model) executeRequest(events []reservation.Event) []expectation {
	var expectations []expectation
	for len(events) > 0 {
		chainLength := 1
		for events[chainLength-1].Flags&reservation.FlagLinked != 0 {
			chainLength++
		}
		expectations = append(expectations, m.executeChain(events[:chainLength])...)
		events = events[chainLength:]
	}
	return expectations
}

func (m *model) executeChain(events []reservation.Event) []expectation {
	previousTickets := m.tickets
	if len(events) > 1 || events[0].Operation.IsWholeReservation() || m.mayRollBack(events[0]) ||
		hasOperationID(events[0]) && isConfirmation(events[0]) {
		m.tickets = maps.Clone(m.tickets)
	}
	m.chainHistories, m.chainRefunds = map[reservation.ID]reservationHistory{}, map[reservation.ID]bool{}
	m.chain, m.chainOperations, m.chainReleases = events, map[operationKey]appliedOperation{}, map[reservation.ID]bool{}
	if index, status := m.findUsedOperationID(); index >= 0 {
		return m.rejectChain(index, expectRejection(status))
	}
	var expectations []expectation
	for index, event := range events {
		expected := m.executeOnce(event)
		if !expected.statuses[0].IsSuccess() {
			m.tickets = previousTickets
			m.updateRejections(event, expected.statuses[0])
			return m.rejectChain(index, expected)
		}
		expectations = append(expectations, expected)
	}
	if index := slices.IndexFunc(events, m.wasRejected); index >= 0 {
		m.tickets = previousTickets
		m.updateRejections(events[index], reservation.StatusReservationEnded)
		return m.rejectChain(index, expectRejection(reservation.StatusReservationEnded))
	}
	maps.Copy(m.histories, m.chainHistories)
	maps.Copy(m.operations, m.chainOperations)
	return expectations
}

func (m *model) rejectChain(failedIndex int, rejection expectation) []expectation {
	expectations := slices.Repeat([]expectation{expectRejection(reservation.StatusLinkedEventFailed)}, len(m.chain))
	expectations[failedIndex] = rejection
	return expectations
}

func (m *model) executeEvent(event reservation.Event) expectation {
	current := m.getTicket(newSeatKey(event.Section, event.Seat, event.ReservationID))
	history := m.getHistory(event.ReservationID)
	isExpired := history.expiredAt != 0 && !hasExpired(history.expiredAt+expiredRetentionSeconds, m.timestamp)
	switch {
	case !event.Operation.IsValid():
		return expectRejection(reservation.StatusInvalidOperation)
	case event.IsVoid():
		return expectRejection(reservation.StatusReservationEnded)
	case event.Section == seatedSection && event.Seat >= seatCount:
		return expectRejection(reservation.StatusSeatNotFound)
	case event.Operation == reservation.OperationLookup:
		expected := expectSuccess(reservation.StatusOK, event, current)
		expected.result.Quantity, expected.result.ReservationID = 1, current.owner
		return expected
	case event.Operation == reservation.OperationLookupAvailability:
		return expectation{statuses: []reservation.Status{reservation.StatusOK},
			result: m.getAvailability(event.Section).EncodeResult()}
	case current.owner == event.ReservationID:
		return m.executeOwnerEvent(event, current)
	case current.owner == event.TargetReservationID && m.getHistory(current.owner).isReceived:
		return expectSuccess(reservation.StatusRepeated, event, current)
	case event.Operation == reservation.OperationHold:
		return m.executeHold(event)
	case m.isAmbiguous(event, false):
		return expectRejection(reservation.StatusOperationIDRequired)
	case isExpired && event.Operation == reservation.OperationRelease:
		history.expiredAt = 0
		m.chainHistories[event.ReservationID] = history
		return expectSuccess(reservation.StatusOK, event, ticket{state: reservation.SeatExpired})
	case isExpired:
		return expectRejection(reservation.StatusHoldExpired)
	}
	return expectRejection(reservation.StatusReservationNotFound, reservation.StatusNotOwner)
}

func (m *model) executeHold(event reservation.Event) expectation {
	history := m.getHistory(event.ReservationID)
	if m.hasHoldEnded(event) {
		return expectRejection(reservation.StatusReservationEnded)
	}
	var statuses []reservation.Status
	switch event.Section {
	case poolSection:
		if availability := m.getAvailability(poolSection); poolCapacity-availability.Sold < uint32(event.Quantity) {
			statuses = append(statuses, reservation.StatusSoldOut)
		} else if availability.Free < uint32(event.Quantity) {
			statuses = append(statuses, reservation.StatusTemporarilyHeld)
		}
	case seatedSection:
		statuses = m.getSeatConflicts(event)
	}
	if len(statuses) > 0 {
		return expectRejection(statuses...)
	}
	expiry := m.getExpiry(event)
	history.hasEndedHold = history.hasEndedHold || history.expiredAt != 0
	history.heldAt, history.expiredAt = expiry-event.TimeoutSeconds, 0
	m.chainHistories[event.ReservationID] = history
	return m.setTickets(event, ticket{reservation.SeatHeld, event.ReservationID, expiry})
}

// getSeatConflicts returns a status for each taken seat that a hold names.
func (m *model) getSeatConflicts(hold reservation.Event) (statuses []reservation.Status) {
	for offset := range uint32(hold.Quantity) {
		switch m.getTicket(seatKey{section: hold.Section, seat: hold.Seat + offset}).state {
		case reservation.SeatHeld:
			statuses = append(statuses, reservation.StatusSeatHeld)
		case reservation.SeatSold:
			statuses = append(statuses, reservation.StatusSeatSold)
		}
		if m.layout.isBlocked(hold.Section, hold.Seat+offset) {
			statuses = append(statuses, reservation.StatusSeatBlocked)
		}
	}
	return statuses
}

func (m *model) executeOwnerEvent(event reservation.Event, current ticket) expectation {
	isSold := current.state == reservation.SeatSold
	isShorter := !isSold && current.expiresAt-m.getHistory(current.owner).heldAt < event.TimeoutSeconds
	switch operation := event.Operation; {
	case operation == reservation.OperationHold && (isShorter || m.getHistory(current.owner).isReceived):
		return expectRejection(reservation.StatusReservationConflict)
	case m.isAmbiguous(event, isSold):
		return expectRejection(reservation.StatusOperationIDRequired)
	case operation == reservation.OperationHold:
		return expectSuccess(reservation.StatusRepeated, event, current)
	case operation == reservation.OperationConfirm:
		return m.executeConfirmation(event, current)
	case operation == reservation.OperationExtend && !isSold:
		if m.getExpiry(event) <= current.expiresAt {
			return expectSuccess(reservation.StatusRepeated, event, current)
		}
		current.expiresAt = m.getExpiry(event)
		return m.setTickets(event, current)
	case operation == reservation.OperationRelease && !isSold:
		return m.setTickets(event, freeTicket)
	case operation == reservation.OperationRefund && isSold:
		m.endSale(event)
		return m.setTickets(event, freeTicket)
	case operation == reservation.OperationTransfer && isSold:
		m.endSale(event)
		m.chainHistories[event.TargetReservationID] = reservationHistory{isReceived: true}
		return m.setTickets(event, ticket{state: reservation.SeatSold, owner: event.TargetReservationID})
	case isSold:
		return expectRejection(reservation.StatusAlreadyConfirmed)
	}
	return expectRejection(reservation.StatusNotConfirmed)
}

func (m *model) executeConfirmation(event reservation.Event, current ticket) expectation {
	if history := m.getHistory(current.owner); slices.ContainsFunc(m.chain, hasOperationID) {
		if hasOperationID(event) && (history.isPaid || history.isReceived) {
			return expectRejection(reservation.StatusAlreadyConfirmed)
		}
		history.isPaid = true
		m.chainHistories[current.owner] = history
	}
	if current.state == reservation.SeatSold {
		return expectSuccess(reservation.StatusRepeated, event, current)
	}
	return m.setTickets(event, ticket{state: reservation.SeatSold, owner: current.owner})
}

func (m *model) isExchange(id reservation.ID) bool {
	return slices.ContainsFunc(m.chain, func(event reservation.Event) bool {
		return event.Operation == reservation.OperationHold && event.ReservationID == id
	})
}

// isAmbiguous reports whether an event may be a redelivery. isSold says that its seats are sold to its reservation.
func (m *model) isAmbiguous(event reservation.Event, isSold bool) bool {
	switch history := m.getHistory(event.ReservationID); {
	case m.chainRefunds[event.ReservationID], !event.OperationID.IsZero(), m.isWholeReservation:
		return false
	case event.Operation == reservation.OperationConfirm:
		return !isSold && history.isEnded
	case event.Operation != reservation.OperationRefund || !isSold:
		return false
	case m.isExchange(event.ReservationID):
		return history.wasExchanged
	default:
		return history.wasRefunded
	}
}

// endSale records a refund or a transfer.
func (m *model) endSale(event reservation.Event) {
	id := event.ReservationID
	history := m.getHistory(id)
	history.isEnded, history.isReceived, history.isPaid = true, false, false
	history.hasTransferred = history.hasTransferred || event.Operation == reservation.OperationTransfer
	if event.Operation == reservation.OperationRefund {
		m.chainRefunds[id] = true
		history.wasExchanged = history.wasExchanged || m.isExchange(id) && !m.isWholeReservation
		history.wasRefunded = history.wasRefunded || !m.isExchange(id) && !m.isWholeReservation
	}
	m.chainHistories[id] = history
}

func (m *model) getExpiry(event reservation.Event) uint32 {
	return uint32((m.timestamp+int64(time.Second)-1)/int64(time.Second)) + event.TimeoutSeconds
}

func (m *model) getAvailability(section uint32) reservation.Availability {
	availability := reservation.Availability{Capacity: seatCount}
	if section == poolSection {
		availability = reservation.Availability{Capacity: poolCapacity, IsPool: true}
	}
	for key, current := range m.tickets {
		if key.section == section && current.state == reservation.SeatHeld {
			availability.Held++
		} else if key.section == section {
			availability.Sold++
		}
	}
	availability.Free = availability.Capacity - availability.Held - availability.Sold
	return availability
}

func (m *model) setTickets(event reservation.Event, next ticket) expectation {
	expected := expectSuccess(reservation.StatusOK, event, next)
	for seat := event.Seat; seat < event.Seat+uint32(event.Quantity); seat++ {
		delete(m.tickets, newSeatKey(event.Section, seat, event.ReservationID))
		if next != freeTicket {
			m.tickets[newSeatKey(event.Section, seat, next.owner)] = next
		}
		change := client.Change{Event: event, State: next.state, ExpiresAt: next.expiresAt}
		change.Event.Seat = seat
		expected.changes = append(expected.changes, change)
	}
	return expected
}

func expectSuccess(status reservation.Status, event reservation.Event, current ticket) expectation {
	return expectation{
		statuses: []reservation.Status{status},
		result: reservation.Result{State: current.state, Seat: event.Seat, Quantity: event.Quantity,
			ExpiresAt: current.expiresAt},
	}
}
