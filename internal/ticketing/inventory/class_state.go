package inventory

import (
	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/statestore"
)

// This file is the checkpoint format of classes, allocations and limit scopes. The tables are all zero until an
// event of wire.RulesVersion2 sets one. See journal/222-classes-and-allocations.md.

const firstClassArrayID = 225

// saleSettings has the index of its show.
type saleSettings struct {
	LimitGroup             uint32
	ClassifiedSectionCount uint32
	// SaleStateOffsets has the sale state of each allocation, minus reservation.SaleOpen.
	SaleStateOffsets [reservation.MaxAllocationCount]reservation.SaleState
	// NameCounts has the highest number of each kind. Number 0 has no entry in classNames.
	NameCounts      [nameKindCount]uint8
	CountsTransfers bool
	AnonymousPolicy anonymousPolicy
	Padding         [4]byte
}

// nameKind has the values of eventview.MakeNameKey.
type nameKind uint32

const (
	nameKindAllocation nameKind = iota
	nameKindPriceLevel
	nameKindCount
)

type className struct {
	Key  uint64 // See makeNameKey.
	Name reservation.ClassName
}

const classBitCount = 11

// classGroup has the index of its slotGroup. Plane n has bit n of each seat's reservation.ClassCode, so a filter
// tests 64 seats at once.
type classGroup struct {
	Planes [classBitCount]uint64
}

// poolAllocation is a pool's part for an allocation other than the public one.
type poolAllocation struct {
	Key uint32 // See makePoolKey.
	// HeldCount excludes the same holds as section.HeldCount.
	Capacity, HeldCount, SoldCount uint32
}

type classState struct {
	saleSettings    table[saleSettings]
	classNames      hashTable[className]
	classGroups     table[classGroup]
	poolAllocations hashTable[poolAllocation]
	// ticketClasses has the class under which a ticket with originHasClass was held.
	ticketClasses table[reservation.ClassCode]
}

// newClassState creates the tables. Their order determines their array IDs in checkpoints.
func newClassState(store *statestore.Store, undo *undoLog, s *state, ceilings *tableLimits) classState {
	factory := &tableFactory{store: store, undo: undo, lastID: firstClassArrayID - 1}
	return classState{
		saleSettings:    newTable[saleSettings](factory, int(ceilings[reservation.TableShows])+1),
		classNames:      newHashTable[className](factory, int(ceilings[reservation.TableSections])),
		classGroups:     newTable[classGroup](factory, len(s.slotGroups.elements)),
		poolAllocations: newHashTable[poolAllocation](factory, int(ceilings[reservation.TableSections])),
		ticketClasses:   newTable[reservation.ClassCode](factory, len(s.tickets.elements)),
	}
}
