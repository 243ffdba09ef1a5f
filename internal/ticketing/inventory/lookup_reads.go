package inventory

import (
	"math/bits"

	"github.com/palomar-seats/packlog/reservation"
)

// ReadLookup answers a lookup of a show, its sections or their seat states between two prepares, like the reads of
// seat_map.go. It finds more labels than the event does; see readLabel.
func (m *Machine) ReadLookup(event *reservation.Event) (result reservation.Result) {
	if m.rulesVersion < getFirstRulesVersion(event.Operation) {
		return reservation.Result{Status: reservation.StatusInvalidOperation}
	}
	status := reservation.StatusInvalidOperation
	switch event.Operation {
	case reservation.OperationLookupShow, reservation.OperationListSections, reservation.OperationLookupSaleSettings,
		reservation.OperationLookupAllocation, reservation.OperationLookupPriceLevel, reservation.OperationScanSeats,
		reservation.OperationScanClasses, reservation.OperationListShows, reservation.OperationLookupSectionRanking:
		status = m.executeLookup(event, &result)
	case reservation.OperationLookupAvailability:
		status = m.readAvailability(event, &result)
	case reservation.OperationResolveSectionLabel, reservation.OperationResolveSeatLabel,
		reservation.OperationLookupSectionLabel, reservation.OperationLookupSeatLabel:
		status = m.readLabel(event, &result)
	default:
	}
	result.Status = status
	return result
}

// readAvailability counts the seats of every class.
func (m *Machine) readAvailability(event *reservation.Event, result *reservation.Result) reservation.Status {
	s, status := m.findSection(event)
	if s == nil {
		return status
	}
	availability, expiredCount := m.countSelectedSeats(s, classFilter{}), m.countUnsweptHolds(m.lastSection, s)
	availability.Free, availability.Held = availability.Free+expiredCount, availability.Held-expiredCount
	*result = availability.EncodeResult()
	return reservation.StatusOK
}

// countUnsweptHolds returns what refreshSection would subtract from s.HeldCount.
func (m *Machine) countUnsweptHolds(sectionIndex uint32, s *section) (count uint32) {
	if s.RefreshedAt == m.now || s.HeldCount == 0 || !m.isSweepDue() {
		return 0
	}
	if !s.IsPool {
		for seat := uint32(0); seat < s.Capacity; seat += groupSize {
			count += uint32(bits.OnesCount64(m.findExpiryBits(s.FirstSlot+seat, s.RefreshedAt, m.now)))
		}
		return count
	}
	for allocation := range iterateAllocations(s.AllocationMask | 1) {
		count += m.countUnsweptTickets(sectionIndex, allocation)
	}
	return count
}

// countUnsweptTickets is countUnsweptHolds for one allocation of a pool.
func (m *Machine) countUnsweptTickets(sectionIndex, allocation uint32) (count uint32) {
	s := m.sections.get(sectionIndex)
	if !m.isSweepDue() {
		return 0
	}
	for second := max(s.RefreshedAt+1, m.deadlines.getEarliest()); second <= m.now && count < s.HeldCount; second++ {
		if index := m.findPoolExpiry(makeKey(makePoolKey(sectionIndex, allocation), second)); index != 0 {
			count += uint32(m.poolExpiries.entries.get(index).TicketCount)
		}
	}
	return count
}
