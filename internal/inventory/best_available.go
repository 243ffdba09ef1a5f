package inventory

import "github.com/palomar-seats/packlog/reservation"

func (m *Machine) holdBestAvailable(event *reservation.Event, result *reservation.Result, s *section) reservation.Status {
	h := m.shows.entries.get(s.Show)
	switch {
	case s.IsPool:
		return reservation.StatusWrongSectionKind
	case event.Seat > reservation.MaxLineIndex:
		return reservation.StatusInvalidValue
	case event.TimeoutSeconds > h.HoldLimitSeconds:
		return reservation.StatusInvalidTimeout
	}
	line := uint16(event.Seat + 1)
	if firstTicket, count := m.findOrderLine(&event.ReservationID, line); count == event.Quantity {
		m.describeTicket(result, firstTicket, count)
		return reservation.StatusRepeated
	} else if count != 0 {
		return reservation.StatusReservationConflict
	}
	if status := h.getSaleStatus(); status != reservation.StatusOK {
		return status
	}
	if status := m.checkFreeCount(s, event.Quantity); status != reservation.StatusOK {
		return status
	}
	m.buildTakenBits(m.lastSection)
	firstSeat, isFound := m.findAdjacentSeats(s, uint(event.Quantity))
	if !isFound {
		return reservation.StatusNoAdjacentSeats
	}
	return m.createHolds(event, result, s, firstSeat, line)
}

// prepareSearches does the work that is linear in a section's size for the best available events of
// a linked chain. Inside the chain, each rollback would undo it and the next chain would repeat it.
func (m *Machine) prepareSearches(events []reservation.Event) {
	for index := range events {
		if events[index].Operation != reservation.OperationHoldBestAvailable {
			continue
		}
		if s, _ := m.findSection(&events[index]); s != nil && !s.IsPool {
			m.refreshSection(m.lastSection)
			m.buildTakenBits(m.lastSection)
		}
	}
}

// findOrderLine returns the ticket with the lowest seat, and the number of held or sold tickets,
// that an order line of reservation id has in section m.lastSection. If the seats are not
// consecutive, because some were freed, the number exceeds every valid quantity.
func (m *Machine) findOrderLine(id *reservation.ID, line uint16) (firstTicket uint32, count uint16) {
	var lastSeat uint32
	for index := m.getFirstTicket(m.findReservation(id)); index != 0; index = m.getNextTicket(index) {
		if t := m.tickets.get(index); t.Section == m.lastSection && t.Line == line && t.Expiry > m.now {
			if count == 0 || t.Seat < m.tickets.get(firstTicket).Seat {
				firstTicket = index
			}
			lastSeat = max(lastSeat, t.Seat)
			count++
		}
	}
	if count != 0 && lastSeat-m.tickets.get(firstTicket).Seat >= uint32(count) {
		return 0, reservation.MaxQuantity + 1
	}
	return firstTicket, count
}
