package inventory

import (
	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/statestore"
)

// getUsedCount returns what counts against the limit of a table.
func (m *Machine) getUsedCount(table reservation.Table) uint64 {
	switch header := m.header.get(0); table {
	case reservation.TableShows:
		return uint64(m.shows.getEntryCount()) + uint64(m.idHeader.get(0).DeletedNodeCount)
	case reservation.TableSections:
		classEntryCount := m.classNames.getEntryCount() + m.poolAllocations.getEntryCount()
		return uint64(header.SectionCount-m.capacity.get(0).FreeSectionCount) + uint64(classEntryCount)
	case reservation.TableSeats:
		return uint64(m.capacity.get(0).SeatCount)
	case reservation.TableSeatSlots:
		return uint64(header.SlotEnd - m.groupAllocator.getFreeCount()*groupSize)
	case reservation.TableTickets:
		return m.countLimitedTickets()
	case reservation.TableLabels:
		return uint64(m.labels.getEntryCount())
	case reservation.TableEndedHolds:
		return uint64(m.endedHolds.header.get(0).Counts.RecordCount)
	default:
		return uint64(m.tombstones.getEntryCount()) - uint64(m.version1Markers.get(0).Count)
	}
}

// countLimitedTickets includes the expired tickets beyond their own limit, which live holds retain.
func (m *Machine) countLimitedTickets() uint64 {
	header := m.header.get(0)
	return uint64(header.TicketCount) - min(uint64(header.ExpiredCount), m.countUnlimitedExpiredTickets())
}

// countUnlimitedExpiredTickets returns the number of expired tickets that fit beside the limit of the tickets.
func (m *Machine) countUnlimitedExpiredTickets() uint64 {
	// The table has this many elements beyond its current limit.
	spareCount := m.ceilings[reservation.TableTickets] - m.tableLimits[reservation.TableTickets] +
		uint64(m.limits.MaxExpiredTicketCount)
	if m.limits.SeatCountCeiling != 0 && m.hasRule(ruleExactCompaction) {
		spareCount -= min(spareCount, maxExpandedTicketCount)
	}
	return min(m.getExpiredTicketLimit(), spareCount)
}

// hasRoom reports whether the table's limit allows count more entries.
func (m *Machine) hasRoom(table reservation.Table, count uint32) bool {
	return m.getUsedCount(table)+uint64(count) <= m.tableLimits[table]
}

// rejectionReportSeconds is for how long the table usage reports a rejection.
const rejectionReportSeconds = 60

// tableRejection describes the last StatusStateFull of a table. It is not replicated, and no result depends on it.
type tableRejection struct {
	time             uint32
	usedCount, limit uint64
}

func (m *Machine) hasRecentRejection(table reservation.Table) bool {
	rejection := &m.tableRejections[table]
	return rejection.limit == m.tableLimits[table] && m.now-rejection.time < rejectionReportSeconds &&
		m.getUsedCount(table) >= rejection.usedCount
}

// rejectAsFull returns StatusStateFull, and makes the result of the current event name the table.
func (m *Machine) rejectAsFull(table reservation.Table) reservation.Status {
	m.fullTable = table
	m.tableRejections[table] = tableRejection{
		time: m.now, usedCount: m.getUsedCount(table), limit: m.tableLimits[table],
	}
	return reservation.StatusStateFull
}

// describeFullTable completes a result whose status is set.
func (m *Machine) describeFullTable(result *reservation.Result) {
	if result.Status == reservation.StatusStateFull && m.hasRule(ruleTableLimits) {
		result.Quantity = uint16(m.fullTable)
	}
}

// AppendTableUsages appends the use and the limit of each table that can cause StatusStateFull.
func (m *Machine) AppendTableUsages(usages []statestore.TableUsage) []statestore.TableUsage {
	for _, table := range inventoryTables {
		usage := statestore.TableUsage{Name: table.String(), Used: m.getUsedCount(table), Limit: m.tableLimits[table]}
		usage.HasRecentRejection = m.hasRecentRejection(table)
		usages = append(usages, usage)
	}
	return usages
}
