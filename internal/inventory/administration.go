package inventory

import (
	"cmp"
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
	default:
		return m.configureShow(event)
	}
}

func (m *Machine) createShow(event *reservation.Event) reservation.Status {
	switch {
	case event.Value > reservation.MaxCustomerLimit || event.TimeoutSeconds > reservation.MaxTimeoutSeconds:
		return reservation.StatusInvalidValue
	case m.findShow(event.Show) != 0:
		return reservation.StatusRepeated
	case m.shows.isFull():
		return reservation.StatusStateFull
	}
	_, h := m.shows.insert(m.hashKey(uint64(event.Show)))
	*h = show{
		ID: event.Show, SaleState: uint32(reservation.SaleOpen), CustomerLimit: event.Value,
		HoldLimitSeconds: cmp.Or(event.TimeoutSeconds, reservation.MaxTimeoutSeconds),
	}
	if event.Flags&reservation.FlagPaused != 0 {
		h.SaleState = uint32(reservation.SalePaused)
	}
	return reservation.StatusOK
}

// configureShow sets the sale state, the customer limit or the hold limit.
func (m *Machine) configureShow(event *reservation.Event) reservation.Status {
	index := m.findShow(event.Show)
	if index == 0 {
		return reservation.StatusShowNotFound
	}
	updated := *m.shows.entries.get(index)
	switch event.Operation {
	case reservation.OperationSetSaleState:
		if event.Value < uint32(reservation.SaleOpen) || event.Value > uint32(reservation.SaleClosed) {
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
		if updated.CustomerLimit == 0 && event.Value != 0 && m.hasTickets(&updated) {
			return reservation.StatusShowInUse
		}
		updated.CustomerLimit = event.Value
	}
	if updated == *m.shows.entries.get(index) {
		return reservation.StatusRepeated
	}
	*m.shows.entries.mutate(index) = updated
	return reservation.StatusOK
}

// PauseOpenSales pauses every open sale and returns the sorted show IDs. It is not an event: it is for a
// state that no replica is executing, such as a restored one.
func (m *Machine) PauseOpenSales() (showIDs []uint32) {
	for index := range m.shows.header.get(0).EntryEnd {
		if m.shows.entries.get(index+1).SaleState == uint32(reservation.SaleOpen) {
			m.shows.entries.mutate(index + 1).SaleState = uint32(reservation.SalePaused)
			showIDs = append(showIDs, m.shows.entries.get(index+1).ID)
		}
	}
	m.undo.reset()
	slices.Sort(showIDs)
	return showIDs
}

// hasTickets reports whether the show has a held or sold seat.
func (m *Machine) hasTickets(h *show) bool {
	for _, index := range m.sectionIndexes.getRange(h.FirstSectionIndex, h.SectionIDEnd) {
		m.refreshSection(index)
		if s := m.sections.get(index); s.HeldCount+s.SoldCount != 0 {
			return true
		}
	}
	return false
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
	h, header := m.shows.entries.mutate(created.Show), m.header.mutate(0)
	if int(header.SectionCount) == m.limits.MaxSectionCount || !m.allocateSectionIndexes(h, event.Section+1) ||
		!created.IsPool && !m.allocateSlots(&created, created.Capacity) {
		return reservation.StatusStateFull
	}
	header.SectionCount++
	*m.sections.mutate(header.SectionCount) = created
	*m.sectionIndexes.mutate(h.FirstSectionIndex + event.Section) = header.SectionCount
	h.SectionCount++
	h.SectionIDEnd = max(h.SectionIDEnd, event.Section+1)
	return reservation.StatusOK
}

// allocateSectionIndexes makes room for the section IDs below count in the mutable show h, or
// reports false.
func (m *Machine) allocateSectionIndexes(h *show, count uint32) bool {
	if count <= h.SectionIndexCount {
		return true
	}
	count, first := max(count, 2*h.SectionIndexCount), m.header.get(0).SectionIndexEnd
	if int(first+count) > len(m.sectionIndexes.elements) {
		return false
	}
	m.header.mutate(0).SectionIndexEnd += count
	moveElements(&m.sectionIndexes, first, h.FirstSectionIndex, h.SectionIDEnd)
	h.FirstSectionIndex, h.SectionIndexCount = first, count
	return true
}

// allocateSlots makes room for capacity seats in the mutable section s, or reports false. A section
// that outgrows its slots moves to at least twice as many, so the abandoned slots are bounded.
func (m *Machine) allocateSlots(s *section, capacity uint32) bool {
	if capacity <= s.SlotCount {
		return true
	}
	slotCount := max(roundUp(capacity, groupSize), min(2*s.SlotCount, reservation.MaxSectionCapacity))
	firstSlot := m.header.get(0).SlotEnd
	if int(firstSlot+slotCount) > len(m.slots.elements) {
		return false
	}
	m.header.mutate(0).SlotEnd += slotCount
	m.slots.prefaultAfter(firstSlot+slotCount, false)
	moveElements(&m.slots, firstSlot, s.FirstSlot, s.SlotCount)
	moveElements(&m.slotLabels, firstSlot, s.FirstSlot, s.SlotCount)
	moveElements(&m.slotGroups, firstSlot/groupSize, s.FirstSlot/groupSize, s.SlotCount/groupSize)
	if rowLength := uint32(s.RowLength); rowLength != 0 {
		for seat := roundUp(s.SlotCount, rowLength); seat < slotCount; seat += rowLength {
			m.slotGroups.mutate((firstSlot + seat) / groupSize).GapBefore |= 1 << (seat % groupSize)
		}
	}
	s.FirstSlot, s.SlotCount = firstSlot, slotCount
	return true
}

// moveElements moves count elements to a range of zeros, and leaves zeros behind.
func moveElements[T comparable](t *table[T], to, from, count uint32) {
	var zero T
	for offset, element := range t.getRange(from, count) {
		if element != zero {
			*t.mutate(to + uint32(offset)) = element
			*t.mutate(from + uint32(offset)) = zero
		}
	}
}

func (m *Machine) setCapacity(event *reservation.Event) reservation.Status {
	s, status := m.findSection(event)
	capacity := event.Value
	switch {
	case s == nil:
		return status
	case !isValidCapacity(capacity, s.IsPool):
		return reservation.StatusInvalidValue
	case capacity == s.Capacity:
		return reservation.StatusRepeated
	}
	m.refreshSection(m.lastSection)
	s = m.sections.mutate(m.lastSection)
	switch {
	case capacity < s.HeldCount+s.SoldCount:
		return reservation.StatusCapacityInUse
	case s.IsPool:
	case capacity > s.Capacity:
		if !m.allocateSlots(s, capacity) {
			return reservation.StatusStateFull
		}
	default:
		// Expired holds of removed seats stay in their slots until the sweep visits them.
		for _, seatSlot := range m.slots.getRange(s.FirstSlot+capacity, s.Capacity-capacity) {
			if seatSlot.Ticket != 0 && seatSlot.Expiry > m.now {
				return reservation.StatusCapacityInUse
			}
		}
		m.unblockRange(s, capacity, s.Capacity-capacity)
	}
	s.Capacity = capacity
	m.resetSearchHints(s, 0, s.SlotCount)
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
		if seatSlot.Expiry != expiryBlocked {
			m.setSlot(s, event.Seat+uint32(offset), slot{Expiry: expiryBlocked})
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

func (m *Machine) unblockRange(s *section, firstSeat, count uint32) {
	for offset, seatSlot := range m.slots.getRange(s.FirstSlot+firstSeat, count) {
		if seatSlot.Expiry == expiryBlocked {
			m.setSlot(s, firstSeat+uint32(offset), slot{})
			s.BlockedCount--
		}
	}
}
