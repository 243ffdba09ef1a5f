package inventory

import "github.com/palomar-seats/packlog/reservation"

// findReservation returns the index of a reservation, or 0. The id must not be zero.
func (m *Machine) findReservation(id *reservation.ID) uint32 {
	if m.reservations.entries.get(m.lastReservation).ID == *id {
		return m.lastReservation
	}
	var index uint32
	secret := &m.currentSeed
	if secret.Seed != 0 {
		index = m.findHashedReservation(id, secret.Seed)
	}
	if secret.Seed == 0 || secret.LastUnmovedReservation != 0 {
		for seed := m.getCurrentSeed(); seed != 0 && index == 0; seed = m.getPreviousSeed(seed) {
			index = m.findHashedReservation(id, seed)
		}
	}
	m.lastReservation = index
	return index
}

func (m *Machine) findHashedReservation(id *reservation.ID, seed uint64) uint32 {
	index := m.reservations.findFirst(hashID(seed, id))
	for index != 0 && m.reservations.entries.get(index).ID != *id {
		index = m.reservations.findNext(index)
	}
	return index
}

func (m *Machine) createReservation(id, customerID *reservation.ID, source creator) uint32 {
	index, entry := m.insertReservation(id)
	entry.ID, entry.CustomerID = *id, *customerID
	if m.chainChannels != nil {
		if savedChannel, exists := m.chainChannels[*id]; exists {
			source.channelBits = savedChannel
		}
	}
	m.setCreator(index, source)
	m.lastReservation = index
	return index
}

// getFirstTicket returns the newest ticket of a reservation, and 0 for reservation index 0.
func (m *Machine) getFirstTicket(reservationIndex uint32) uint32 {
	entry := m.reservations.entries.get(reservationIndex)
	if entry.TicketCount > maxUnmeteredTicketCount {
		m.chargeReservationWalk(reservationIndex)
	}
	return entry.FirstTicket
}

func (m *Machine) getNextTicket(ticketIndex uint32) uint32 {
	m.work.listStepCount++
	return m.tickets.get(ticketIndex).Links.Next
}

// isInRange reports whether the ticket is for one of quantity seats from firstSeat.
func (t *ticket) isInRange(sectionIndex, firstSeat, quantity uint32) bool {
	return t.Section == sectionIndex && t.Seat-firstSeat < quantity
}

// ticketOwner holds the mutable records that account for the tickets of one reservation in one
// section, so that a change of several tickets looks them up once. It lasts for one event or run.
type ticketOwner struct {
	header           *header
	section          *section
	entry            *reservationEntry
	sectionIndex     uint32
	reservationIndex uint32
}

func (m *Machine) openOwner(owner *ticketOwner, sectionIndex, reservationIndex uint32) {
	owner.header, owner.section, owner.entry = m.header.mutate(0), m.sections.mutate(sectionIndex),
		m.reservations.entries.mutate(reservationIndex)
	owner.sectionIndex, owner.reservationIndex = sectionIndex, reservationIndex
}

// allocateTickets returns the indexes of count free tickets and then a 0. They are valid until the next call.
func (m *Machine) allocateTickets(header *header, count uint32) []uint32 {
	indexes, freeCount := m.newTickets[:count+1], header.getFreeTicketCount()
	reusedCount := min(count, freeCount)
	copy(indexes, m.freeTickets.getRange(freeCount-reusedCount, reusedCount))
	for offset := reusedCount; offset < count; offset++ {
		header.TicketEnd++
		indexes[offset] = header.TicketEnd
	}
	indexes[count] = 0
	header.TicketCount += count
	return indexes
}

// deallocateTicket clears the mutable ticket t and makes it free. See ticket.Expiry for leafBound.
func (m *Machine) deallocateTicket(header *header, index uint32, t *ticket, leafBound uint32) {
	*m.freeTickets.mutate(header.getFreeTicketCount()) = index
	header.TicketCount--
	*t = ticket{}
	t.Expiry = leafBound
}

// freeTicket executes a release or a refund of one ticket.
func (m *Machine) freeTicket(owner *ticketOwner, index uint32, operation reservation.Operation) {
	m.recordChange(operation, index, reservation.SeatFree)
	t := m.tickets.mutate(index)
	m.returnInventory(owner.section, index, t)
	m.deleteTicket(owner, index, t)
}

// deleteTicket removes the mutable ticket t, which no longer takes inventory, from its reservation.
func (m *Machine) deleteTicket(owner *ticketOwner, index uint32, t *ticket) {
	var leafBound uint32
	if t.State == reservation.SeatHeld {
		leafBound = t.Expiry
	}
	if t.State == reservation.SeatExpired {
		owner.header.ExpiredCount--
		owner.entry.ExpiredCount--
	}
	m.unlinkFromReservation(owner, t.Links, 1)
	m.deallocateTicket(owner.header, index, t, leafBound)
}

func (m *Machine) linkToReservation(owner *ticketOwner, index uint32, t *ticket) {
	entry := owner.entry
	t.Reservation, t.Links = owner.reservationIndex, listLinks{Next: entry.FirstTicket}
	if entry.FirstTicket != 0 {
		m.tickets.mutate(entry.FirstTicket).Links.Previous = index
	}
	entry.FirstTicket = index
	entry.TicketCount++
}

// unlinkFromReservation removes the count tickets between the two links. It deletes the reservation
// with its last ticket, or leaves that to removeEmptiedReservations.
func (m *Machine) unlinkFromReservation(owner *ticketOwner, links listLinks, count uint16) {
	entry := owner.entry
	entry.TicketCount -= count
	if entry.TicketCount == 0 {
		if !m.isInAtomicChain() {
			m.reservations.remove(owner.reservationIndex)
			return
		}
		m.emptiedReservations = append(m.emptiedReservations, owner.reservationIndex)
	}
	if links.Previous == 0 {
		entry.FirstTicket = links.Next
	} else {
		m.tickets.mutate(links.Previous).Links.Next = links.Next
	}
	if links.Next != 0 {
		m.tickets.mutate(links.Next).Links.Previous = links.Previous
	}
}

// removeEmptiedReservations ends a chain. Until then a reservation without a ticket keeps its index, its customer and
// its channel, because a later event of the chain may give it another ticket.
func (m *Machine) removeEmptiedReservations() {
	for _, index := range m.emptiedReservations {
		if entry := m.reservations.entries.get(index); entry.TicketCount == 0 && !entry.ID.IsZero() {
			m.reservations.remove(index)
		}
	}
	m.emptiedReservations = m.emptiedReservations[:0]
}

// returnInventory removes the mutable held or sold ticket t from its mutable section s and from
// its customer.
func (m *Machine) returnInventory(s *section, index uint32, t *ticket) {
	m.uncountHeldSeat(index)
	if t.State == reservation.SeatSold {
		s.SoldCount--
		m.deleteUserDataDigest(index, t)
	} else if t.Expiry > s.RefreshedAt {
		s.HeldCount--
	}
	if !s.IsPool {
		m.setSlot(t.Section, t.Seat, slot{})
	} else if t.Expiry > s.RefreshedAt {
		m.removePoolTicket(index, t.Expiry)
	}
	if t.isCounted() {
		m.unlinkFromCustomer(index, t)
	}
}

// setTicketExpiry changes the expiry time of an unexpired, held ticket.
func (m *Machine) setTicketExpiry(s *section, index, expiry uint32) {
	t := m.tickets.mutate(index)
	if s.IsPool {
		m.removePoolTicket(index, t.Expiry)
		m.addPoolTicket(index, expiry)
	} else {
		m.slots.mutate(s.FirstSlot + t.Seat).Expiry = expiry
		m.indexSeats(t.Section, t.Seat, 1, expiry)
	}
	t.Expiry = expiry
}
