package inventory

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/palomar-seats/packlog/reservation"
)

func (m *Machine) executeAdministration(event *reservation.Event) reservation.Status {
	switch event.Operation {
	case reservation.OperationCreateShow:
		return m.createShow(event)
	case reservation.OperationCreateSection, reservation.OperationCreatePool:
		return m.createSection(event)
	case reservation.OperationSetCapacity:
		return m.setCapacity(event)
	case reservation.OperationBlock:
		return m.blockSeats(event)
	case reservation.OperationUnblock:
		return m.unblockSeats(event)
	case reservation.OperationSetSectionLabel:
		return m.setSectionLabel(event)
	case reservation.OperationSetSeatLabel:
		return m.setSeatLabel(event)
	case reservation.OperationDeleteShow:
		return m.deleteShow(event)
	case reservation.OperationRaiseLimit:
		return m.raiseLimit(event)
	case reservation.OperationSetSeatClass:
		return m.setSeatClass(event)
	case reservation.OperationSetAllocationState:
		return m.setAllocationState(event)
	case reservation.OperationSetAllocationCapacity:
		return m.setAllocationCapacity(event)
	case reservation.OperationMoveAllocation:
		return m.moveAllocation(event)
	case reservation.OperationSetLimitScope:
		return m.setLimitScope(event)
	case reservation.OperationSetSectionRanking:
		return m.setSectionRanking(event)
	default:
		return m.configureShow(event)
	}
}

func (m *Machine) createShow(event *reservation.Event) reservation.Status {
	if event.Value > reservation.MaxCustomerLimit || event.TimeoutSeconds > reservation.MaxTimeoutSeconds {
		return reservation.StatusInvalidValue
	}
	created := show{
		ID: event.Show, SaleState: uint32(reservation.SaleOpen), CustomerLimit: event.Value,
		HoldLimitSeconds: cmp.Or(event.TimeoutSeconds, reservation.MaxTimeoutSeconds),
	}
	if event.Flags&reservation.FlagPaused != 0 {
		created.SaleState = uint32(reservation.SalePaused)
	}
	if index := m.findShow(event.Show); index != 0 {
		if m.shows.entries.get(index).hasSettingsOf(&created) && m.hasInitialPolicy(index, event) ||
			!m.hasRule(ruleExactRetries) {
			return reservation.StatusRepeated
		}
		return reservation.StatusShowConflict
	}
	if m.containsID(deletedShowIDs, event.Show) {
		return reservation.StatusShowDeleted
	}
	if !m.hasRoom(reservation.TableShows, 1) {
		return m.rejectAsFull(reservation.TableShows)
	}
	index, entry := m.shows.insert(m.hashKey(uint64(event.Show)))
	*entry = created
	if policy := m.getInitialPolicy(event); policy != anonymousUnset {
		m.saleSettings.mutate(index).AnonymousPolicy = policy
	}
	m.indexNewID(showIDs, event.Show)
	m.addReclamationShare(stepsPerNewSection)
	if deletionCount := m.capacity.get(0).DeletionCount; deletionCount != 0 {
		m.showExtensions.mutate(index).Incarnation = deletionCount
	}
	return reservation.StatusOK
}

func (s *show) hasSettingsOf(other *show) bool {
	return s.SaleState == other.SaleState && s.CustomerLimit == other.CustomerLimit &&
		s.HoldLimitSeconds == other.HoldLimitSeconds
}

// configureShow sets the sale state, the customer limit or the hold limit.
func (m *Machine) configureShow(event *reservation.Event) reservation.Status {
	index := m.findShow(event.Show)
	if index == 0 {
		return reservation.StatusShowNotFound
	}
	updated, isPolicyChanged := *m.shows.entries.get(index), false
	switch event.Operation {
	case reservation.OperationSetSaleState:
		if event.Value < uint32(reservation.SaleOpen) || event.Value > uint32(reservation.SaleCancelled) ||
			event.Value == uint32(reservation.SaleCancelled) && !m.hasRule(ruleCancellation) {
			return reservation.StatusInvalidValue
		}
		updated.SaleState = event.Value
	case reservation.OperationSetHoldLimit:
		if event.TimeoutSeconds > reservation.MaxTimeoutSeconds {
			return reservation.StatusInvalidValue
		}
		updated.HoldLimitSeconds = cmp.Or(event.TimeoutSeconds, reservation.MaxTimeoutSeconds)
	default:
		if event.Value > reservation.MaxCustomerLimit {
			return reservation.StatusInvalidValue
		}
		if updated.CustomerLimit == 0 && event.Value != 0 {
			if status := m.checkShowUnused(index); status != reservation.StatusOK {
				return status
			}
		}
		updated.CustomerLimit, isPolicyChanged = event.Value, m.updateAnonymousPolicy(index, event)
	}
	if updated == *m.shows.entries.get(index) {
		return getChangeStatus(isPolicyChanged)
	}
	*m.shows.entries.mutate(index) = updated
	return reservation.StatusOK
}

// PauseOpenSales pauses every open sale and returns the sorted show IDs. It is not an event: it is for a
// state that no replica is executing, such as a restored one.
func (m *Machine) PauseOpenSales() (pausedIDs []uint32) {
	for index := range m.shows.header.get(0).EntryEnd {
		if m.shows.entries.get(index+1).SaleState == uint32(reservation.SaleOpen) {
			m.shows.entries.mutate(index + 1).SaleState = uint32(reservation.SalePaused)
			pausedIDs = append(pausedIDs, m.shows.entries.get(index+1).ID)
		}
	}
	m.undo.reset()
	slices.Sort(pausedIDs)
	return pausedIDs
}

// checkShowUnused returns StatusOK if the show has no held or sold seat.
func (m *Machine) checkShowUnused(showIndex uint32) reservation.Status {
	isReserved := m.reserveAdministrationWork(int64(m.shows.entries.get(showIndex).SectionIndexCount))
	if !isReserved {
		return reservation.StatusWorkLimitExceeded
	}
	for index := range m.iterateSections(showIndex) {
		s := m.sections.get(index)
		isReserved = m.reserveAdministrationWork(workPerSection + m.estimateRefreshWork(s))
		if !isReserved {
			return reservation.StatusWorkLimitExceeded
		}
		m.refreshSection(index)
		if s.HeldCount+s.SoldCount != 0 {
			return reservation.StatusShowInUse
		}
	}
	return reservation.StatusOK
}

func isValidCapacity(capacity uint32, isPool bool) bool {
	return capacity <= reservation.MaxSectionCapacity || isPool && capacity <= reservation.MaxPoolCapacity
}

func (m *Machine) createSection(event *reservation.Event) reservation.Status {
	created := section{
		Key: makeKey(event.Show, event.Section), Show: m.findShow(event.Show), Capacity: event.Value,
		IsPool: event.Operation == reservation.OperationCreatePool,
	}
	if !created.IsPool {
		created.RowLength = event.Quantity
	}
	if event.Section > reservation.MaxSectionID || !isValidCapacity(created.Capacity, created.IsPool) {
		return reservation.StatusInvalidValue
	}
	if created.Show == 0 {
		return reservation.StatusShowNotFound
	}
	if s, _ := m.findSection(event); s != nil {
		if s.IsPool == created.IsPool && s.Capacity == created.Capacity && s.RowLength == created.RowLength {
			return reservation.StatusRepeated
		}
		return reservation.StatusSectionConflict
	}
	if !m.hasRule(ruleTableLimits) {
		return m.insertSectionVersion0(created)
	}
	return m.insertSection(created)
}

func (m *Machine) setCapacity(event *reservation.Event) reservation.Status {
	s, status := m.findSection(event)
	capacity := event.Value
	switch {
	case s == nil:
		return status
	case !isValidCapacity(capacity, s.IsPool),
		s.HasClasses && !s.IsPool && capacity > reservation.MaxClassifiedCapacity:
		return reservation.StatusInvalidValue
	case capacity == s.Capacity:
		return reservation.StatusRepeated
	}
	isReserved := m.reserveAdministrationWork(m.estimateRefreshWork(s) + m.estimateResizeWork(s, capacity))
	if !isReserved {
		return reservation.StatusWorkLimitExceeded
	}
	m.refreshSection(m.lastSection)
	s = m.sections.mutate(m.lastSection)
	switch {
	case capacity < s.HeldCount+s.SoldCount, s.IsPool && capacity < s.Capacity-m.countPoolAllocation(s, 0).Free:
		status = reservation.StatusCapacityInUse
	case s.IsPool:
	case capacity < s.Capacity:
		status = m.shrinkSection(s, capacity)
	case !m.hasRule(ruleTableLimits):
		status = m.allocateSlotsVersion0(s, capacity)
	default:
		status = m.growSection(s, capacity)
	}
	if status == reservation.StatusOK {
		s.Capacity = capacity
		m.discardIndexedSection(m.lastSection)
		m.resetSearchHints(s, 0, s.SlotCount)
	}
	return status
}

// shrinkSection removes the seats from capacity onwards from the mutable seated section s. Expired holds
// of those seats stay in their slots until the sweep visits them, and their labels and blocks stay too.
func (m *Machine) shrinkSection(s *section, capacity uint32) reservation.Status {
	for _, seatSlot := range m.slots.getRange(s.FirstSlot+capacity, s.Capacity-capacity) {
		if seatSlot.Ticket != 0 && seatSlot.Expiry > m.now {
			return reservation.StatusCapacityInUse
		}
	}
	if m.hasRule(ruleRemovedBlocks) {
		s.BlockedCount -= m.countBlockedSlots(s, capacity, s.Capacity)
	} else {
		m.unblockRange(s, capacity, s.Capacity-capacity)
	}
	if m.hasRule(ruleTableLimits) {
		m.changeSeatCount(s.Show, s.Capacity, capacity)
	}
	return reservation.StatusOK
}

func (m *Machine) blockSeats(event *reservation.Event) reservation.Status {
	s, status := m.findSeats(event, event.Quantity)
	if s == nil {
		return status
	}
	firstSlot := s.FirstSlot + event.Seat
	seatSlots := m.slots.getRange(firstSlot, uint32(event.Quantity))
	for _, seatSlot := range seatSlots {
		if seatSlot.Ticket != 0 && seatSlot.Expiry > m.now {
			return getTakenStatus(seatSlot)
		}
	}
	m.expireSlots(firstSlot, uint32(event.Quantity))
	status = reservation.StatusRepeated
	for offset, seatSlot := range seatSlots {
		m.recordBlockOrigin(event, firstSlot+uint32(offset))
		if seatSlot.Expiry != expiryBlocked {
			m.setSlot(m.lastSection, event.Seat+uint32(offset), slot{Expiry: expiryBlocked})
			m.sections.mutate(m.lastSection).BlockedCount++
			status = reservation.StatusOK
		}
	}
	return status
}

func (m *Machine) unblockSeats(event *reservation.Event) reservation.Status {
	s, status := m.findSeats(event, event.Quantity)
	if s == nil {
		return status
	}
	blockedCount := s.BlockedCount
	m.unblockRange(m.sections.mutate(m.lastSection), event.Seat, uint32(event.Quantity))
	if s.BlockedCount == blockedCount {
		return reservation.StatusRepeated
	}
	return reservation.StatusOK
}

// unblockRange frees the blocked ones among count seats of the mutable section s, one group at a time.
func (m *Machine) unblockRange(s *section, firstSeat, count uint32) {
	for seat, end := firstSeat, firstSeat+count; seat < end && s.BlockedCount != 0; {
		groupSeat, groupEnd := seat&^(groupSize-1), min(end, seat|(groupSize-1)+1)
		rangeBits := ^uint64(0) >> (groupSize - (groupEnd - seat)) << (seat - groupSeat)
		m.unblockInGroup(s, groupSeat,
			rangeBits&m.findExpiryBits(s.FirstSlot+groupSeat, expiryBlocked-1, expiryBlocked))
		seat = groupEnd
	}
}

// unblockInGroup frees the seats of blockedBits in the group of section m.lastSection that starts at groupSeat.
func (m *Machine) unblockInGroup(s *section, groupSeat uint32, blockedBits uint64) {
	if blockedBits == 0 {
		return
	}
	slots := m.slots.mutateRange(s.FirstSlot+groupSeat, groupSize)
	for remaining := blockedBits; remaining != 0; remaining &= remaining - 1 {
		slots[bits.TrailingZeros64(remaining)] = slot{}
	}
	s.BlockedCount -= uint32(bits.OnesCount64(blockedBits))
	m.indexGroup(sectionGroup{m.lastSection, groupSeat / groupSize}, blockedBits, 0)
	if s.HasTakenBits {
		m.slotGroups.mutate((s.FirstSlot + groupSeat) / groupSize).Taken &^= blockedBits
		first, end := uint32(bits.TrailingZeros64(blockedBits)), uint32(bits.Len64(blockedBits))
		m.resetSearchHints(s, groupSeat+first, end-first)
	}
}
