package inventory

import (
	"math"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/reservation"
)

// Beyond its limit, the table of ended holds has a reserve: for the reservations that it can soon forget, and for the
// actors that have used little of that reserve. See journal/2261-ended-holds-at-their-limit.md.

// The ends of the reserve's parts, in sixteenths of the limit.
const (
	extensionReserveEnd = 17
	datedReserveEnd     = 18
	sharedReserveEnd    = 19
)

// recordUse says up to which number of records an event is admitted.
type recordUse int

const (
	useLimit   recordUse = iota // It starts a hold, or needs none.
	useReserve                  // An extension, of which one hold can have any number.
	useCeiling                  // It ends a hold that the limit has admitted.
)

func (m *Machine) hasRecordRoom(owner *recordOwner, use recordUse) bool {
	partition := m.endedHolds.partitions.get(uint32(owner.partition))
	limit := m.tableLimits[reservation.TableEndedHolds]
	partitionLimit := m.endedHolds.getPartitionLimit()
	if use == useCeiling {
		limit, partitionLimit = getMaxRecordCount(&m.ceilings), math.MaxUint32
	}
	return (m.countRecords() < limit || m.hasReserveRoom(owner, use)) &&
		partition.Counts.RecordCount < partitionLimit && partition.IncompleteUntil <= m.now
}

func (m *Machine) countRecords() uint64 { return uint64(m.endedHolds.header.get(0).Counts.RecordCount) }

func (m *Machine) hasReserveRoom(owner *recordOwner, use recordUse) bool {
	count, limit := m.countRecords(), m.tableLimits[reservation.TableEndedHolds]
	return use == useReserve && count < limit*extensionReserveEnd/16 ||
		owner.hasCurrentDate && count < limit*datedReserveEnd/16 ||
		m.actorIndex != 0 && count+uint64(m.getReserveUse()) < limit*sharedReserveEnd/16
}

func (m *Machine) isReserveInUse() bool { return m.actorHeader.get(0).ReserveEpoch%2 != 0 }

// advanceReserveEpoch runs before the events of each prepare.
func (m *Machine) advanceReserveEpoch() {
	if m.isReserveInUse() != (m.countRecords() >= m.tableLimits[reservation.TableEndedHolds]) {
		m.actorHeader.mutate(0).ReserveEpoch++
	}
}

// getReserveUse returns what the current actor has added since the table reached its limit.
func (m *Machine) getReserveUse() uint32 {
	actor := m.actors.entries.get(m.actorIndex)
	return actor.ReserveUse * toBit(actor.ReserveEpoch == m.actorHeader.get(0).ReserveEpoch)
}

// executeInReserve is Execute that charges the actor for its records, and for its new seats, which may expire.
func (m *Machine) executeInReserve(batch packlog.Batch, results []byte) {
	initialCount := uint32(m.countRecords()) + m.header.get(0).NewHoldCount
	m.Execute(batch.Events, results, batch.IsPrivileged)
	use := m.getReserveUse() + uint32(m.countRecords()) + m.header.get(0).NewHoldCount - initialCount
	actor := m.actors.entries.mutate(m.actorIndex)
	actor.ReserveUse, actor.ReserveEpoch = use, m.actorHeader.get(0).ReserveEpoch
}

// getMaxRecordCount returns the number of records for which Machine.endedHolds reserves address space.
func getMaxRecordCount(ceilings *tableLimits) uint64 {
	return ceilings[reservation.TableEndedHolds] + ceilings[reservation.TableEndedHolds]/4
}

func (m *Machine) checkRecordRoom(owner *recordOwner, use recordUse) reservation.Status {
	if !m.hasRecordRoom(owner, use) {
		return m.rejectAsFull(reservation.TableEndedHolds)
	}
	return reservation.StatusOK
}
