package referencemodel

import (
	"slices"

	"github.com/palomar-seats/packlog/reservation"
)

// SetChannel sets the sales channel of the following requests. That of a privileged one is 0.
func (m *Model) SetChannel(channel uint8) { m.channel = channel }

func (m *Model) isOtherChannel(t *ticket) bool { return t.channel != m.channel && !m.isPrivileged }

func (m *Model) namesOtherChannel(event reservation.Event) bool {
	if event.Operation.IsReadOnly() && event.Operation != reservation.OperationLookupReservation {
		return false
	}
	return slices.ContainsFunc(m.tickets, func(t ticket) bool {
		isTarget := event.Operation == reservation.OperationTransfer && t.reservationID == event.TargetReservationID
		return (t.reservationID == event.ReservationID || isTarget) && m.isOtherChannel(&t)
	})
}

// findChannel returns the channel of reservation id, or defaultChannel if it exists neither now nor before the
// current chain.
func (m *Model) findChannel(id reservation.ID, defaultChannel uint8) uint8 {
	if tickets := m.findTickets(func(t *ticket) bool { return t.reservationID == id }); len(tickets) > 0 {
		return tickets[0].channel
	}
	for _, t := range m.ticketsBeforeChain {
		if t.reservationID == id {
			return t.channel
		}
	}
	return defaultChannel
}
