package inventory

import (
	"encoding/binary"
	"slices"

	"github.com/palomar-seats/packlog/reservation"
)

// A hold in a deleted show becomes a detached ticket: an expired ticket without a section and without an
// expiry time. Like any expired ticket it stays while its reservation holds another seat, so the rest of an order
// never looks like all of it. With ruleExpiredRetention it also stays for the retention time after the expiry time of
// its hold. UserData has the key of the section, and then that time.

// detachTicket detaches the mutable ticket t, which takes no inventory.
func (m *Machine) detachTicket(owner *ticketOwner, index uint32, t *ticket) {
	owner.markExpired(t)
	m.setDetachedFields(t, owner.section.Key)
	m.deadlines.addDeadline(index, m.getDeadline(t))
}

func (m *Machine) setDetachedFields(t *ticket, sectionKey uint64) {
	t.Section, t.TimeOrHash, t.UserData = 0, 0, userData{}
	if m.hasRule(ruleExpiredRetention) {
		binary.LittleEndian.PutUint32(t.UserData[8:], t.Expiry)
	}
	// This Expiry makes getDeadline return at least m.now. refreshPool probes each second from the earliest deadline,
	// so that must not be in the past.
	t.Expiry = m.now - min(m.now, uint32(m.limits.ExpiredRetentionSeconds))
	binary.LittleEndian.PutUint64(t.UserData[:], sectionKey)
}

// getRetentionStart returns the Unix second from which the retention time of an expired ticket counts.
func (t *ticket) getRetentionStart() uint32 {
	if t.Section == 0 {
		return max(t.Expiry, binary.LittleEndian.Uint32(t.UserData[8:]))
	}
	return t.Expiry
}

// getSectionKey returns the section.Key of a ticket's section, also if the ticket is detached.
func (m *Machine) getSectionKey(t *ticket) uint64 {
	if t.Section == 0 {
		return binary.LittleEndian.Uint64(t.UserData[:])
	}
	return m.sections.get(t.Section).Key
}

// releaseDetachedTickets executes a valid release whose show does not exist.
func (m *Machine) releaseDetachedTickets(event *reservation.Event, result *reservation.Result) reservation.Status {
	reservationIndex := m.findRefreshedReservation(&event.ReservationID)
	selected := m.selected[:event.Quantity]
	clear(selected)
	for index := m.getFirstTicket(reservationIndex); index != 0; index = m.getNextTicket(index) {
		t := m.tickets.get(index)
		isInSection := m.getSectionKey(t) == makeKey(event.Show, event.Section)
		if isInSection && t.isInRange(0, event.Seat, uint32(event.Quantity)) {
			selected[t.Seat-event.Seat] = index
		}
	}
	if slices.Contains(selected, 0) {
		return reservation.StatusShowNotFound
	}
	if m.namesOtherCustomer(event, reservationIndex) {
		return reservation.StatusCustomerMismatch
	}
	if status := m.admitRelease(event, selected); status != reservation.StatusOK {
		return status
	}
	var owner ticketOwner
	m.openOwner(&owner, 0, reservationIndex)
	for _, index := range selected {
		m.deleteTicket(&owner, index, m.tickets.mutate(index))
	}
	result.State, result.Quantity, result.Seat = reservation.SeatExpired, event.Quantity, event.Seat
	return reservation.StatusOK
}
