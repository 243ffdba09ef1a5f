package inventory

import "github.com/palomar-seats/packlog/reservation"

// This file extends a customer limit to a group of shows, and to transferred tickets.

// groupScope distinguishes a limit group from a show index.
const groupScope = reservation.MaxLimitGroup + 1

func (settings *saleSettings) getLimitScope() reservation.LimitScope {
	return reservation.LimitScope{Group: settings.LimitGroup, CountsTransfers: settings.CountsTransfers}
}

// getScopeKey is equal for the shows whose tickets count together.
func (m *Machine) getScopeKey(showIndex uint32) uint32 {
	if group := m.saleSettings.get(showIndex).LimitGroup; group != 0 {
		return groupScope + group
	}
	return showIndex
}

func (m *Machine) setLimitScope(event *reservation.Event) reservation.Status {
	showIndex, scope := m.findShow(event.Show), event.GetLimitScope()
	switch {
	case showIndex == 0:
		return reservation.StatusShowNotFound
	case scope.Group > reservation.MaxLimitGroup || event.Quantity > 1:
		return reservation.StatusInvalidValue
	case scope == m.saleSettings.get(showIndex).getLimitScope():
		return reservation.StatusRepeated
	}
	status := m.checkShowUnused(showIndex)
	if status == reservation.StatusOK {
		settings := m.saleSettings.mutate(showIndex)
		settings.LimitGroup, settings.CountsTransfers = scope.Group, scope.CountsTransfers
	}
	return status
}

// makeTransferCounter returns the tombstone, with a count of 0, that counts the tickets of a show that a customer
// has transferred. Bits has the scope key and the count. The hash is the same for all shows of the scope.
func (m *Machine) makeTransferCounter(
	seed uint64, showIndex uint32, customerID, reservationID *reservation.ID,
) (tombstone, uint32) {
	counter := tombstone{ID: *customerID, Bits: makeKey(m.getScopeKey(showIndex), 0), Show: showIndex, Key: keyCustomer}
	if m.isAnonymous(customerID) {
		counter.ID, counter.Key = *reservationID, keyAnonymousCustomer
	}
	return counter, hashTombstone(seed, hashID(seed, &counter.ID), m.getScopeKey(showIndex), counter.Key)
}

// countTransferredTickets returns the customer's count in the show's scope, and the show's own counter or 0.
func (m *Machine) countTransferredTickets(
	showIndex uint32, customerID, reservationID *reservation.ID,
) (count, counterIndex uint32) {
	for seed := m.getCurrentSeed(); seed != 0; seed = m.getPreviousSeed(seed) {
		counter, hash := m.makeTransferCounter(seed, showIndex, customerID, reservationID)
		for index := m.tombstones.findFirst(hash); index != 0; index = m.tombstones.findNext(index) {
			m.work.scanWork += workPerCustomerTicket
			entry := m.tombstones.entries.get(index)
			isInScope := entry.ID == counter.ID && entry.Key == counter.Key && entry.Bits>>32 == counter.Bits>>32
			if isInScope && !m.isShowDeleted(entry.Show) && m.countsInGroup(entry.Show) {
				count += uint32(entry.Bits)
			}
			if isInScope && entry.Show == showIndex {
				counterIndex = index
			}
		}
	}
	return count, counterIndex
}

func (m *Machine) addTransferredTickets(showIndex uint32, source *reservationEntry, quantity uint16) {
	_, index := m.countTransferredTickets(showIndex, &source.CustomerID, &source.ID)
	if index == 0 {
		index = m.insertTombstone(m.makeTransferCounter(m.getCurrentSeed(), showIndex, &source.CustomerID, &source.ID))
	}
	m.tombstones.entries.mutate(index).Bits += uint64(quantity)
}
