package main

import (
	"cmp"
	"slices"

	"github.com/palomar-seats/packlog/reservation"
)

// venueOrder is a reservation in the venue. It has one hold, and one operation ID for each later operation.
type venueOrder struct {
	seats             reservation.Seats // Quantity is 0 before the hold.
	isEnded           bool              // By a release or a refund.
	appliedOperations []reservation.Operation
}

// executeVenueRequest relies on each chain being a hold and a lookup that fails.
func (m *model) executeVenueRequest(events []reservation.Event) []expectation {
	expectations := m.executeChain(events[:1])
	for len(expectations) < len(events)-1 {
		event := events[len(expectations)]
		expected := m.executeVenueEvent(event)
		switch chainFailure := expectRejection(reservation.StatusLinkedEventFailed); {
		case event.Flags&reservation.FlagLinked == 0:
			m.updateRejections(event, expected.statuses[0])
			expectations = append(expectations, expected)
		case expected.statuses[0].IsSuccess():
			expectations = append(expectations, chainFailure, expectRejection(reservation.StatusSeatNotFound))
		default:
			expectations = append(expectations, expected, chainFailure)
		}
	}
	return append(expectations, m.executeChain(events[len(events)-1:])...)
}

// selectSeats returns event as the feed reports it for seats.
func selectSeats(event reservation.Event, seats reservation.Seats) reservation.Event {
	event.Section, event.Seat, event.Quantity = seats.Section, seats.Seat, seats.Quantity
	if event.Operation == reservation.OperationHoldInShow {
		event.Operation, event.TargetReservationID = reservation.OperationHoldBestAvailable, reservation.ID{}
		event.OperationID = reservation.ID{}
	} else {
		event.Operation = event.Operation.GetSeatOperation()
	}
	return event
}

// getOrderTicket returns the first seat of a reservation, or freeTicket if it has none.
func (m *model) getOrderTicket(id reservation.ID) ticket {
	seats := m.orders[id].seats
	if current := m.getTicket(seatKey{section: seats.Section, seat: seats.Seat}); current.owner == id {
		return current
	}
	return freeTicket
}

func (m *model) executeVenueEvent(event reservation.Event) expectation {
	switch event.Operation {
	case reservation.OperationSetSectionRanking:
		status := reservation.StatusOK
		if m.ranks[event.Section] == event.Value {
			status = reservation.StatusRepeated
		}
		m.ranks[event.Section] = event.Value
		return expectation{statuses: []reservation.Status{status}}
	case reservation.OperationLookupAvailability:
		return expectation{statuses: []reservation.Status{reservation.StatusOK},
			result: m.countSeats(event.Section, event.GetClass().PriceLevel).EncodeResult()}
	case reservation.OperationSetCapacity, reservation.OperationBlock, reservation.OperationUnblock:
		return expectation{statuses: m.changeLayout(event)}
	case reservation.OperationHold, reservation.OperationHoldInShow:
		return m.executeVenueHold(event)
	}
	order, current, next := m.orders[event.ReservationID], m.getOrderTicket(event.ReservationID), freeTicket
	hasHold := order.seats.Quantity > 0 && !order.isEnded && current.state != reservation.SeatSold
	switch {
	case slices.Contains(order.appliedOperations, event.Operation):
		return expectRejection(reservation.StatusAlreadyApplied)
	case event.Operation == reservation.OperationReleaseReservation:
		if current.state == reservation.SeatSold {
			return expectRejection(reservation.StatusAlreadyConfirmed)
		}
	case current == freeTicket && !hasHold:
		return expectRejection(reservation.StatusReservationNotFound)
	case event.Operation == reservation.OperationRefundReservation:
		if hasHold {
			return expectRejection(reservation.StatusNotConfirmed)
		}
	case current == freeTicket:
		return expectRejection(reservation.StatusHoldExpired)
	case m.wasRejected(event):
		return expectRejection(reservation.StatusReservationEnded)
	default:
		next = ticket{state: reservation.SeatSold, owner: event.ReservationID}
	}
	expected := expectSuccess(reservation.StatusOK, event, next)
	if current != freeTicket {
		expected.changes = m.setTickets(selectSeats(event, order.seats), next).changes
	}
	if !order.isEnded {
		expected.result.Quantity = order.seats.Quantity
	}
	order.isEnded, order.appliedOperations = next == freeTicket, append(order.appliedOperations, event.Operation)
	m.orders[event.ReservationID] = order
	return expected
}

func (m *model) executeVenueHold(event reservation.Event) (expected expectation) {
	order, current := m.orders[event.ReservationID], m.getOrderTicket(event.ReservationID)
	switch {
	case current != freeTicket:
		expected = expectSuccess(reservation.StatusRepeated, selectSeats(event, order.seats), current)
	case order.isEnded || order.seats.Quantity > 0:
		return expectRejection(reservation.StatusReservationEnded)
	default:
		order.seats, expected.statuses = m.findSeats(event)
		if !expected.statuses[0].IsSuccess() || event.Flags&reservation.FlagLinked != 0 {
			return expected
		}
		m.orders[event.ReservationID] = order
		expected = m.setTickets(selectSeats(event, order.seats),
			ticket{reservation.SeatHeld, event.ReservationID, m.getExpiry(event)})
	}
	if event.Operation == reservation.OperationHoldInShow {
		expected.result.SetSection(order.seats.Section)
	}
	return expected
}

// findSeats returns the seats that a new hold takes, and its permitted statuses.
func (m *model) findSeats(hold reservation.Event) (reservation.Seats, []reservation.Status) {
	if hold.Operation == reservation.OperationHoldInShow {
		seats, status := m.searchShow(hold)
		return seats, []reservation.Status{status}
	}
	statuses := m.getSeatConflicts(hold)
	if statuses == nil {
		statuses = []reservation.Status{reservation.StatusOK}
	}
	return reservation.Seats{Section: hold.Section, Seat: hold.Seat, Quantity: hold.Quantity}, statuses
}

// getSelectedSections returns the ascending IDs of the sections that a hold_in_show searches.
func getSelectedSections(hold reservation.Event) (sections []uint32) {
	first, last, hasRange := hold.GetSectionRange()
	hash, hasGroup := hold.GetSectionGroupHash()
	for section := uint32(firstVenueSection); section < firstVenueSection+venueSectionCount; section++ {
		if (!hasRange || first <= section && section <= last) &&
			(!hasGroup || hash == reservation.HashSectionGroup(getSectionGroup(section))) {
			sections = append(sections, section)
		}
	}
	return sections
}

func (m *model) searchShow(hold reservation.Event) (reservation.Seats, reservation.Status) {
	sections, levels := getSelectedSections(hold), getSelectedLevels(hold.ReservationID)
	quantity := uint32(hold.Quantity)
	// Rank 0 wraps around, and so follows all others.
	slices.SortStableFunc(sections, func(a, b uint32) int { return cmp.Compare(m.ranks[a]-1, m.ranks[b]-1) })
	if levels == nil {
		levels = []reservation.ClassName{{}}
	}
	status := reservation.StatusSoldOut
	for _, section := range sections {
		var seats []uint32
		for _, level := range levels {
			if seat, isFound := m.findBlock(section, level, quantity); isFound {
				seats = append(seats, seat)
			}
			counts := m.countSeats(section, level)
			if counts.Free < quantity && counts.Free+counts.Held >= quantity {
				status = reservation.StatusTemporarilyHeld
			} else if counts.Free >= quantity && status == reservation.StatusSoldOut {
				status = reservation.StatusNoAdjacentSeats
			}
		}
		if len(seats) > 0 {
			best := reservation.Seats{Section: section, Seat: slices.Min(seats), Quantity: hold.Quantity}
			return best, reservation.StatusOK
		}
	}
	return reservation.Seats{}, status
}

// hasPriceLevel is true of every seat if level is zero.
func hasPriceLevel(section, seat uint32, level reservation.ClassName) bool {
	return level.IsZero() || getPriceLevel(section, seat) == level
}

// findBlock returns the start of the first block of adjacent free seats in which quantity leaves no single seat, or
// else of the first that is large enough.
func (m *model) findBlock(section uint32, level reservation.ClassName, quantity uint32) (seat uint32, isFound bool) {
	for start, end := uint32(0), uint32(0); start < m.layout.getCapacity(section); start = max(end, start+1) {
		for end = start; end/venueRowLength == start/venueRowLength && hasPriceLevel(section, end, level) &&
			end < m.layout.getCapacity(section) && !m.layout.isBlocked(section, end) &&
			m.getTicket(seatKey{section: section, seat: end}) == freeTicket; {
			end++
		}
		if length := end - start; length == quantity || length > quantity+1 {
			return start, true
		} else if length > quantity && !isFound {
			seat, isFound = start, true
		}
	}
	return seat, isFound
}

func (m *model) countSeats(section uint32, level reservation.ClassName) (counts reservation.Availability) {
	for seat := range m.layout.getCapacity(section) {
		if !hasPriceLevel(section, seat, level) {
			continue
		}
		counts.Capacity++
		switch state := m.getTicket(seatKey{section: section, seat: seat}).state; {
		case m.layout.isBlocked(section, seat):
			counts.Blocked++
		case state == reservation.SeatHeld:
			counts.Held++
		case state == reservation.SeatSold:
			counts.Sold++
		default:
			counts.Free++
		}
	}
	return counts
}
