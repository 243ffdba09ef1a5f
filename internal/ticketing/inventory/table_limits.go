package inventory

import "github.com/palomar-seats/packlog/reservation"

const (
	lastTable = reservation.TableTombstones
	// slotsPerSeat allows for a section that has doubled its slots, and for the range that it has left.
	slotsPerSeat = 4
	// maxSlotCount keeps the end of every range of slots below 2^32.
	maxSlotCount = 1<<32 - 2*reservation.MaxSectionCapacity
	// seatsPerSectionAtCeiling derives the ceiling of sections and shows from that of seats.
	seatsPerSectionAtCeiling = 64
)

// tableLimits has one limit for each reservation.Table.
type tableLimits [16]uint64

// deriveLimits returns the limits that follow from the configured ones and the raised ones. A table
// whose default derives from another follows that table when it is raised.
func deriveLimits(configured *Limits, raised *tableLimits) (limits tableLimits) {
	set := func(table reservation.Table, derivedLimit uint64) uint64 {
		limits[table] = max(derivedLimit, raised[table])
		return limits[table]
	}
	raisedSeatCount := raised[reservation.TableSeats]
	sectionCount := uint64(configured.MaxSectionCount)
	if raisedSeatCount != 0 {
		sectionCount = max(sectionCount, uint64(getDefaultSectionCount(int(raisedSeatCount))))
	}
	seatCount := set(reservation.TableSeats, uint64(configured.MaxSeatCount))
	sectionCount = set(reservation.TableSections, sectionCount)
	ticketCount := set(reservation.TableTickets, max(uint64(configured.MaxTicketCount), raisedSeatCount))
	set(reservation.TableShows, sectionCount)
	set(reservation.TableSeatSlots, min(seatCount*slotsPerSeat+sectionCount*groupSize, maxSlotCount))
	set(reservation.TableLabels, seatCount+sectionCount)
	set(reservation.TableTombstones, ticketCount)
	return limits
}

// computeCeilings returns the highest limit of each table, for which its arrays reserve address space.
func computeCeilings(configured *Limits) tableLimits {
	var raised tableLimits
	if configured.SeatCountCeiling > configured.MaxSeatCount {
		raised[reservation.TableSeats] = uint64(configured.SeatCountCeiling)
		raised[reservation.TableSections] = uint64(configured.SeatCountCeiling / seatsPerSectionAtCeiling)
	}
	return deriveLimits(configured, &raised)
}

// loadLimits derives the current limits from the state.
func (m *Machine) loadLimits() {
	m.tableLimits = deriveLimits(&m.limits, &m.capacity.get(0).RaisedLimits)
}

func (m *Machine) raiseLimit(event *reservation.Event) reservation.Status {
	table, limit := event.GetRaisedLimit()
	switch {
	case table == 0:
		return reservation.StatusInvalidValue
	case table > lastTable:
		return raiseStatuses[m.raiseOutcome]
	case limit < m.tableLimits[table] || limit > m.ceilings[table]:
		return reservation.StatusLimitOutOfRange
	case limit == m.tableLimits[table]:
		return reservation.StatusRepeated
	}
	m.capacity.mutate(0).RaisedLimits[table] = limit
	m.loadLimits()
	return reservation.StatusOK
}
