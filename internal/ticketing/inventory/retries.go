package inventory

import (
	"github.com/zeebo/xxh3"

	"github.com/palomar-seats/packlog/reservation"
)

// This file decides whether an event that finds its seats in the reservation is a retry. StatusRepeated
// requires the same customer, quantity and user data. RulesVersion0 compared only the seats.

func (t *ticket) getLine() uint16 { return t.Origin & originLineMask }

func (m *Machine) hashUserData(data *userData) uint32 {
	return uint32(xxh3.HashSeed(data[:], m.hashSeed))
}

// saveHoldUserData keeps a hash of the user data of the mutable ticket t, which a confirmation is about
// to replace, so that a retry of the whole purchase is still recognized. With originHasExactUserData the hash is
// digestUserData, and it is absent if the confirmation keeps the data. Otherwise it is hashUserData.
func (m *Machine) saveHoldUserData(index uint32, t *ticket, confirmation *reservation.Event) {
	switch {
	case !m.hasRule(ruleExactRetries):
	case !m.hasRule(ruleUserDataDigests):
		t.setUserDataHash(m.hashUserData(&t.UserData))
		t.Origin |= originHasUserDataHash
	case confirmation.UserData == userData{} || confirmation.UserData == t.UserData:
		t.Origin |= originHasExactUserData
	default:
		m.saveUserDataDigest(index, t)
		t.Origin |= originHasExactUserData | originHasUserDataHash
	}
}

// getRetryTimeoutLimit returns the highest timeout with which a hold or an extension in show s may be a retry.
func (m *Machine) getRetryTimeoutLimit(s *show) uint32 {
	if m.hasRule(ruleRetriesBeforeState) {
		return reservation.MaxTimeoutSeconds // The show's limit may have been higher.
	}
	return s.HoldLimitSeconds
}

// matchesHoldUserData reports whether a ticket has data, or had it before its confirmation. A sale under
// RulesVersion0 has no hash, and matches any data.
func (m *Machine) matchesHoldUserData(index uint32, data *userData) bool {
	t := m.tickets.get(index)
	if t.UserData == *data || t.State != reservation.SeatSold {
		return t.UserData == *data
	}
	if t.Origin&originHasExactUserData != 0 {
		return t.Origin&originHasUserDataHash != 0 && m.matchesUserDataDigest(index, data)
	}
	return t.Origin&originHasUserDataHash == 0 || t.getUserDataHash() == m.hashUserData(data)
}

// answerRepeatedHold answers a hold whose reservation already has some of its seats, or its order line.
// tickets is in the order of the seats, and nil unless all of them are there.
func (m *Machine) answerRepeatedHold(
	event *reservation.Event, result *reservation.Result, tickets []uint32, filter classFilter,
) reservation.Status {
	status := m.compareRepeatedHold(event, tickets, filter)
	if status == reservation.StatusOK {
		status = m.admitRepeatedHold(event, tickets)
	}
	if status != reservation.StatusOK {
		return status
	}
	m.describeTicket(result, tickets[0], event.Quantity)
	return reservation.StatusRepeated
}

// compareRepeatedHold returns StatusOK if the tickets of answerRepeatedHold are what the event asks for.
func (m *Machine) compareRepeatedHold(
	event *reservation.Event, tickets []uint32, filter classFilter,
) reservation.Status {
	if m.hasRule(ruleExactRetries) {
		if m.reservations.entries.get(m.findReservation(&event.ReservationID)).CustomerID != event.CustomerID {
			return reservation.StatusCustomerMismatch
		}
		if tickets != nil && !m.isSameHold(event, tickets, filter) {
			return reservation.StatusReservationConflict
		}
	}
	if tickets == nil || m.hasRule(ruleSaleIdentities) && m.mayBeAnotherHold(event, tickets) {
		return reservation.StatusReservationConflict
	}
	return reservation.StatusOK
}

// isSameHold reports whether the tickets are whole holds of their reservation with the event's user data and class.
func (m *Machine) isSameHold(event *reservation.Event, tickets []uint32, filter classFilter) bool {
	// Two adjacent tickets with originJoinsNext and originJoinsPrevious are from one hold, because a later hold
	// of both seats would have replaced both tickets.
	isJoinExpected := false
	for _, index := range tickets {
		t := m.tickets.get(index)
		joinsPrevious := t.Origin&originJoinsPrevious != 0
		if joinsPrevious != isJoinExpected || t.Origin&originTransfer != 0 ||
			!m.matchesHoldUserData(index, &event.UserData) || !filter.matches(m.getTicketClass(index)) {
			return false
		}
		isJoinExpected = t.Origin&originJoinsNext != 0
	}
	return !isJoinExpected
}

// mayBeAnotherHold reports whether one of the tickets is held for less than the event's timeout, or whether they
// may be a part of a larger hold of RulesVersion0, which recorded no joins.
func (m *Machine) mayBeAnotherHold(event *reservation.Event, tickets []uint32) bool {
	first, quantity := m.tickets.get(tickets[0]), uint32(len(tickets))
	holdLimitSeconds := m.getHoldLimit(m.shows.entries.get(m.sections.get(first.Section).Show))
	timeoutSeconds := m.computeExpiry(event, holdLimitSeconds) - m.nowCeiling
	for _, index := range tickets {
		t := m.tickets.get(index)
		hasSameTimeout := event.TimeoutSeconds == 0 && t.Origin&originHasDefaultTimeout != 0
		if t.State == reservation.SeatHeld && !hasSameTimeout && t.Expiry-t.getHoldStart() < timeoutSeconds {
			return true
		}
	}
	if first.Origin != 0 {
		return false
	}
	for index := m.getFirstTicket(first.Reservation); index != 0; index = m.getNextTicket(index) {
		t := m.tickets.get(index)
		isNeighbor := t.Section == first.Section && (t.Seat+1 == first.Seat || t.Seat == first.Seat+quantity)
		isHeld := t.State == reservation.SeatHeld && t.Expiry > m.now
		if isNeighbor && isHeld && t.Origin == 0 && t.getHoldStart() == first.getHoldStart() &&
			t.UserData == event.UserData {
			return true
		}
	}
	return false
}

// hasOtherSale reports whether one of the tickets is sold with other user data than the event sets.
func (m *Machine) hasOtherSale(event *reservation.Event, tickets []uint32) bool {
	if !m.hasRule(ruleExactRetries) {
		return false
	}
	for _, index := range tickets {
		if t := m.tickets.get(index); t.State == reservation.SeatSold && t.UserData != event.UserData {
			return event.UserData != userData{}
		}
	}
	return false
}

// namesOtherCustomer reports whether the optional customer of a confirmation, a release, an extension or
// a refund is set and differs from the reservation's.
func (m *Machine) namesOtherCustomer(event *reservation.Event, reservationIndex uint32) bool {
	return m.reservations.entries.get(reservationIndex).CustomerID != event.CustomerID &&
		!event.CustomerID.IsZero() && m.hasRule(ruleExactRetries)
}
