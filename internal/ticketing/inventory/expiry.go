package inventory

import (
	"math/bits"
	"slices"

	"github.com/palomar-seats/packlog/reservation"
)

// sweepSharePerHold makes the sweep faster than any sustained rate of holds: a ticket is
// visited once to expire and once to be forgotten.
const sweepSharePerHold = 3

// initialSweepBudgetDivisor keeps the sweep of one prepare near 0.2 ms in the second in which the holds expire.
const initialSweepBudgetDivisor = 4

// listStepsPerSweepUnit charges the sweep for the walks of findRetainingExpiry.
const listStepsPerSweepUnit = 4

// isSweepDue reports whether a ticket may be past its deadline. If not, all counters are exact.
func (m *Machine) isSweepDue() bool { return isAtOrBefore(m.deadlines.getEarliest(), m.now) }

// getDeadline returns the time of the ticket's next transition, or 0 if it has none.
func (m *Machine) getDeadline(t *ticket) uint32 {
	switch t.State {
	case reservation.SeatHeld:
		return t.Expiry
	case reservation.SeatExpired:
		return max(t.getRetentionStart()+uint32(m.limits.ExpiredRetentionSeconds), t.getRetentionEnd())
	default:
		return 0
	}
}

// isWithinRetention reports whether the ticket is held, sold, or expired within the retention time.
func (m *Machine) isWithinRetention(t *ticket) bool {
	return uint64(t.getRetentionStart())+uint64(m.limits.ExpiredRetentionSeconds) > uint64(m.now)
}

// isRemembered reports whether the ticket still belongs to its reservation.
func (m *Machine) isRemembered(t *ticket) bool {
	return m.isWithinRetention(t) || m.findRetainingExpiry(t.Reservation) != 0
}

// retention is a result of findRetainingExpiry.
type retention struct{ reservationIndex, expiry uint32 }

// findRetainingExpiry returns the expiry time of a live hold of the reservation, or 0 if it has none. Such a
// hold retains the reservation's expired tickets, so that the rest of an order never looks like all of it.
// A chain retains them too, because one of its later events may hold a seat.
func (m *Machine) findRetainingExpiry(reservationIndex uint32) uint32 {
	if m.isInAtomicChain() {
		return m.now + 1
	}
	entry := m.reservations.entries.get(reservationIndex)
	if !m.hasRule(ruleRetainedExpiry) || entry.TicketCount == entry.ExpiredCount {
		return 0
	}
	if m.retention.reservationIndex == reservationIndex {
		return m.retention.expiry
	}
	for index := m.getFirstTicket(reservationIndex); index != 0; index = m.getNextTicket(index) {
		if t := m.tickets.get(index); t.State == reservation.SeatHeld && t.Expiry > m.now && !m.isTicketDeleted(t) {
			return t.Expiry
		}
	}
	return 0
}

// computeSweepBudget returns the number of tickets and leaves that the current prepare visits.
//
// All holds of one second expire at once, and their seats are held again at once. A constant budget leaves the time
// for those holds, because its share falls as prepares grow. A budget per new hold would take that time, so it starts
// only when the sweep lags by a second. See journal/5120-mass-expiry.md.
func (m *Machine) computeSweepBudget(newHoldCount int) int {
	if !m.hasRule(ruleGradualSweep) {
		return m.limits.SweepBudget + sweepSharePerHold*newHoldCount
	}
	lagSeconds := int(m.now - min(m.deadlines.getEarliest(), m.now))
	if lagSeconds == 0 {
		return max(m.limits.SweepBudget/initialSweepBudgetDivisor, 1)
	}
	return m.limits.SweepBudget + min(lagSeconds, sweepSharePerHold)*newHoldCount
}

// sweepExpired visits due tickets in index order until its budget is used.
func (m *Machine) sweepExpired() {
	newHoldCount := m.header.get(0).NewHoldCount
	if newHoldCount != 0 {
		m.header.mutate(0).NewHoldCount = 0
	}
	budget := m.computeSweepBudget(int(newHoldCount))
	var cursor sweepCursor
	m.deferIndexing()
	for budget > 0 && m.isSweepDue() {
		leaf := m.deadlines.findDueLeaf(m.now)
		firstIndex := leaf * deadlineFanOut
		m.prefetchSweep(&cursor, leaf)
		var earliest uint32
		initialStepCount := m.work.listStepCount
		for index := firstIndex; index < firstIndex+deadlineFanOut; index++ {
			wasDue := m.expireIfDue(index)
			if wasDue {
				budget--
			}
			m.compactIfAbandoned(index)
			t := m.tickets.get(index)
			if t.State == 0 && t.Expiry != 0 {
				m.tickets.mutate(index).Expiry = 0 // The deadline of leaf is about to change; see ticket.Expiry.
			}
			earliest = getEarlier(earliest, m.getDeadline(t))
		}
		m.deadlines.setLeaf(leaf, earliest)
		budget -= 1 + int(m.work.listStepCount-initialStepCount)/listStepsPerSweepUnit
	}
	m.resumeIndexing()
}

// expireIfDue makes the ticket's due transitions, from held to expired to deleted, and reports
// whether there was one. It changes no result of any event.
func (m *Machine) expireIfDue(index uint32) bool {
	if !isAtOrBefore(m.getDeadline(m.tickets.get(index)), m.now) {
		return false
	}
	if m.hasDeletedShows() && m.isTicketDeleted(m.tickets.get(index)) {
		m.reclaimTicket(index)
		return true
	}
	t := m.tickets.mutate(index)
	var owner ticketOwner
	m.openOwner(&owner, t.Section, t.Reservation)
	if t.State == reservation.SeatHeld {
		m.recordChange(0, index, reservation.SeatExpired)
		m.returnInventory(owner.section, index, t)
		if m.isWithinRetention(t) &&
			(m.hasRule(ruleExpiredRetention) || uint64(owner.header.ExpiredCount) < m.getExpiredTicketLimit()) {
			owner.markExpired(t)
			return true
		}
	}
	if retainingExpiry := m.findRetainingExpiry(t.Reservation); retainingExpiry != 0 {
		owner.markExpired(t)
		t.setRetentionEnd(retainingExpiry)
	} else {
		m.deleteTicket(&owner, index, t)
	}
	return true
}

// getExpiredTicketLimit returns the number of expired holds that do not count as tickets.
func (m *Machine) getExpiredTicketLimit() uint64 {
	limit := uint64(m.limits.MaxExpiredTicketCount)
	if !m.hasRule(ruleExpiredRetention) {
		return limit
	}
	spareCount := m.ceilings[reservation.TableTickets] - uint64(m.limits.MaxTicketCount)
	return max(limit, min(spareCount, maxExpiredTicketCount))
}

// returnSeatIfDue is expireIfDue for an event that needs the seat of another reservation's ticket. The
// ticket of a large reservation stays expired until the sweep decides whether a live hold retains it,
// because that walk for each of 64 seats would dwarf the event.
func (m *Machine) returnSeatIfDue(index uint32) {
	t := m.tickets.get(index)
	isLarge := m.reservations.entries.get(t.Reservation).TicketCount > maxUnmeteredTicketCount
	if !isLarge || !m.hasRule(ruleWorkBudget) {
		m.expireIfDue(index)
	} else if t.State == reservation.SeatHeld && t.Expiry <= m.now {
		var owner ticketOwner
		m.openOwner(&owner, t.Section, t.Reservation)
		m.recordChange(0, index, reservation.SeatExpired)
		m.returnInventory(owner.section, index, m.tickets.mutate(index))
		owner.markExpired(m.tickets.mutate(index))
	}
}

func (owner *ticketOwner) markExpired(t *ticket) {
	if t.State != reservation.SeatExpired {
		t.State = reservation.SeatExpired
		owner.header.ExpiredCount++
		owner.entry.ExpiredCount++
	}
}

// expireSlots expires the holds that free seats still refer to.
func (m *Machine) expireSlots(firstSlot, count uint32) {
	if !m.isSweepDue() {
		return
	}
	m.deferIndexing()
	for _, seatSlot := range m.slots.getRange(firstSlot, count) {
		if seatSlot.Ticket != 0 && seatSlot.Expiry <= m.now {
			m.returnSeatIfDue(seatSlot.Ticket)
		}
	}
	m.resumeIndexing()
}

// expireSearchedSlots is expireSlots for the result of a search. The next searches take the seats that follow, so it
// expires the rest of the group too, and overlaps the cache misses of those tickets. A rollback would undo that work.
func (m *Machine) expireSearchedSlots(firstSlot, count uint32) {
	if !m.isSweepDue() {
		return
	}
	if m.hasRule(ruleGradualSweep) && m.chain == nil {
		if !slices.ContainsFunc(m.slots.getRange(firstSlot, count), func(s slot) bool { return s.Ticket != 0 }) {
			return
		}
		count = roundUp(firstSlot+count, groupSize) - firstSlot
		m.prefetchUnsweptSlots(firstSlot, count)
	}
	m.expireSlots(firstSlot, count)
}

// findRefreshedReservation is findReservation after the due transitions of the reservation's
// tickets, which may delete it.
func (m *Machine) findRefreshedReservation(id *reservation.ID) uint32 {
	if m.hasDeletedShows() {
		m.dropDeletedTickets(id)
	}
	reservationIndex := m.findReservation(id)
	if !m.isSweepDue() && m.reservations.entries.get(reservationIndex).ExpiredCount == 0 {
		return reservationIndex
	}
	// Without the cached result, each due ticket would walk the reservation again.
	m.retention = retention{reservationIndex, m.findRetainingExpiry(reservationIndex)}
	isRetaining := m.retention.expiry != 0
	for index := m.getFirstTicket(reservationIndex); index != 0; {
		t, next := m.tickets.get(index), m.getNextTicket(index)
		if t.State == reservation.SeatExpired && t.getRetentionEnd() > m.now && !isRetaining {
			// The hold that set the retention end of t has been confirmed or released since.
			m.tickets.mutate(index).setRetentionEnd(0)
			m.deadlines.addDeadline(index, m.getDeadline(t))
		}
		m.expireIfDue(index)
		index = next
	}
	m.retention = retention{}
	return m.findReservation(id)
}

// refreshSection makes the section's held count and taken bits exact without visiting a ticket.
// It does work only while the sweep lags, and then at most once per section and second.
func (m *Machine) refreshSection(sectionIndex uint32) {
	s := m.sections.get(sectionIndex)
	if s.RefreshedAt == m.now || !m.isSweepDue() {
		return
	}
	// An empty pool advances RefreshedAt too, or its next refresh would probe each second of the whole lag.
	if s.HeldCount == 0 && (!s.IsPool || !m.hasRule(ruleWorkBudget)) {
		return
	}
	s = m.sections.mutate(sectionIndex)
	if s.IsPool {
		m.refreshPool(sectionIndex, s)
	} else {
		m.refreshSeats(s)
	}
	s.RefreshedAt = m.now
}

func (m *Machine) refreshSeats(s *section) {
	m.work.scanWork += int64(s.Capacity) * workPerScannedSeat
	for seat := uint32(0); seat < s.Capacity; seat += groupSize {
		expiredBits := m.findExpiryBits(s.FirstSlot+seat, s.RefreshedAt, m.now)
		s.HeldCount -= uint32(bits.OnesCount64(expiredBits))
		if expiredBits != 0 && s.HasTakenBits {
			m.slotGroups.mutate((s.FirstSlot + seat) / groupSize).Taken &^= expiredBits
			m.resetSearchHints(s, seat, groupSize)
		}
	}
}

// findExpiryBits returns a bit for each slot of a group whose Expiry is above low and at most high.
func (m *Machine) findExpiryBits(firstSlot, low, high uint32) (expiryBits uint64) {
	for offset, seatSlot := range m.slots.getRange(firstSlot, groupSize) {
		expiryBits |= uint64(toBit(seatSlot.Expiry-low-1 < high-low)) << (offset % groupSize)
	}
	return expiryBits
}

// refreshPool probes one counter for each allocation and each second by which the sweep lags.
func (m *Machine) refreshPool(sectionIndex uint32, s *section) {
	for second := max(s.RefreshedAt+1, m.deadlines.getEarliest()); second <= m.now && s.HeldCount > 0; second++ {
		for allocation := range iterateAllocations(s.AllocationMask | 1) {
			m.work.scanWork += workPerPoolSecond
			if index := m.findPoolExpiry(makeKey(makePoolKey(sectionIndex, allocation), second)); index != 0 {
				ticketCount := m.poolExpiries.entries.get(index).TicketCount
				s.HeldCount -= uint32(ticketCount)
				m.addPoolCounts(sectionIndex, allocation, -int(ticketCount), 0)
				m.poolExpiries.remove(index)
			}
		}
	}
}

func (m *Machine) findPoolExpiry(key uint64) (index uint32) {
	for seed := m.getCurrentSeed(); seed != 0 && index == 0; seed = m.getPreviousSeed(seed) {
		index = m.poolExpiries.findFirst(hashWords(seed, key, 0))
		for index != 0 && m.poolExpiries.entries.get(index).Key != key {
			index = m.poolExpiries.findNext(index)
		}
	}
	return index
}

func (m *Machine) insertPoolExpiry(created poolExpiry) uint32 {
	index, entry := insertSalesEntry(m, &m.poolExpiries, hashWords(m.getCurrentSeed(), created.Key, 0))
	*entry = created
	return index
}

// addPoolTicket counts a pool ticket under its allocation and its expiry, which may be expirySold.
func (m *Machine) addPoolTicket(ticketIndex, expiry uint32) {
	sectionIndex, allocation := m.tickets.get(ticketIndex).Section, m.getTicketClass(ticketIndex).GetAllocationNumber()
	if expiry == expirySold {
		m.addPoolCounts(sectionIndex, allocation, 0, 1)
		return
	}
	m.addPoolCounts(sectionIndex, allocation, 1, 0)
	key := makeKey(makePoolKey(sectionIndex, allocation), expiry)
	index := m.findPoolExpiry(key)
	if index == 0 {
		index = m.insertPoolExpiry(poolExpiry{Key: key})
	}
	m.poolExpiries.entries.mutate(index).TicketCount++
}

// removePoolTicket is the inverse of addPoolTicket.
func (m *Machine) removePoolTicket(ticketIndex, expiry uint32) {
	sectionIndex, allocation := m.tickets.get(ticketIndex).Section, m.getTicketClass(ticketIndex).GetAllocationNumber()
	if expiry == expirySold {
		m.addPoolCounts(sectionIndex, allocation, 0, -1)
		return
	}
	m.addPoolCounts(sectionIndex, allocation, -1, 0)
	index := m.findPoolExpiry(makeKey(makePoolKey(sectionIndex, allocation), expiry))
	entry := m.poolExpiries.entries.mutate(index)
	entry.TicketCount--
	if entry.TicketCount == 0 {
		m.poolExpiries.remove(index)
	}
}
