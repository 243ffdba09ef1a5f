package inventory

import (
	"math/bits"

	"github.com/palomar-seats/packlog/reservation"
)

func (m *Machine) holdBestAvailable(event *reservation.Event, result *reservation.Result, s *section) reservation.Status {
	h := m.shows.entries.get(s.Show)
	switch {
	case s.IsPool:
		return reservation.StatusWrongSectionKind
	case event.Seat > reservation.MaxLineIndex:
		return reservation.StatusInvalidValue
	case event.TimeoutSeconds > h.HoldLimitSeconds:
		return reservation.StatusInvalidTimeout
	}
	line := uint16(event.Seat + 1)
	if firstTicket, count := m.findOrderLine(&event.ReservationID, line); count == event.Quantity {
		m.describeTicket(result, firstTicket, count)
		return reservation.StatusRepeated
	} else if count != 0 {
		return reservation.StatusReservationConflict
	}
	if status := h.getSaleStatus(); status != reservation.StatusOK {
		return status
	}
	if status := m.checkFreeCount(s, event.Quantity); status != reservation.StatusOK {
		return status
	}
	if s.FailedQuantity != 0 && event.Quantity >= uint16(s.FailedQuantity) {
		return reservation.StatusNoAdjacentSeats
	}
	s = m.sections.mutate(m.lastSection)
	if !s.HasTakenBits {
		m.buildTakenBits(s)
	}
	firstSeat, isFound := m.findAdjacentSeats(s, uint(event.Quantity))
	if !isFound {
		s.FailedQuantity = uint8(event.Quantity)
		return reservation.StatusNoAdjacentSeats
	}
	return m.createHolds(event, result, s, firstSeat, line)
}

func (m *Machine) buildTakenBits(s *section) {
	for slotIndex := s.FirstSlot; slotIndex < s.FirstSlot+s.Capacity; slotIndex += groupSize {
		if takenBits := m.findExpiryBits(slotIndex, m.now, expirySold); takenBits != 0 {
			m.slotGroups.mutate(slotIndex / groupSize).Taken = takenBits
		}
	}
	s.HasTakenBits = true
}

// findOrderLine returns the ticket with the lowest seat, and the number of held or sold tickets,
// that an order line of reservation id has in section m.lastSection. If the seats are not
// consecutive, because some were freed, the number exceeds every valid quantity.
func (m *Machine) findOrderLine(id *reservation.ID, line uint16) (firstTicket uint32, count uint16) {
	var lastSeat uint32
	for index := m.getFirstTicket(m.findReservation(id)); index != 0; index = m.getNextTicket(index) {
		if t := m.tickets.get(index); t.Section == m.lastSection && t.Line == line && t.Expiry > m.now {
			if count == 0 || t.Seat < m.tickets.get(firstTicket).Seat {
				firstTicket = index
			}
			lastSeat = max(lastSeat, t.Seat)
			count++
		}
	}
	if count != 0 && lastSeat-m.tickets.get(firstTicket).Seat >= uint32(count) {
		return 0, reservation.MaxQuantity + 1
	}
	return firstTicket, count
}

// seatBitmap reads the slot groups of one section. A block is a maximal range of adjacent free seats.
type seatBitmap struct {
	groups        []slotGroup
	lastGroupMask uint64 // The seats of the last group that are within the capacity.
}

// readGroup returns the free seats of a group, and those of them that continue a block instead of
// starting one. previousFree is the free seats of the previous group.
func (b seatBitmap) readGroup(group int, previousFree uint64) (free, continuations uint64) {
	if uint(group) >= uint(len(b.groups)) {
		return 0, 0
	}
	if free = ^b.groups[group].Taken; group == len(b.groups)-1 {
		free &= b.lastGroupMask
	}
	return free, free & (free<<1 | previousFree>>63) &^ b.groups[group].GapBefore
}

// findAdjacentSeats returns the start of the first block that quantity seats fill exactly or leave
// at least two seats of, or else of the first block that is one seat longer. It tests the 64 seats
// of a group at once. The section s is mutable and refreshed.
func (m *Machine) findAdjacentSeats(s *section, quantity uint) (firstSeat uint32, isFound bool) {
	bitmap := seatBitmap{
		groups:        m.slotGroups.getRange(s.FirstSlot/groupSize, roundUp(s.Capacity, groupSize)/groupSize),
		lastGroupMask: ^uint64(0) >> (-s.Capacity % groupSize),
	}
	group := int(s.FirstFreeGroup)
	for group < len(bitmap.groups) && bitmap.groups[group].Taken == ^uint64(0) {
		group++
	}
	s.FirstFreeGroup = uint32(group)
	nextFree, nextContinuations := bitmap.readGroup(group, 0)
	for ; group < len(bitmap.groups); group++ {
		starts, low := nextFree&^nextContinuations, nextContinuations
		nextFree, nextContinuations = bitmap.readGroup(group+1, nextFree)
		// After the loop, bit i of low says whether seat i+quantity continues a block.
		high := nextContinuations
		for distance := uint(1); starts != 0; distance++ {
			low, high = low>>1|high<<63, high>>1
			if distance == quantity {
				break
			}
			starts &= low
		}
		if starts == 0 {
			continue
		}
		if quantity == groupSize {
			_, high = bitmap.readGroup(group+2, nextFree)
		}
		leavesSingle := low &^ (low>>1 | high<<63)
		if preferred := starts &^ leavesSingle; preferred != 0 {
			return uint32(group*groupSize + bits.TrailingZeros64(preferred)), true
		}
		if !isFound {
			firstSeat, isFound = uint32(group*groupSize+bits.TrailingZeros64(starts)), true
		}
	}
	return firstSeat, isFound
}
