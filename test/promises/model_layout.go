package main

import (
	"slices"

	"github.com/palomar-seats/packlog/reservation"
)

// venueLayout has what administration changes in the venue, by section ID. The zero value is that of createVenue.
type venueLayout struct {
	addedSeatCounts [firstVenueSection + venueSectionCount]uint32
	// blockedBits includes the removed seats, which return with their blocks.
	blockedBits [firstVenueSection + venueSectionCount]uint64
}

func (l *venueLayout) getCapacity(section uint32) uint32 {
	return minVenueCapacity + l.addedSeatCounts[section]
}

func (l *venueLayout) isBlocked(section, seat uint32) bool {
	return l.blockedBits[section]>>seat&1 != 0
}

// changeLayout executes set_capacity, block or unblock, and returns its permitted statuses.
func (m *model) changeLayout(event reservation.Event) []reservation.Status {
	previous, capacity := m.layout, m.layout.getCapacity(event.Section)
	seats := event
	if event.Operation == reservation.OperationSetCapacity {
		seats.Seat, seats.Quantity = event.Value, uint16(capacity-min(event.Value, capacity))
	}
	takenStatuses := slices.DeleteFunc(m.getSeatConflicts(seats), func(status reservation.Status) bool {
		return status == reservation.StatusSeatBlocked
	})
	switch seatBits := (uint64(1)<<event.Quantity - 1) << event.Seat; {
	case event.Operation == reservation.OperationSetCapacity && len(takenStatuses) > 0:
		return []reservation.Status{reservation.StatusCapacityInUse}
	case event.Operation == reservation.OperationSetCapacity:
		m.layout.addedSeatCounts[event.Section] = event.Value - minVenueCapacity
	case event.Seat+uint32(event.Quantity) > capacity:
		return []reservation.Status{reservation.StatusSeatNotFound}
	case event.Operation == reservation.OperationUnblock:
		m.layout.blockedBits[event.Section] &^= seatBits
	case len(takenStatuses) > 0:
		return takenStatuses
	default:
		m.layout.blockedBits[event.Section] |= seatBits
	}
	if m.layout == previous {
		return []reservation.Status{reservation.StatusRepeated}
	}
	return []reservation.Status{reservation.StatusOK}
}
