package inventory

import (
	"cmp"
	"math"
	"slices"

	"github.com/palomar-seats/packlog/reservation"
)

// ShowCounts is a copy of the counters of a show. It is compact, because the executing thread makes it.
type ShowCounts struct {
	show            reservation.ShowAvailability // Without sections, and with zero counts.
	allocationNames []reservation.ClassName      // By number.
	sections        []countedSection
	rows            []classRow // Those of each element of sections, in that order.
}

type countedSection struct {
	id, rowCount uint32
	label        reservation.Label
	isPool       bool
}

type classRow struct {
	Class reservation.ClassCode
	reservation.Availability
}

// ReadShowCounts runs between two prepares, like ReadSeatMap. It returns nil if the show does not exist.
func (m *Machine) ReadShowCounts(showID uint32) *ShowCounts {
	showIndex := m.findShow(showID)
	if showIndex == 0 {
		return nil
	}
	owner := m.shows.entries.get(showIndex)
	counts := &ShowCounts{
		show: reservation.ShowAvailability{
			Show: showID, SaleState: reservation.SaleState(owner.SaleState), Allocations: m.readAllocations(showIndex),
		},
		sections: make([]countedSection, 0, owner.SectionCount), rows: make([]classRow, 0, 2*owner.SectionCount),
	}
	for number := range uint32(m.saleSettings.get(showIndex).NameCounts[nameKindAllocation]) + 1 {
		counts.allocationNames = append(counts.allocationNames, m.getAllocationName(showIndex, number))
	}
	for _, name := range m.readPriceLevels(showIndex) {
		counts.show.PriceLevels = append(counts.show.PriceLevels, reservation.PriceLevelCounts{PriceLevel: name})
	}
	for sectionIndex := range m.iterateSections(showIndex) {
		s, firstRow := m.sections.get(sectionIndex), len(counts.rows)
		counts.rows = m.appendClassRows(counts.rows, sectionIndex)
		counts.sections = append(counts.sections, countedSection{
			id: uint32(s.Key), rowCount: uint32(len(counts.rows) - firstRow),
			label: m.labels.entries.get(s.Label).Label, isPool: s.IsPool,
		})
	}
	return counts
}

// readPriceLevels returns the names of the price levels from number 1.
func (m *Machine) readPriceLevels(showIndex uint32) (names []reservation.ClassName) {
	for index := range uint32(m.saleSettings.get(showIndex).NameCounts[nameKindPriceLevel]) {
		names = append(names, m.classNames.entries.get(m.findNameEntry(showIndex, nameKindPriceLevel, index+1)).Name)
	}
	return names
}

// BuildAvailability returns the counts without their position in the log. It is called once, on any goroutine.
func (c *ShowCounts) BuildAvailability() *reservation.ShowAvailability {
	show, rows := &c.show, c.rows
	show.Sections = make([]reservation.SectionCounts, len(c.sections))
	for index, counted := range c.sections {
		section := &show.Sections[index]
		var total reservation.SeatCounts
		for _, row := range rows[:counted.rowCount] {
			if addCounts(&total, row.Availability); row.Class != 0 || counted.rowCount > 1 {
				section.Classes = append(section.Classes, c.addClassRow(row))
			}
		}
		section.SectionID, section.Section, rows = counted.id, counted.label.String(), rows[counted.rowCount:]
		section.Availability = reservation.Availability{
			Capacity: total.Capacity, Free: total.Free, Held: total.Held, Sold: total.Sold, Blocked: total.Blocked,
			IsPool: counted.isPool,
		}
	}
	slices.SortFunc(show.Sections, func(a, b reservation.SectionCounts) int {
		return cmp.Compare(a.SectionID, b.SectionID)
	})
	return show
}

// addClassRow adds row to the sum of its price level, and returns it with names.
func (c *ShowCounts) addClassRow(row classRow) (named reservation.ClassCounts) {
	named.Allocation = c.allocationNames[row.Class.GetAllocationNumber()]
	named.IsAccessible = row.Class&reservation.ClassAccessible != 0
	addCounts(&named.SeatCounts, row.Availability)
	if number := row.Class.GetPriceLevelNumber(); number != 0 {
		level := &c.show.PriceLevels[number-1]
		named.PriceLevel = level.PriceLevel
		addCounts(&level.SeatCounts, row.Availability)
	}
	return named
}

// addCounts saturates, because a show may have several pools of 2^30 tickets.
func addCounts(sum *reservation.SeatCounts, part reservation.Availability) {
	add := func(a, b uint32) uint32 { return a + min(b, math.MaxUint32-a) }
	*sum = reservation.SeatCounts{
		Capacity: add(sum.Capacity, part.Capacity), Free: add(sum.Free, part.Free), Held: add(sum.Held, part.Held),
		Sold: add(sum.Sold, part.Sold), Blocked: add(sum.Blocked, part.Blocked),
	}
}

// GetNextSequence returns the Result.Sequence of the next request.
func (m *Machine) GetNextSequence() uint32 { return uint32(m.header.get(0).EventCount) }
