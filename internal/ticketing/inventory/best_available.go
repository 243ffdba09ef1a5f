package inventory

import (
	"cmp"
	"slices"

	"github.com/palomar-seats/packlog/reservation"
)

func (m *Machine) holdBestAvailable(
	event *reservation.Event, result *reservation.Result, s *section,
) reservation.Status {
	show := m.shows.entries.get(s.Show)
	switch {
	case s.IsPool:
		return reservation.StatusWrongSectionKind
	case event.Seat > reservation.MaxLineIndex:
		return reservation.StatusInvalidValue
	case event.TimeoutSeconds > show.HoldLimitSeconds:
		return reservation.StatusInvalidTimeout
	}
	filter, exists := m.resolveFilter(event, s)
	if !exists {
		return reservation.StatusClassNotFound
	}
	if tickets, exists := m.selectOrderLine(event); exists {
		return m.answerRepeatedHold(event, result, tickets, filter)
	}
	order := holdOrder{origin: uint16(event.Seat + 1), allocation: filter.code.GetAllocationNumber()}
	if status := m.getSaleStatus(s.Show, order.allocation); status != reservation.StatusOK {
		return status
	}
	firstSeat, status := m.findBestSeats(s, event.Quantity, filter)
	if status != reservation.StatusOK {
		return status
	}
	return m.createHolds(event, result, s, m.avoidLostSeats(event, s, firstSeat, filter), &order)
}

// findBestSeats searches section m.lastSection. Only a rejection pays for a count of the filter's seats.
func (m *Machine) findBestSeats(s *section, quantity uint16, filter classFilter) (uint32, reservation.Status) {
	status := m.checkFreeCount(s, quantity, classFilter{})
	if status == reservation.StatusOK {
		m.buildTakenBits(m.lastSection)
		if firstSeat, isFound := m.findSelectedBlock(s, uint(quantity), filter); isFound {
			return firstSeat, reservation.StatusOK
		}
	}
	if status != reservation.StatusSoldOut {
		status = m.checkFreeCount(s, quantity, filter)
	}
	if status == reservation.StatusOK {
		return 0, reservation.StatusNoAdjacentSeats
	}
	return 0, status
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

// isInLine reports whether t belongs to the order line of a best available hold in section m.lastSection.
func (m *Machine) isInLine(t *ticket, event *reservation.Event) bool {
	if uint32(t.getLine()) != event.Seat+1 {
		return false
	}
	return t.Section == m.lastSection ||
		event.Flags&reservation.FlagExclusiveLine != 0 &&
			m.sections.get(t.Section).Show == m.sections.get(m.lastSection).Show
}

// selectOrderLine reports whether the event's order line has a held or sold ticket. It returns the tickets by
// seat if they are event.Quantity consecutive seats of section m.lastSection, and otherwise nil.
func (m *Machine) selectOrderLine(event *reservation.Event) (tickets []uint32, exists bool) {
	tickets = m.selected[:0]
	for index := m.getFirstTicket(m.findReservation(&event.ReservationID)); index != 0; index = m.getNextTicket(index) {
		if t := m.tickets.get(index); m.isInLine(t, event) && t.Expiry > m.now {
			exists = true
			if t.Section == m.lastSection {
				tickets = append(tickets, index) // One event has held them, so they fit m.selected.
			}
		}
	}
	if len(tickets) != int(event.Quantity) {
		return nil, exists
	}
	getSeat := func(index uint32) uint32 { return m.tickets.get(index).Seat }
	slices.SortFunc(tickets, func(first, second uint32) int { return cmp.Compare(getSeat(first), getSeat(second)) })
	if getSeat(tickets[len(tickets)-1])-getSeat(tickets[0]) >= uint32(len(tickets)) {
		return nil, true
	}
	return tickets, true
}
