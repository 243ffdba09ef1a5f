package inventory

import (
	"slices"

	"github.com/palomar-seats/packlog/reservation"
)

// appendClassRows appends a row for each class that has seats in a section, and for each allocation of a pool, in
// ascending order of code. It changes no table.
func (m *Machine) appendClassRows(rows []classRow, sectionIndex uint32) []classRow {
	s := m.sections.get(sectionIndex)
	m.lastSection = sectionIndex
	switch {
	case s.IsPool:
		return m.appendPoolRows(rows, s)
	case s.HasClasses || s.Capacity == 0:
		return m.appendSeatRows(rows)
	}
	counts, expiredCount := m.countSelectedSeats(s, classFilter{}), m.countUnsweptHolds(sectionIndex, s)
	counts.Free, counts.Held = counts.Free+expiredCount, counts.Held-expiredCount
	return append(rows, classRow{Availability: counts})
}

// appendPoolRows reads pool m.lastSection.
func (m *Machine) appendPoolRows(rows []classRow, s *section) []classRow {
	for allocation := range iterateAllocations(s.AllocationMask | 1) {
		counts, expiredCount := m.countPoolAllocation(s, allocation), m.countUnsweptTickets(m.lastSection, allocation)
		counts.Free, counts.Held = counts.Free+expiredCount, counts.Held-expiredCount
		rows = append(rows, classRow{s.PoolClass | reservation.ClassCode(allocation), counts})
	}
	return rows
}

// appendSeatRows reads the seated section m.lastSection. The seats without a price level are what remains of the
// counter of all levels, which precedes the others.
func (m *Machine) appendSeatRows(rows []classRow) []classRow {
	var totalRows [2][reservation.MaxAllocationCount]int
	counters, firstRow := m.getIndexedSection(m.lastSection).getCounters(), len(rows)
	for index := range counters {
		row := classRow{Class: counters[index].code}
		m.addCounts(&row.Availability, &counters[index])
		totalRow := &totalRows[row.Class/reservation.ClassAccessible][row.Class.GetAllocationNumber()]
		if row.Class.GetPriceLevelNumber() == 0 {
			*totalRow = len(rows)
		} else {
			total := &rows[*totalRow]
			total.Capacity -= row.Capacity
			total.Free -= row.Free
			total.Held -= row.Held
			total.Sold -= row.Sold
			total.Blocked -= row.Blocked
		}
		rows = append(rows, row)
	}
	added := slices.DeleteFunc(rows[firstRow:], func(row classRow) bool { return row.Capacity == 0 })
	return rows[:firstRow+len(added)]
}
