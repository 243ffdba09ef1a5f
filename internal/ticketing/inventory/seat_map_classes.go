package inventory

import "github.com/palomar-seats/packlog/reservation"

func (m *Machine) getAllocationName(showIndex, number uint32) reservation.ClassName {
	if number == 0 {
		return reservation.PublicAllocation
	}
	return m.classNames.entries.get(m.findNameEntry(showIndex, nameKindAllocation, number)).Name
}

// readAllocations returns nil for a show that has only an open public allocation.
func (m *Machine) readAllocations(showIndex uint32) (allocations []reservation.Allocation) {
	lastNumber := uint32(m.saleSettings.get(showIndex).NameCounts[nameKindAllocation])
	if lastNumber == 0 && m.getAllocationState(showIndex, 0) == reservation.SaleOpen {
		return nil
	}
	for number := range lastNumber + 1 {
		allocations = append(allocations, reservation.Allocation{
			Name: m.getAllocationName(showIndex, number), SaleState: m.getAllocationState(showIndex, number),
		})
	}
	return allocations
}

// readPoolAllocations returns nil unless the section is a pool with several allocations.
func (m *Machine) readPoolAllocations(sectionIndex uint32) (counts []reservation.PoolAllocation) {
	s := m.sections.get(sectionIndex)
	if !s.IsPool || s.AllocationMask == 0 {
		return nil
	}
	m.lastSection = sectionIndex
	for number := range iterateAllocations(s.AllocationMask | 1) {
		counts = append(counts, reservation.PoolAllocation{
			Name: m.getAllocationName(s.Show, number), Availability: m.countPoolAllocation(s, number),
		})
	}
	return counts
}

// appendClassRun extends the classes of a layout by seatCount seats with the class of seat.
func (m *Machine) appendClassRun(layout *reservation.SectionLayout, s *section, seat, seatCount uint32) {
	code := m.getSeatClass(s, seat)
	if code == 0 {
		return
	}
	priceLevelIndex := m.findNameEntry(s.Show, nameKindPriceLevel, code.GetPriceLevelNumber())
	class := reservation.Class{
		PriceLevel:   m.classNames.entries.get(priceLevelIndex).Name,
		IsAccessible: code&reservation.ClassAccessible != 0,
	}
	if !s.IsPool {
		class.Allocation = m.getAllocationName(s.Show, code.GetAllocationNumber())
	}
	runs, last := layout.Classes, len(layout.Classes)-1
	if last >= 0 && runs[last].Class == class && runs[last].SeatIndex+runs[last].SeatCount == seat {
		runs[last].SeatCount += seatCount
		return
	}
	layout.Classes = append(runs, reservation.ClassRun{SeatIndex: seat, SeatCount: seatCount, Class: class})
}
