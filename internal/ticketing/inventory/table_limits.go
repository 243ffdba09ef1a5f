package inventory

import (
	"slices"

	"github.com/palomar-seats/packlog/reservation"
)

const (
	// slotsPerSeat allows for a section that has doubled its slots, and for the range that it has left.
	slotsPerSeat = 4
	// maxSlotCount keeps the end of every range of slots below 2^32.
	maxSlotCount = 1<<32 - 2*reservation.MaxSectionCapacity
	// seatsPerSectionAtCeiling derives the ceiling of sections and shows from that of seats.
	seatsPerSectionAtCeiling = 64
)

// inventoryTables are the tables that can cause StatusStateFull. The executor owns the others.
var inventoryTables = []reservation.Table{
	reservation.TableShows, reservation.TableSections, reservation.TableSeats, reservation.TableSeatSlots,
	reservation.TableTickets, reservation.TableLabels, reservation.TableTombstones, reservation.TableEndedHolds,
}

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
	set(reservation.TableEndedHolds, uint64(configured.MaxEndedHoldCount))
	return limits
}

// computeCeilings returns the highest limit of each table, for which its arrays reserve address space.
func computeCeilings(configured *Limits) tableLimits {
	var raised tableLimits
	if configured.SeatCountCeiling > configured.MaxSeatCount {
		raised[reservation.TableSeats] = uint64(configured.SeatCountCeiling)
		raised[reservation.TableSections] = uint64(configured.SeatCountCeiling / seatsPerSectionAtCeiling)
	}
	if configured.SeatCountCeiling != 0 {
		raised[reservation.TableEndedHolds] = endedHoldCountCeiling
	}
	return deriveLimits(configured, &raised)
}

// loadLimits derives the current limits from the state.
func (m *Machine) loadLimits() {
	m.tableLimits = deriveLimits(&m.limits, &m.capacity.get(0).RaisedLimits)
	if m.hasRule(ruleWideUpdateHash) && m.limits.MaxEndedHoldCount == defaultEndedHoldCount {
		limit := &m.tableLimits[reservation.TableEndedHolds]
		*limit = min(max(*limit, wideEndedHoldCount), m.ceilings[reservation.TableEndedHolds])
	}
}

func (m *Machine) raiseLimit(event *reservation.Event) reservation.Status {
	table, limit := event.GetRaisedLimit()
	switch {
	case table == 0, table == reservation.TableEndedHolds && !m.hasRule(ruleEndedHolds):
		return reservation.StatusInvalidValue
	case !slices.Contains(inventoryTables, table):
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
