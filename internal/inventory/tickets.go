package inventory

import "github.com/palomar-seats/packlog/reservation"

// findReservation returns the index of a reservation, or 0. The id must not be zero.
func (m *Machine) findReservation(id *reservation.ID) uint32 {
	if m.reservations.entries.get(m.lastReservation).ID == *id {
		return m.lastReservation
	}
	index := m.reservations.findFirst(hashID(m.hashSeed, id))
	for index != 0 && m.reservations.entries.get(index).ID != *id {
		index = m.reservations.findNext(index)
	}
	m.lastReservation = index
	return index
}

func (m *Machine) createReservation(id, customerID *reservation.ID) uint32 {
	index, entry := m.reservations.insert(hashID(m.hashSeed, id))
	entry.ID, entry.CustomerID = *id, *customerID
	m.lastReservation = index
	return index
}

// getFirstTicket returns the newest ticket of a reservation, and 0 for reservation index 0.
func (m *Machine) getFirstTicket(reservationIndex uint32) uint32 {
	return m.reservations.entries.get(reservationIndex).FirstTicket
}

func (m *Machine) getNextTicket(ticketIndex uint32) uint32 {
	return m.tickets.get(ticketIndex).Links.Next
}

// isInRange reports whether the ticket is for one of quantity seats from firstSeat.
func (t *ticket) isInRange(sectionIndex, firstSeat, quantity uint32) bool {
	return t.Section == sectionIndex && t.Seat-firstSeat < quantity
}

// getHoldExpiry returns the expiry time, or 0 for a sold ticket.
func (t *ticket) getHoldExpiry() uint32 {
	if t.State == reservation.SeatSold {
		return 0
	}
	return t.Expiry
}

func (m *Machine) allocateTicket() (uint32, *ticket) {
	header := m.header.mutate(0)
	header.TicketCount++
	header.NewHoldCount++
	index := header.FreeTicket
	if index == 0 {
		header.TicketEnd++
		index = header.TicketEnd
	}
	t := m.tickets.mutate(index)
	header.FreeTicket = t.Links.Next
	return index, t
}

// deleteTicket removes the mutable ticket t, which no longer takes inventory, from its reservation.
func (m *Machine) deleteTicket(index uint32, t *ticket) {
	header := m.header.mutate(0)
	header.TicketCount--
	if t.State == reservation.SeatExpired {
		header.ExpiredCount--
		m.reservations.entries.mutate(t.Reservation).ExpiredCount--
	}
	m.unlinkFromReservation(t)
	var leafBound uint32
	if t.State == reservation.SeatHeld {
		leafBound = t.Expiry
	}
	*t = ticket{}
	t.Expiry = leafBound
	t.Links.Next, header.FreeTicket = header.FreeTicket, index
}

func (m *Machine) linkToReservation(index uint32, t *ticket, reservationIndex uint32) {
	entry := m.reservations.entries.mutate(reservationIndex)
	t.Reservation, t.Links = reservationIndex, listLinks{Next: entry.FirstTicket}
	if entry.FirstTicket != 0 {
		m.tickets.mutate(entry.FirstTicket).Links.Previous = index
	}
	entry.FirstTicket = index
	entry.TicketCount++
}

func (m *Machine) unlinkFromReservation(t *ticket) {
	if m.reservations.entries.get(t.Reservation).TicketCount == 1 {
		m.reservations.remove(t.Reservation)
		return
	}
	entry := m.reservations.entries.mutate(t.Reservation)
	entry.TicketCount--
	if t.Links.Previous == 0 {
		entry.FirstTicket = t.Links.Next
	} else {
		m.tickets.mutate(t.Links.Previous).Links.Next = t.Links.Next
	}
	if t.Links.Next != 0 {
		m.tickets.mutate(t.Links.Next).Links.Previous = t.Links.Previous
	}
}

// returnInventory removes the mutable held or sold ticket t from its section and its customer.
func (m *Machine) returnInventory(index uint32, t *ticket) {
	s := m.sections.mutate(t.Section)
	if t.State == reservation.SeatSold {
		s.SoldCount--
	} else if t.Expiry > s.RefreshedAt {
		s.HeldCount--
		if s.IsPool {
			m.removePoolExpiry(t.Section, t.Expiry)
		}
	}
	if !s.IsPool {
		m.vacateSlot(s, t.Seat)
	}
	if t.IsCounted {
		m.unlinkFromCustomer(index, t)
	}
}

// setTicketExpiry changes the expiry time of the mutable, unexpired, held ticket t.
func (m *Machine) setTicketExpiry(s *section, t *ticket, expiry uint32) {
	if s.IsPool {
		m.removePoolExpiry(t.Section, t.Expiry)
		if expiry != expirySold {
			m.addPoolExpiry(t.Section, expiry)
		}
	} else {
		m.slots.mutate(s.FirstSlot + t.Seat).Expiry = expiry
	}
	t.Expiry = expiry
}
