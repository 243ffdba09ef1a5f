package inventory

import (
	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/statestore"
)

// This file is the checkpoint format of the tables that raise limits, reuse space and meter work.
// They are all zero until the first prepare with wire.RulesVersion1.

const firstCapacityArrayID = 130

// capacityHeader holds the scalar state.
type capacityHeader struct {
	RaisedLimits tableLimits // 0 for a limit that was never raised.
	// WorkDebt is the shared scan work that logged time had not yet repaid at WorkDebtTime (work.go).
	WorkDebt, WorkDebtTime int64
	// SeatCount sums showExtension.SeatCount over the shows that are not deleted.
	SeatCount     uint32
	HasSeatCounts uint32 // 1 once countSeats has run.
	// FreeSection is the head of the list of free sections, linked by section.NextFree.
	FreeSection, FreeSectionCount uint32
	RetiredRangeCount             uint32 // The valid elements of retiredRanges.
	ReclamationShare              uint32 // Further steps for the next reclaimDeleted.
	DeletionCount                 uint32 // Shows ever deleted, modulo 2^32.
	Reclamation                   reclamation
}

// reclamation is the progress in freeing the records of deleted shows. Both lists are linked by
// showExtension.NextDeleted.
type reclamation struct {
	// WaitingShow heads the shows that were deleted after the current pass started.
	WaitingShow uint32
	// CurrentShow heads the shows of the current pass, and is 0 between passes.
	CurrentShow uint32
	// Each of these is the highest index of its table that the current pass has not visited.
	LastTicket, LastTombstone uint32
	Padding                   uint32
}

// showExtension has the index of its show.
type showExtension struct {
	SeatCount          uint32 // The capacity of the show's seated sections.
	Incarnation        uint32 // capacityHeader.DeletionCount at the show's creation.
	FirstSparseSection uint32 // An index into sparseSections.
	NextDeleted        uint32
}

// sparseSection locates a section whose ID was too high for its show's range of sectionIndexes.
type sparseSection struct {
	Key     uint64 // The show's index and the section's ID.
	Section uint32
	Next    uint32 // In the list of its show.
}

// groupRange is a range of slot groups.
type groupRange struct{ First, Count uint32 }

type capacityState struct {
	capacity       table[capacityHeader]
	showExtensions table[showExtension]
	sparseSections hashTable[sparseSection]
	// retiredRanges is a stack of the ranges that sections have outgrown and that are not yet cleared.
	retiredRanges    table[groupRange]
	groupAllocator   rangeAllocator // Of slot groups.
	sectionAllocator rangeAllocator // Of sectionIndexes.
}

// newCapacityState creates the tables. Their order determines their array IDs in checkpoints.
func newCapacityState(store *statestore.Store, undo *undoLog, s *state, ceilings *tableLimits) capacityState {
	factory := &tableFactory{store: store, undo: undo, lastID: firstCapacityArrayID - 1}
	groupCount := len(s.slotGroups.elements)
	return capacityState{
		capacity:         newTable[capacityHeader](factory, 1),
		showExtensions:   newTable[showExtension](factory, int(ceilings[reservation.TableShows])+1),
		sparseSections:   newHashTable[sparseSection](factory, int(ceilings[reservation.TableSections])),
		retiredRanges:    newTable[groupRange](factory, groupCount),
		groupAllocator:   newRangeAllocator(factory, groupCount),
		sectionAllocator: newRangeAllocator(factory, len(s.sectionIndexes.elements)/sectionIndexesPerUnit),
	}
}
