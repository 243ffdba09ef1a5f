package inventory

import "github.com/palomar-seats/packlog/reservation"

// This file sets and reads the classes of seats.

// classFilter selects the seats whose class has code in the bits of mask. The zero value selects every seat.
type classFilter struct{ code, mask reservation.ClassCode }

func (f classFilter) matches(code reservation.ClassCode) bool { return code&f.mask == f.code }

// findMatches returns a bit for each seat of the group that filter selects.
func (g *classGroup) findMatches(filter classFilter) uint64 {
	var differentBits uint64
	for bitIndex, plane := range &g.Planes {
		differentBits |= (plane ^ -uint64(filter.code>>bitIndex&1)) & -uint64(filter.mask>>bitIndex&1)
	}
	return ^differentBits
}

func (m *Machine) getSeatClass(s *section, seat uint32) (code reservation.ClassCode) {
	if s.IsPool || !s.HasClasses {
		return s.PoolClass
	}
	for bitIndex, plane := range &m.classGroups.get((s.FirstSlot + seat) / groupSize).Planes {
		code |= reservation.ClassCode(plane>>(seat%groupSize)&1) << bitIndex
	}
	return code
}

// assignClass makes filter select the seatBits of the group of seat in section m.lastSection, and reports whether
// that changed one.
func (m *Machine) assignClass(s *section, seat uint32, seatBits uint64, filter classFilter) bool {
	groupIndex := (s.FirstSlot + seat) / groupSize
	if seatBits&^m.classGroups.get(groupIndex).findMatches(filter) == 0 {
		return false
	}
	m.discardIndexedSection(m.lastSection)
	planes := &m.classGroups.mutate(groupIndex).Planes
	for bitIndex := range planes {
		if filter.mask>>bitIndex&1 != 0 {
			planes[bitIndex] = planes[bitIndex]&^seatBits | seatBits&-uint64(filter.code>>bitIndex&1)
		}
	}
	return true
}

// markClassified precedes a change of a class in section m.lastSection.
func (m *Machine) markClassified() {
	if s := m.sections.get(m.lastSection); !s.HasClasses {
		m.sections.mutate(m.lastSection).HasClasses = true
		m.saleSettings.mutate(s.Show).ClassifiedSectionCount++
	}
	m.recordClassifiedSection()
}

// findClassSeats is findSeats, except that it also accepts a pool.
func (m *Machine) findClassSeats(event *reservation.Event) (*section, reservation.Status) {
	s, status := m.findSeats(event, event.Quantity)
	if status == reservation.StatusWrongSectionKind {
		return m.findSection(event)
	}
	return s, status
}

// getAssignedMask returns the parts of a class that OperationSetSeatClass changes.
func getAssignedMask(event *reservation.Event) (mask reservation.ClassCode) {
	class := event.GetClass()
	if !class.Allocation.IsZero() {
		mask |= reservation.ClassAllocationMask
	}
	if !class.PriceLevel.IsZero() {
		mask |= reservation.ClassPriceLevelMask
	}
	if event.Value != 0 {
		mask |= reservation.ClassAccessible
	}
	return mask
}

func (m *Machine) setSeatClass(event *reservation.Event) reservation.Status {
	s, status := m.findClassSeats(event)
	class, mask := event.GetClass(), getAssignedMask(event)
	switch {
	case s == nil:
		return status
	case event.Value > 1 || mask == 0 || !s.IsPool && s.Capacity > reservation.MaxClassifiedCapacity:
		return reservation.StatusInvalidValue
	case s.IsPool && !class.Allocation.IsZero():
		return reservation.StatusWrongSectionKind
	}
	status = m.createClassNames(s.Show, class)
	if status != reservation.StatusOK {
		return status
	}
	m.markClassified()
	code, _ := m.findClassCode(s.Show, class)
	filter := classFilter{code & mask, mask}
	if s.IsPool {
		isChanged := !filter.matches(s.PoolClass)
		m.sections.mutate(m.lastSection).PoolClass = s.PoolClass&^mask | filter.code
		m.discardIndexedShow(s.Show)
		return getChangeStatus(isChanged)
	}
	lowBits, highBits := splitSeatBits(event.Seat, uint32(event.Quantity))
	isLowChanged := m.assignClass(s, event.Seat, lowBits, filter)
	isHighChanged := m.assignClass(s, event.Seat+uint32(event.Quantity)-1, highBits, filter)
	return getChangeStatus(isLowChanged || isHighChanged)
}

// splitSeatBits returns the bits of 1 to 64 seats in the group of firstSeat and in the next one.
func splitSeatBits(firstSeat, count uint32) (lowBits, highBits uint64) {
	seatBits := uint64(1)<<count - 1
	return seatBits << (firstSeat % groupSize), seatBits >> (groupSize - firstSeat%groupSize)
}

func getChangeStatus(isChanged bool) reservation.Status {
	if isChanged {
		return reservation.StatusOK
	}
	return reservation.StatusRepeated
}

// findSelectedSeats returns a bit for each seat that filter selects in the group of seat, which exists.
func (m *Machine) findSelectedSeats(s *section, seat uint32, filter classFilter) uint64 {
	existingBits := uint64(1)<<min(s.Capacity-seat&^(groupSize-1), groupSize) - 1
	return m.classGroups.get((s.FirstSlot+seat)/groupSize).findMatches(filter) & existingBits
}

func (m *Machine) moveAllocation(event *reservation.Event) reservation.Status {
	s, status := m.findSection(event)
	if s == nil {
		return status
	}
	source, hasSource := m.findNameNumber(s.Show, nameKindAllocation, event.GetClass().Allocation)
	target, hasTarget := m.findNameNumber(s.Show, nameKindAllocation, event.GetTargetAllocation())
	switch {
	case !hasSource || !hasTarget:
		return reservation.StatusClassNotFound
	case source == target || source == 0 && !s.IsPool && s.Capacity > reservation.MaxClassifiedCapacity:
		return reservation.StatusInvalidValue
	case source != 0 && !s.HasClasses:
		return reservation.StatusRepeated
	case s.IsPool:
		return m.movePoolTickets(s, source, target)
	}
	isReserved := m.reserveAdministrationWork(int64(s.Capacity) * workPerScannedSeat)
	if !isReserved {
		return reservation.StatusWorkLimitExceeded
	}
	m.markClassified()
	status = reservation.StatusRepeated
	for seat := uint32(0); seat < s.Capacity; seat += groupSize {
		movedBits := m.findSelectedSeats(s, seat, selectAllocation(source))
		for offset, seatSlot := range m.slots.getRange(s.FirstSlot+seat, groupSize) {
			movedBits &^= uint64(toBit(seatSlot.Ticket != 0)&toBit(seatSlot.Expiry > m.now)) << offset
		}
		isChanged := m.assignClass(s, seat, movedBits, selectAllocation(target))
		if isChanged {
			status = reservation.StatusOK
		}
	}
	return status
}

func selectAllocation(allocation uint32) classFilter {
	return classFilter{reservation.ClassCode(allocation), reservation.ClassAllocationMask}
}

func (m *Machine) scanClasses(event *reservation.Event, result *reservation.Result) reservation.Status {
	if int(event.Quantity) > reservation.MaxClassScanQuantity {
		return reservation.StatusInvalidQuantity
	}
	s, status := m.findClassSeats(event)
	if s == nil {
		return status
	}
	for offset := range uint32(event.Quantity) {
		result.SetScannedClass(int(offset), m.getSeatClass(s, event.Seat+offset))
	}
	result.Quantity, result.Seat = event.Quantity, event.Seat
	return reservation.StatusOK
}
