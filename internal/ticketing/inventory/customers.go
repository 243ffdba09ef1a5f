package inventory

import "github.com/palomar-seats/packlog/reservation"

// Customers are tracked only for shows with a limit, so a customer's list of tickets is never
// longer than reservation.MaxCustomerLimit.

func (m *Machine) hashCustomer(seed uint64, showIndex, idHash uint32) uint32 {
	return hashWords(seed, uint64(idHash), uint64(m.getScopeKey(showIndex)))
}

// findCustomer returns the index of a customer's entry for a show, or 0.
func (m *Machine) findCustomer(showIndex uint32, id *reservation.ID) uint32 {
	scopeKey := m.getScopeKey(showIndex)
	if entry := m.customers.entries.get(m.lastCustomer); entry.ScopeKey == scopeKey && entry.ID == *id {
		return m.lastCustomer
	}
	var index uint32
	for seed := m.getCurrentSeed(); seed != 0 && index == 0; seed = m.getPreviousSeed(seed) {
		index = m.customers.findFirst(m.hashCustomer(seed, showIndex, hashID(seed, id)))
		for ; index != 0; index = m.customers.findNext(index) {
			if entry := m.customers.entries.get(index); entry.ScopeKey == scopeKey && entry.ID == *id {
				break
			}
		}
	}
	m.lastCustomer = index
	return index
}

// isAnonymous reports whether a reservation of this customer counts as a customer of its own. It has no
// customerEntry. Under RulesVersion0 the zero ID is one customer.
func (m *Machine) isAnonymous(id *reservation.ID) bool {
	return id.IsZero() && m.hasRule(ruleAnonymousCustomers)
}

func (m *Machine) needsCustomerLink(showIndex uint32, id *reservation.ID) bool {
	return m.shows.entries.get(showIndex).CustomerLimit != 0 && !m.isAnonymous(id)
}

// fitsCustomerLimit reports whether the customer may take quantity more seats of a show into a reservation,
// whose index is 0 if it is new.
func (m *Machine) fitsCustomerLimit(
	showIndex uint32, id, reservationID *reservation.ID, reservationIndex, quantity uint32,
) bool {
	limit := m.shows.entries.get(showIndex).CustomerLimit
	if limit == 0 {
		return true
	}
	if m.saleSettings.get(showIndex).CountsTransfers {
		transferredCount, _ := m.countTransferredTickets(showIndex, id, reservationID)
		quantity += transferredCount
	}
	if m.isAnonymous(id) {
		for index := m.getFirstTicket(reservationIndex); index != 0; index = m.getNextTicket(index) {
			t := m.tickets.get(index)
			ticketShowIndex := m.sections.get(t.Section).Show
			quantity += toBit(t.Expiry > m.now && m.getScopeKey(ticketShowIndex) == m.getScopeKey(showIndex) &&
				m.countsInGroup(ticketShowIndex))
		}
		return quantity <= limit
	}
	entry := m.customers.entries.get(m.findCustomer(showIndex, id))
	if entry.TicketCount+quantity > limit && m.mayOvercountCustomers(showIndex) {
		// Without ruleWorkBudget, every due ticket of the customer expires, even after quantity fits limit.
		isExhaustive := !m.hasRule(ruleWorkBudget)
		for index := entry.FirstTicket; index != 0 && (isExhaustive || entry.TicketCount+quantity > limit); {
			m.work.scanWork += workPerCustomerTicket
			next := m.customerLinks.get(index).Links.Next
			switch t := m.tickets.get(index); {
			case m.isTicketDeleted(t):
				m.reclaimTicket(index)
			case !m.countsInGroup(m.sections.get(t.Section).Show):
				// The show cannot get a limit again while t is held or sold.
				m.unlinkFromCustomer(index, m.tickets.mutate(index))
			default:
				m.returnSeatIfDue(index)
			}
			index = next
		}
	}
	return entry.TicketCount+quantity <= limit // A removed entry is zero.
}

// mayOvercountCustomers reports whether a customerEntry of the show may include an expired hold, or a ticket of a
// show of its group that is deleted or has lost its limit.
func (m *Machine) mayOvercountCustomers(showIndex uint32) bool {
	return m.isSweepDue() ||
		(m.hasDeletedShows() || m.hasRule(ruleLimitedShowsOnly)) && m.saleSettings.get(showIndex).LimitGroup != 0
}

// countsInGroup reports whether the tickets of a show count against the customer limits of its group.
func (m *Machine) countsInGroup(showIndex uint32) bool {
	return m.shows.entries.get(showIndex).CustomerLimit != 0 || !m.hasRule(ruleLimitedShowsOnly)
}

// linkToCustomer adds tickets that have ticketIsCounted.
func (m *Machine) linkToCustomer(indexes []uint32, showIndex uint32, id *reservation.ID) {
	customerIndex := m.findCustomer(showIndex, id)
	if seed := m.getCurrentSeed(); customerIndex == 0 {
		customerIndex, _ = insertSalesEntry(m, &m.customers, m.hashCustomer(seed, showIndex, hashID(seed, id)))
	}
	entry := m.customers.entries.mutate(customerIndex)
	next := entry.FirstTicket
	for _, index := range indexes {
		link := m.customerLinks.mutate(index)
		link.Customer, link.Links = customerIndex, listLinks{Next: next}
		if next != 0 {
			m.customerLinks.mutate(next).Links.Previous = index
		}
		next = index
	}
	entry.ID, entry.ScopeKey, entry.FirstTicket = *id, m.getScopeKey(showIndex), next
	entry.TicketCount += uint32(len(indexes))
}

func (m *Machine) unlinkFromCustomer(index uint32, t *ticket) {
	link := *m.customerLinks.get(index)
	*m.customerLinks.mutate(index) = customerLink{}
	t.Flags &^= ticketIsCounted
	entry := m.customers.entries.mutate(link.Customer)
	entry.TicketCount--
	if link.Links.Previous == 0 {
		entry.FirstTicket = link.Links.Next
	} else {
		m.customerLinks.mutate(link.Links.Previous).Links.Next = link.Links.Next
	}
	if link.Links.Next != 0 {
		m.customerLinks.mutate(link.Links.Next).Links.Previous = link.Links.Previous
	}
	if entry.TicketCount == 0 {
		m.customers.remove(link.Customer)
	}
}
