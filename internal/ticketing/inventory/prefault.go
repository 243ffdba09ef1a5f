package inventory

// maxPrefaultedDeadlineCount covers the deadline tree of the default limits.
const maxPrefaultedDeadlineCount = 1 << 22

// prefaultTables keeps page faults off this thread. The first writes to most tables are at the start of a sale, so a
// large inventory prefaults them before.
func (m *Machine) prefaultTables() {
	slotEnd := m.header.get(0).SlotEnd
	isLarge := slotEnd >= largeInventorySlotCount
	m.slots.prefaultAfter(slotEnd, false)
	m.slotGroups.prefaultAfter(slotEnd/groupSize, isLarge)
	m.searchHints.prefaultAfter(slotEnd/groupSize, false)
	m.tickets.prefaultAfter(m.header.get(0).TicketEnd, isLarge)
	m.freeTickets.prefaultAfter(m.header.get(0).getFreeTicketCount(), isLarge)
	m.reservations.prefault(isLarge)
	m.reservationActors.prefaultAfter(m.reservations.header.get(0).EntryEnd, isLarge)
	m.customers.prefault(isLarge)
	if m.customers.getEntryCount() != 0 || m.header.get(0).TicketEnd <= 1 { // A sale without limits writes no link.
		m.customerLinks.prefaultAfter(m.header.get(0).TicketEnd, isLarge)
	}
	m.endedHolds.prefault(isLarge)
	m.labels.prefault(false)
	if m.labels.getEntryCount() != 0 { // One request could otherwise fault in 64 huge pages.
		m.slotLabels.prefaultAfter(slotEnd, false)
	}
	if m.classNames.getEntryCount() != 0 {
		m.ticketClasses.prefaultAfter(m.header.get(0).TicketEnd, isLarge)
	}
	if tree := &m.deadlines.configured; isLarge { // Its upper levels follow all of its leaves.
		tree.nodes.prefaultAfter(min(tree.root, maxPrefaultedDeadlineCount), true)
	}
	m.poolExpiries.prefault(isLarge)
	m.tombstones.prefault(isLarge)
	m.tombstoneKinds.prefaultAfter(m.tombstones.header.get(0).EntryEnd, isLarge)
}
