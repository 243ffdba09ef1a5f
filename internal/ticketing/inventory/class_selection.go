package inventory

import (
	"math/bits"
	"slices"

	"github.com/palomar-seats/packlog/reservation"
)

// This file restricts holds and availability to the class that an event selects.

// workPerFilteredGroup is the scan work of classGroup.findMatches.
const workPerFilteredGroup = 16

func selectsClass(event *reservation.Event) bool {
	return event.Flags&(reservation.FlagClass|reservation.FlagAccessible) != 0
}

// resolveFilter returns the seats of s that an event may take, or false if the show lacks one of its names.
func (m *Machine) resolveFilter(event *reservation.Event, s *section) (filter classFilter, exists bool) {
	if !s.HasClasses && !selectsClass(event) {
		return classFilter{}, true
	}
	m.recordClassifiedSection()
	filter.code, exists = m.findEventClassCode(s.Show, event)
	if !s.HasClasses && filter.code == 0 {
		return classFilter{}, exists
	}
	filter.mask = reservation.ClassAllocationMask | filter.code&reservation.ClassAccessible
	if filter.code.GetPriceLevelNumber() != 0 {
		filter.mask |= reservation.ClassPriceLevelMask
	}
	if event.Operation == reservation.OperationHoldBestAvailable {
		filter.mask |= reservation.ClassAccessible
	}
	return filter, exists
}

// findEventClassCode is findClassCode for the class of a hold in a section, or of a lookup of availability.
func (m *Machine) findEventClassCode(showIndex uint32, event *reservation.Event) (reservation.ClassCode, bool) {
	if event.Flags&reservation.FlagClass != 0 {
		if resolved := m.resolveClass(event); resolved != nil {
			return resolved.getFirstCode(), true
		}
	}
	return m.findClassCode(showIndex, event.GetClass())
}

// areSeatsSelected reports whether filter selects count seats from firstSeat, or the tickets of a pool.
func (m *Machine) areSeatsSelected(s *section, firstSeat, count uint32, filter classFilter) bool {
	switch {
	case s.IsPool:
		return filter.matches(s.PoolClass | filter.code&reservation.ClassAllocationMask)
	case !s.HasClasses:
		return filter.code == 0
	}
	lowBits, highBits := splitSeatBits(firstSeat, count)
	return lowBits&^m.findSelectedSeats(s, firstSeat, filter) == 0 &&
		(highBits == 0 || highBits&^m.findSelectedSeats(s, firstSeat+count-1, filter) == 0)
}

func (m *Machine) getTicketClass(index uint32) reservation.ClassCode {
	if m.tickets.get(index).Origin&originHasClass == 0 {
		return 0
	}
	return *m.ticketClasses.get(index)
}

// recordTicketClasses keeps the classes of new tickets from firstSeat, because those of their seats may change.
func (m *Machine) recordTicketClasses(order *holdOrder, firstSeat uint32, indexes []uint32) {
	for offset, index := range indexes {
		code := order.class
		if code.GetPriceLevelNumber() == 0 {
			code = m.getSeatClass(order.section, firstSeat+uint32(offset)) | reservation.ClassCode(order.allocation)
		}
		*m.ticketClasses.mutate(index) = code
	}
}

// countSelectedSeats returns the availability of what filter selects in the refreshed section m.lastSection.
func (m *Machine) countSelectedSeats(s *section, filter classFilter) reservation.Availability {
	switch {
	case filter.mask == 0:
		return reservation.Availability{
			Capacity: s.Capacity, Free: s.getFreeCount(), Held: s.HeldCount, Sold: s.SoldCount,
			Blocked: s.BlockedCount, IsPool: s.IsPool,
		}
	case !s.HasClasses || s.IsPool && !m.areSeatsSelected(s, 0, 1, filter):
		return reservation.Availability{IsPool: s.IsPool}
	case s.IsPool:
		return m.countPoolAllocation(s, filter.code.GetAllocationNumber())
	}
	var counts [reservation.SeatBlocked + 1]uint32
	var capacity uint32
	for seat := uint32(0); seat < s.Capacity; seat += groupSize {
		slots := m.slots.getRange(s.FirstSlot+seat, groupSize)
		for seatBits := m.findSelectedSeats(s, seat, filter); seatBits != 0; seatBits &= seatBits - 1 {
			counts[m.getSlotState(slots[bits.TrailingZeros64(seatBits)])]++
			capacity++
		}
		m.work.scanWork += workPerFilteredGroup
	}
	m.work.scanWork += 2 * int64(capacity) * workPerScannedSeat
	return reservation.Availability{
		Capacity: capacity, Free: counts[reservation.SeatFree], Held: counts[reservation.SeatHeld],
		Sold: counts[reservation.SeatSold], Blocked: counts[reservation.SeatBlocked],
	}
}

// findSelectedBlock is findAdjacentSeats among the seats that filter selects. A search hint is valid for one
// filter only, so a filtered search has none.
func (m *Machine) findSelectedBlock(s *section, quantity uint, filter classFilter) (firstSeat uint32, isFound bool) {
	if filter.mask == 0 {
		return m.findAdjacentSeats(s, quantity)
	}
	if !s.HasClasses {
		return 0, false
	}
	return m.findBlockAmong(s, quantity, func(groupSeat uint32) uint64 {
		return m.findSelectedSeats(s, groupSeat, filter)
	})
}

// findBlockAmong is findAdjacentSeats, without hints, among the seats that selectSeats returns for the slot group
// that starts at groupSeat.
func (m *Machine) findBlockAmong(
	s *section, quantity uint, selectSeats func(groupSeat uint32) uint64,
) (firstSeat uint32, isFound bool) {
	bitmap := m.getSeatBitmap(s)
	groups := bitmap.groups
	m.filteredGroups = slices.Grow(m.filteredGroups, len(groups))
	bitmap.groups = m.filteredGroups[:len(groups)]
	filteredCount := 0
	for fit := range blockFitCount {
		for span := range m.getSearchHints(s) {
			// A block that starts in the span depends on the two groups after it.
			for ; filteredCount < min((span+1)*spanGroupCount+2, len(groups)); filteredCount++ {
				bitmap.groups[filteredCount] = groups[filteredCount]
				bitmap.groups[filteredCount].Taken |= ^selectSeats(uint32(filteredCount) * groupSize)
				m.work.scanWork += workPerFilteredGroup
			}
			m.work.scanWork += getSpanSearchWork(quantity)
			firstSeat, isFound = bitmap.findBlock(span, quantity, fit)
			if isFound {
				return firstSeat, true
			}
		}
	}
	return 0, false
}
