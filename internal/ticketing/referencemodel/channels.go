package referencemodel

import "github.com/palomar-seats/packlog/reservation"

// SetChannel sets the sales channel of the following requests. That of a privileged one is 0.
func (m *Model) SetChannel(channel uint8) { m.channel = channel }

func (m *Model) isOtherChannel(t *ticket) bool { return t.channel != m.channel && !m.isPrivileged }

func (m *Model) namesOtherChannel(event reservation.Event) bool {
	if event.Operation.IsReadOnly() && event.Operation != reservation.OperationLookupReservation {
		return false
	}
	isOther := func(id reservation.ID) bool {
		t := m.findAnyTicket(id)
		return t != nil && m.isOtherChannel(t)
	}
	return isOther(event.ReservationID) ||
		event.Operation.GetSeatOperation() == reservation.OperationTransfer && isOther(event.TargetReservationID)
}

// findChannel returns the channel of reservation id, or defaultChannel if it is new.
func (m *Model) findChannel(id reservation.ID, defaultChannel uint8) uint8 {
	if t := m.findAnyTicket(id); t != nil {
		return t.channel
	}
	return defaultChannel
}
