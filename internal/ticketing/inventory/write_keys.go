package inventory

import (
	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/platform/prefetch"
	"github.com/palomar-seats/packlog/reservation"
)

// This file has the keys of packlog.BatchEvaluator. No rule reports a write itself. The places that all rules write
// through do, for each thing that the evaluator reads:
//
//	A slot or its ticket                        slotTable, ticketTable
//	The counters of a section                   updateIndexedGroup
//	The summary of a class                      classCounter.updateTrees
//	The absence of a reservation and its past   insertReservation, insertTombstone, endedHoldTable.insertRecord
//	Shows, sections, classes and settings       executeEvent, for every privileged operation
//	The conditions of allowsEvaluation          ApplyBatch

// The low bits of a key are its kind.
const (
	keyOfSlots = iota
	keyOfSection
	keyOfClass
	keyOfReservation
	keyKindCount

	slotsPerKey = 8
)

func getSlotKey(slotIndex uint32) uint64 {
	return uint64(slotIndex/slotsPerKey)*keyKindCount + keyOfSlots
}

func getCountersKey(sectionIndex uint32) uint64 {
	return uint64(sectionIndex)*keyKindCount + keyOfSection
}

func (class *indexedClass) getKey() uint64 { return uint64(prefetch.GetAddress(class)) + keyOfClass }

// getReservationKey takes a result of hashReservation.
func getReservationKey(hash uint32) uint64 { return uint64(hash)*keyKindCount + keyOfReservation }

// slotTable is a table that reports its writes.
type slotTable struct {
	table[slot]
	writes *packlog.WriteSet
}

func (t *slotTable) mutate(index uint32) *slot { return &t.mutateRange(index, 1)[0] }

func (t *slotTable) mutateRange(firstIndex, count uint32) []slot {
	if t.writes.IsActive() {
		for index := firstIndex &^ (slotsPerKey - 1); index < firstIndex+count; index += slotsPerKey {
			t.writes.AddKey(getSlotKey(index))
		}
	}
	return t.table.mutateRange(firstIndex, count)
}

func (t *slotTable) mutateZeroRange(firstIndex, count uint32) []slot {
	t.writes.AddAllKeys()
	return t.table.mutateZeroRange(firstIndex, count)
}

// ticketTable is a table that reports a write as one of the slot through which a lookup reaches the ticket.
type ticketTable struct {
	table[ticket]
	sections []section
	writes   *packlog.WriteSet
}

func (t *ticketTable) mutate(index uint32) *ticket {
	if t.writes.IsActive() {
		if old := t.get(index); old.State != 0 {
			t.writes.AddKey(getSlotKey(t.sections[old.Section].FirstSlot + old.Seat))
		}
	}
	return t.table.mutate(index)
}

func (m *Machine) reportReservation(id *reservation.ID) {
	if m.writes.IsActive() {
		m.writes.AddKey(getReservationKey(m.hashReservation(id)))
	}
}

// reportRecord precedes the insertion of a record, which may take the last room of its partition.
func (t *endedHoldTable) reportRecord(partition uint16, reservationHash uint32) {
	if !t.writes.IsActive() {
		return
	}
	t.writes.AddKey(getReservationKey(reservationHash))
	if t.partitions.get(uint32(partition)).Counts.RecordCount+1 >= t.getPartitionLimit() {
		t.writes.AddAllKeys()
	}
}

// setWriteSet gives writes to each part that reports.
func (m *Machine) setWriteSet(writes *packlog.WriteSet) {
	if m.writes == writes {
		return
	}
	m.writes, m.slots.writes, m.endedHolds.writes = writes, writes, writes
	m.tickets.writes, m.tickets.sections = writes, m.sections.elements
	for _, show := range m.seatIndex.shows {
		show.setWriteSet(writes)
	}
}

// setWriteSet accepts a nil show.
func (indexed *indexedShow) setWriteSet(writes *packlog.WriteSet) {
	for index := 0; indexed != nil && index < len(indexed.classes); index++ {
		indexed.classes[index].writes = writes
	}
}
