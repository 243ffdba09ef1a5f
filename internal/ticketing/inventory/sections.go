package inventory

import "github.com/palomar-seats/packlog/reservation"

func (m *Machine) hashKey(key uint64) uint32 { return hashWords(m.hashSeed, key, 0) }

// findShow returns the index of a show, or 0.
func (m *Machine) findShow(id uint32) uint32 {
	cached, index := m.getLastShow(id), m.probeShow(id)
	if *cached != index {
		if showCount := m.shows.getEntryCount(); len(m.lastShows) < 2*showCount {
			m.lastShows = make([]uint32, 4*showCount+1)
		}
		*m.getLastShow(id) = index
	}
	return index
}

const minLastShowCount = 257

// getLastShow returns the element of m.lastShows for a show ID. The length is odd, so that neither consecutive IDs nor
// multiples of a power of 2 collide.
func (m *Machine) getLastShow(id uint32) *uint32 { return &m.lastShows[id%uint32(len(m.lastShows))] }

// probeShow is findShow without a write.
func (m *Machine) probeShow(id uint32) uint32 {
	cached := *m.getLastShow(id)
	if show := m.shows.entries.get(cached); show.ID == id && show.SaleState != 0 {
		return cached
	}
	index := m.shows.findFirst(m.hashKey(uint64(id)))
	for index != 0 && (m.shows.entries.get(index).ID != id || m.isShowDeleted(index)) {
		index = m.shows.findNext(index)
	}
	return index
}

// findSection returns the event's section, or nil and the reason. It sets m.lastSection to the
// section's index.
func (m *Machine) findSection(event *reservation.Event) (*section, reservation.Status) {
	if s := m.sections.get(m.lastSection); s.Key == makeKey(event.Show, event.Section) && s.Show != 0 {
		return s, reservation.StatusOK
	}
	showIndex := m.findShow(event.Show)
	if showIndex == 0 {
		return nil, reservation.StatusShowNotFound
	}
	sectionIndex := m.findSectionIndex(showIndex, event.Section)
	if sectionIndex == 0 {
		return nil, reservation.StatusSectionNotFound
	}
	m.lastSection = sectionIndex
	return m.sections.get(m.lastSection), reservation.StatusOK
}

// findSeats is findSection for an event that addresses quantity seats of a seated section.
func (m *Machine) findSeats(event *reservation.Event, quantity uint16) (*section, reservation.Status) {
	if !isValidQuantity(quantity) {
		return nil, reservation.StatusInvalidQuantity
	}
	s, status := m.findSection(event)
	switch {
	case s == nil:
		return nil, status
	case s.IsPool:
		return nil, reservation.StatusWrongSectionKind
	case uint64(event.Seat)+uint64(quantity) > uint64(s.Capacity):
		return nil, reservation.StatusSeatNotFound
	}
	return s, status
}

func isValidQuantity(quantity uint16) bool { return quantity-1 < reservation.MaxQuantity }

// getFreeCount is exact after refreshSection.
func (s *section) getFreeCount() uint32 {
	return s.Capacity - s.HeldCount - s.SoldCount - s.BlockedCount
}

func (m *Machine) getSlotState(seatSlot slot) reservation.SeatState {
	switch {
	case seatSlot.Expiry <= m.now:
		return reservation.SeatFree
	case seatSlot.Expiry == expirySold:
		return reservation.SeatSold
	case seatSlot.Expiry == expiryBlocked:
		return reservation.SeatBlocked
	default:
		return reservation.SeatHeld
	}
}

// getTakenStatus returns the rejection for a seat that is not free.
func getTakenStatus(seatSlot slot) reservation.Status {
	switch seatSlot.Expiry {
	case expirySold:
		return reservation.StatusSeatSold
	case expiryBlocked:
		return reservation.StatusSeatBlocked
	default:
		return reservation.StatusSeatHeld
	}
}

func (m *Machine) setSlot(sectionIndex, seat uint32, value slot) {
	s := m.sections.get(sectionIndex)
	*m.slots.mutate(s.FirstSlot + seat) = value
	m.indexSeats(sectionIndex, seat, 1, value.Expiry)
	if s.HasTakenBits {
		m.setTakenBits(s, seat, 1, value.Expiry != 0)
	}
}

// setTakenBits requires s.HasTakenBits.
func (m *Machine) setTakenBits(s *section, firstSeat, count uint32, isTaken bool) {
	for slotIndex := s.FirstSlot + firstSeat; slotIndex < s.FirstSlot+firstSeat+count; slotIndex++ {
		group, shift := m.slotGroups.mutate(slotIndex/groupSize), slotIndex%groupSize
		group.Taken = group.Taken&^(1<<shift) | uint64(toBit(isTaken))<<shift
	}
	m.resetSearchHints(s, firstSeat, count)
}
