package referencemodel

import "github.com/palomar-seats/packlog/reservation"

// countedTransfer is a ticket before its transfer to another customer, and its show's limit group at that time.
type countedTransfer struct {
	ticket
	group uint32
}

func (m *Model) setLimitScope(event reservation.Event) reservation.Status {
	switch _, exists := m.shows[event.Show]; {
	case !exists:
		return reservation.StatusShowNotFound
	case event.Value > reservation.MaxLimitGroup || event.Quantity > 1:
		return reservation.StatusInvalidValue
	case m.limitScopes[event.Show] == event.GetLimitScope():
		return reservation.StatusRepeated
	case m.isShowInUse(event.Show):
		return reservation.StatusShowInUse
	}
	m.limitScopes[event.Show] = event.GetLimitScope()
	return reservation.StatusOK
}

// countCustomerTickets returns what counts against the limit of the event's customer, whose reservation is id.
func (m *Model) countCustomerTickets(event reservation.Event, id reservation.ID) (count int) {
	scope := m.limitScopes[event.Show]
	isCustomer := func(t ticket) bool {
		return t.customerID == event.CustomerID && (!t.customerID.IsZero() || t.reservationID == id)
	}
	isInScope := func(show, group uint32) bool {
		return m.shows[show].CustomerLimit != 0 && group == scope.Group && (group != 0 || show == event.Show)
	}
	for _, t := range m.tickets {
		isCounted := t.isLive() && (t.isCounted || t.customerID.IsZero())
		if isCounted && isCustomer(t) && isInScope(t.show, m.limitScopes[t.show].Group) {
			count++
		}
	}
	for _, transfer := range m.countedTransfers {
		if scope.CountsTransfers && isCustomer(transfer.ticket) && isInScope(transfer.show, transfer.group) {
			count++
		}
	}
	return count
}

func (m *Model) requiresCustomerID(show uint32) bool {
	return m.shows[show].CustomerLimit != 0 && m.refusesAnonymous[show]
}
