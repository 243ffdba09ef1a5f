package inventory

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/palomar-seats/packlog/reservation"
)

// The reads of this file and of reservation_scan.go run between two prepares on one replica, without an
// event. They must not change the state, so they compare expiry times and refresh nothing.

// ReadSeatMap returns the map of a show without its offset. The status is StatusShowNotFound, or
// StatusWorkLimitExceeded above reservation.MaxSeatMapSeatCount.
func (m *Machine) ReadSeatMap(showID uint32) (*reservation.SeatMap, reservation.Status) {
	if m.showExtensions.get(m.findShow(showID)).SeatCount > reservation.MaxSeatMapSeatCount {
		return nil, reservation.StatusWorkLimitExceeded
	}
	return m.readSections(showID, true)
}

// ReadSectionCounts is ReadSeatMap without the states, for a show of any size. A hold counts until the sweep
// has expired it.
func (m *Machine) ReadSectionCounts(showID uint32) (*reservation.SeatMap, reservation.Status) {
	return m.readSections(showID, false)
}

func (m *Machine) readSections(showID uint32, hasStates bool) (*reservation.SeatMap, reservation.Status) {
	showIndex := m.findShow(showID)
	if showIndex == 0 {
		return nil, reservation.StatusShowNotFound
	}
	owner := m.shows.entries.get(showIndex)
	sections := make([]reservation.SectionMap, 0, owner.SectionCount)
	for sectionIndex := range m.iterateSections(showIndex) {
		s := m.sections.get(sectionIndex)
		sections = append(sections, reservation.SectionMap{
			SectionID: uint32(s.Key), Section: m.labels.entries.get(s.Label).Label.String(),
			Availability: m.countSelectedSeats(s, classFilter{}), Allocations: m.readPoolAllocations(sectionIndex),
		})
		if hasStates && !s.IsPool {
			m.readSeatStates(s, &sections[len(sections)-1])
		}
	}
	slices.SortFunc(sections, func(a, b reservation.SectionMap) int { return cmp.Compare(a.SectionID, b.SectionID) })
	return &reservation.SeatMap{
		Show: showID, SaleState: reservation.SaleState(owner.SaleState), Allocations: m.readAllocations(showIndex),
		Sections: sections,
	}, reservation.StatusOK
}

// ReadSectionSeats returns the seats of a seated section, without its label.
func (m *Machine) ReadSectionSeats(showID, sectionID uint32) (*reservation.SectionSeats, reservation.Status) {
	s, status := m.findSection(&reservation.Event{Show: showID, Section: sectionID})
	if s == nil {
		return nil, status
	}
	if s.IsPool {
		return nil, reservation.StatusWrongSectionKind
	}
	seats := &reservation.SectionSeats{
		SectionMap: reservation.SectionMap{SectionID: sectionID, Availability: m.countSelectedSeats(s, classFilter{})},
		HasClasses: m.saleSettings.get(s.Show).ClassifiedSectionCount != 0,
	}
	m.readSeatStates(s, &seats.SectionMap)
	var layout reservation.SectionLayout
	for seat := uint32(0); seat < s.Capacity && s.HasClasses; seat++ {
		m.appendClassRun(&layout, s, seat, 1)
	}
	seats.Classes = layout.Classes
	return seats, reservation.StatusOK
}

// readSeatStates sets the states of a seated section, and corrects its counts for the holds that have expired.
func (m *Machine) readSeatStates(s *section, sectionMap *reservation.SectionMap) {
	const seatsPerWord, lowBits = 32, 0x5555555555555555
	states := make([]byte, 0, roundUp(s.Capacity, seatsPerWord)/4)
	now, heldCount := m.now, uint32(0)
	for slots := range slices.Chunk(m.slots.getRange(s.FirstSlot, s.Capacity), seatsPerWord) {
		var word uint64
		for _, seatSlot := range slices.Backward(slots) {
			// getSlotState without its branches, which a sale makes unpredictable.
			expiry := seatSlot.Expiry
			word = word<<2 | uint64(toBit(expiry > now)+toBit(expiry >= expiryBlocked)+toBit(expiry == expiryBlocked))
		}
		heldCount += uint32(bits.OnesCount64(word &^ (word >> 1) & lowBits))
		states = binary.LittleEndian.AppendUint64(states, word)
	}
	sectionMap.States = states[:roundUp(s.Capacity, 4)/4]
	sectionMap.Free += sectionMap.Held - heldCount
	sectionMap.Held = heldCount
}

// AppendSeatBlocks extends a section's layout by the seats from firstSeat below endSeat.
func (m *Machine) AppendSeatBlocks(
	showID uint32, layout *reservation.SectionLayout, firstSeat, endSeat uint32,
) reservation.Status {
	s, status := m.findSection(&reservation.Event{Show: showID, Section: layout.SectionID})
	if s == nil {
		return status
	}
	if s.IsPool {
		m.appendClassRun(layout, s, firstSeat, endSeat-firstSeat)
	}
	for seat := firstSeat; seat < min(endSeat, s.SlotCount); seat++ {
		m.appendClassRun(layout, s, seat, 1)
		row, name := m.getSeatLabel(s, seat)
		hasGap := m.slotGroups.get((s.FirstSlot+seat)/groupSize).GapBefore>>(seat%groupSize)&1 != 0
		if hasGap || !canExtendLastBlock(layout.Blocks, row, name != "") {
			layout.Blocks = append(layout.Blocks, reservation.SeatBlock{SeatIndex: seat, Row: row})
		}
		block := &layout.Blocks[len(layout.Blocks)-1]
		block.SeatCount++
		if name != "" {
			block.Seats = append(block.Seats, name)
		}
	}
	return reservation.StatusOK
}

func canExtendLastBlock(blocks []reservation.SeatBlock, row string, hasLabel bool) bool {
	last := len(blocks) - 1
	return last >= 0 && blocks[last].Row == row && (blocks[last].Seats != nil) == hasLabel
}

// ReadLabels returns the labels of a seat. Those that do not exist are empty.
func (m *Machine) ReadLabels(showID, sectionID, seat uint32) (sectionName, row, name string) {
	s, _ := m.findSection(&reservation.Event{Show: showID, Section: sectionID})
	if s == nil {
		return "", "", ""
	}
	row, name = m.getSeatLabel(s, seat)
	return m.labels.entries.get(s.Label).Label.String(), row, name
}

// getSeatLabel returns empty names for a seat without a label, and for a ticket of a pool.
func (m *Machine) getSeatLabel(s *section, seat uint32) (row, name string) {
	return m.getEncodedSeatLabel(s, seat).SplitRowAndSeat()
}

func (m *Machine) getEncodedSeatLabel(s *section, seat uint32) reservation.Label {
	if seat >= s.SlotCount {
		return reservation.Label{}
	}
	return m.labels.entries.get(m.getSlotLabel(s.FirstSlot + seat)).Label
}
