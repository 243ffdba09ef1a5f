package inventory

import (
	"math"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/statestore"
)

// This file is the checkpoint format of the inventory. In every table that is referred to by
// index, index 0 is unused and means "none".

// header holds the scalar state.
type header struct {
	HashSeed        uint64
	EventCount      uint64
	SlotEnd         uint32 // The number of allocated slots.
	TicketEnd       uint32 // The highest ticket index ever allocated.
	TicketCount     uint32 // Allocated tickets, including remembered expired ones.
	ExpiredCount    uint32 // Tickets in the state SeatExpired.
	NewHoldCount    uint32 // Tickets allocated since the last sweep.
	SectionCount    uint32 // The highest section index ever allocated.
	SectionIndexEnd uint32 // The number of allocated elements of sectionIndexes.
	HasChannels     uint32 // 1 once an element of reservationChannels is set.
}

// getFreeTicketCount returns the number of valid elements of freeTickets.
func (h *header) getFreeTicketCount() uint32 { return h.TicketEnd - h.TicketCount }

type show struct {
	ID               uint32
	SaleState        uint32 // 0 in a deleted show.
	CustomerLimit    uint32
	HoldLimitSeconds uint32
	SectionCount     uint32
	SectionIDEnd     uint32
	// The show's range of sectionIndexes, which is indexed by section ID.
	FirstSectionIndex uint32
	SectionIndexCount uint32
}

type section struct {
	Key      uint64 // See makeKey.
	Show     uint32 // Index into shows.
	Capacity uint32
	// HeldCount and the taken bits exclude the holds that expire at or before RefreshedAt,
	// whether or not the sweep has visited their tickets.
	HeldCount    uint32
	RefreshedAt  uint32
	SoldCount    uint32
	BlockedCount uint32
	FirstSlot    uint32 // A multiple of groupSize.
	SlotCount    uint32 // A multiple of groupSize.
	Label        uint32
	RowLength    uint16
	IsPool       bool
	// HasTakenBits is set by the section's first search for adjacent seats. Until then no
	// operation spends a cache miss on slotGroup.Taken.
	HasTakenBits   bool
	NextFree       uint32                // Only in a free entry.
	PoolClass      reservation.ClassCode // Without an allocation.
	AllocationMask uint16                // The allocations that have a poolAllocation.
	HasClasses     bool                  // Until it is set, every seat has class 0 and no operation reads classState.
	Padding        [7]byte
}

// makeKey combines a show ID and a section ID, or a section index and a time.
func makeKey(high, low uint32) uint64 { return uint64(high)<<32 | uint64(low) }

// slot is one seat of a seated section. The seat is free if Expiry is not in the future; Ticket
// may then still refer to an expired hold that the sweep has not visited.
type slot struct {
	Ticket uint32
	Expiry uint32 // Unix seconds, or one of the constants below.
}

const (
	expiryBlocked = math.MaxUint32 - 1
	expirySold    = math.MaxUint32
)

const groupSize = 64

// slotGroup has one bit of each kind for groupSize consecutive slots.
type slotGroup struct {
	Taken     uint64
	GapBefore uint64
}

// searchHint belongs to one span of a section. That of span n has the index of the section's group n.
type searchHint struct {
	// FailedQuantities has bit q-1 set only if no block that starts in the span fits q seats.
	FailedQuantities [blockFitCount]uint64
}

// ticket is one held, sold or expired seat of a reservation. It fills one cache line.
type ticket struct {
	Section     uint32
	Seat        uint32
	Reservation uint32
	Links       listLinks // The reservation's tickets, newest first.
	// Expiry is in Unix seconds, or expirySold. In a free ticket it is 0, or a time at which the
	// ticket's leaf of the deadline tree is due, which saves the next hold a cache miss.
	Expiry     uint32
	TimeOrHash uint32                // One of four values, by State and Origin. Each has accessors below.
	State      reservation.SeatState // 0 in a free ticket.
	Flags      ticketFlags
	Origin     uint16 // How the reservation got the ticket.
	UserData   [32]byte
}

type ticketFlags uint8

const (
	ticketIsCounted      ticketFlags = 1 << iota // The ticket has a customerLink.
	ticketHasOperationID                         // See second_payments.go.
)

func (t *ticket) isCounted() bool { return t.Flags&ticketIsCounted != 0 }

// The parts of ticket.Origin. RulesVersion0 sets only the line.
const (
	originLineMask        = 1<<9 - 1 // 1 + the order line index of a best available hold, or 0.
	originJoinsPrevious   = 1 << 9   // The same event held the previous seat.
	originJoinsNext       = 1 << 10  // The same event held the next seat.
	originTransfer        = 1 << 11  // A transfer, not a hold.
	originHasUserDataHash = 1 << 12  // The confirmation replaced the user data of the hold.
	originHasJoins        = 1 << 13  // Held under RulesVersion2 or later, so the absence of a join is exact.
	originHasClass        = 1 << 14  // See classState.ticketClasses.
	// From RulesVersion3, the last bit has one meaning in a held ticket and another in a sold one.
	originHasDefaultTimeout = 1 << 15 // The hold had TimeoutSeconds 0.
	originHasExactUserData  = 1 << 15 // See saveHoldUserData.
)

// A held ticket has the start of its hold, in Unix seconds.
func (t *ticket) getHoldStart() uint32       { return t.TimeOrHash }
func (t *ticket) setHoldStart(second uint32) { t.TimeOrHash = second }

// An expired ticket has the Unix second before which it is not deleted. See findRetainingExpiry.
func (t *ticket) getRetentionEnd() uint32       { return t.TimeOrHash }
func (t *ticket) setRetentionEnd(second uint32) { t.TimeOrHash = second }

// A sold ticket with originHasUserDataHash has a hash of the user data of its hold.
func (t *ticket) getUserDataHash() uint32     { return t.TimeOrHash }
func (t *ticket) setUserDataHash(hash uint32) { t.TimeOrHash = hash }

// A sold ticket with originTransfer has the hashTransfer of that transfer.
func (t *ticket) getTransferHash() uint32     { return t.TimeOrHash }
func (t *ticket) setTransferHash(hash uint32) { t.TimeOrHash = hash }

type listLinks struct{ Next, Previous uint32 }

// reservationEntry exists while a reservation has a ticket.
type reservationEntry struct {
	ID           reservation.ID
	CustomerID   reservation.ID
	FirstTicket  uint32
	TicketCount  uint16
	ExpiredCount uint16
}

// customerEntry exists while a customer has a held or sold ticket of a show with a limit.
type customerEntry struct {
	ID          reservation.ID
	ScopeKey    uint32 // See getScopeKey.
	FirstTicket uint32
	TicketCount uint32
}

// customerLink extends the element of state.tickets that has the same index.
type customerLink struct {
	Customer uint32
	Links    listLinks
}

// poolExpiry counts the held tickets of one pool that expire in one second. The table also has the digests of
// sold tickets (user_data_digests.go).
type poolExpiry struct {
	Key         uint64
	TicketCount uint64
}

// labelEntry names a section (Target is its ID) or a seat (Target is its index).
type labelEntry struct {
	Label  reservation.Label
	Scope  uint32 // A section index, or a show index plus showScope.
	Target uint32
}

const showScope = 1 << 31

// state is the set of replicated tables.
type state struct {
	header         table[header]
	sections       table[section]
	sectionIndexes table[uint32]
	slots          slotTable
	slotGroups     table[slotGroup]
	slotLabels     table[uint32]
	tickets        ticketTable
	customerLinks  table[customerLink]
	deadlines      deadlineIndex
	shows          hashTable[show]
	reservations   hashTable[reservationEntry]
	customers      hashTable[customerEntry]
	poolExpiries   hashTable[poolExpiry]
	labels         hashTable[labelEntry]
	searchHints    table[searchHint]
	// freeTickets is a stack of ticket indexes. Unlike a linked list, its top can be prefetched.
	freeTickets         table[uint32]
	tombstones          hashTable[tombstone]
	tombstoneCounts     table[uint32] // By show index.
	tombstoneKinds      table[tombstoneKinds]
	reservationChannels table[uint8]  // By reservation index.
	poolTicketCounts    table[uint32] // By show index: the sum of HeldCount and SoldCount over its pools.
	secretSeed          table[uint64] // One element. See hash_seeds.go.
	version1Markers     table[version1Markers]
	gapExtensions       hashTable[gapExtension]
}

// sectionIndexesPerSection allows for unused section IDs and for the ranges that shows outgrow.
const sectionIndexesPerSection = 64

const (
	firstTombstoneArrayID    = 90
	firstGapExtensionArrayID = 210
	firstVersion2ArrayID     = 220
)

// newState creates the tables. Their order determines their array IDs in checkpoints.
func newState(store *statestore.Store, undo *undoLog, limits Limits, ceilings *tableLimits) state {
	factory := &tableFactory{store: store, undo: undo}
	tombstoneFactory := &tableFactory{store: store, undo: undo, lastID: firstTombstoneArrayID - 1}
	gapFactory := &tableFactory{store: store, undo: undo, lastID: firstGapExtensionArrayID - 1}
	version2Factory := &tableFactory{store: store, undo: undo, lastID: firstVersion2ArrayID - 1}
	// Beyond the limit of tombstones there are two entries for each ticket, so a refund is never rejected.
	tombstoneCount := min(3*int(ceilings[reservation.TableTickets]), math.MaxInt32)
	slotCount := int(ceilings[reservation.TableSeatSlots])
	ticketCount := int(ceilings[reservation.TableTickets]) + limits.MaxExpiredTicketCount
	configuredLeafCount := roundUp(limits.MaxTicketCount+limits.MaxExpiredTicketCount+1,
		deadlineFanOut) / deadlineFanOut
	ticketTableLength := roundUp(ticketCount+1, deadlineFanOut)
	// A transfer creates its target before it deletes its source, and a chain deletes no reservation before its end.
	reservationCount := ticketCount + packlog.MaxEventCount
	return state{
		header:         newTable[header](factory, 1),
		sections:       newTable[section](factory, int(ceilings[reservation.TableSections])+1),
		sectionIndexes: newTable[uint32](factory, limits.getSectionIndexCount()),
		slots:          slotTable{table: newTable[slot](factory, slotCount)},
		slotGroups:     newTable[slotGroup](factory, slotCount/groupSize),
		slotLabels:     newTable[uint32](factory, slotCount),
		tickets:        ticketTable{table: newTable[ticket](factory, ticketTableLength)},
		customerLinks:  newTable[customerLink](factory, ticketTableLength),
		deadlines:      newDeadlineIndex(factory, configuredLeafCount, ticketTableLength/deadlineFanOut),
		shows:          newHashTable[show](factory, int(ceilings[reservation.TableShows])),
		reservations:   newHashTable[reservationEntry](factory, reservationCount),
		customers:      newHashTable[customerEntry](factory, ticketCount+1),
		poolExpiries:   newHashTable[poolExpiry](factory, ticketCount),
		labels:         newHashTable[labelEntry](factory, int(ceilings[reservation.TableLabels])),
		searchHints:    newTable[searchHint](factory, slotCount/groupSize),
		freeTickets:    newTable[uint32](factory, ticketTableLength),

		tombstones:      newHashTable[tombstone](tombstoneFactory, tombstoneCount),
		tombstoneCounts: newTable[uint32](tombstoneFactory, int(ceilings[reservation.TableShows])+1),
		tombstoneKinds:  newTable[tombstoneKinds](version2Factory, tombstoneCount+1),

		reservationChannels: newTable[uint8](version2Factory, reservationCount+1),
		poolTicketCounts:    newTable[uint32](version2Factory, int(ceilings[reservation.TableShows])+1),
		secretSeed:          newTable[uint64](version2Factory, 1),
		version1Markers:     newTable[version1Markers](version2Factory, 1),
		gapExtensions:       newHashTable[gapExtension](gapFactory, min(ticketTableLength, maxGapExtensionCount)),
	}
}

func roundUp[T int | uint32](value, multiple T) T {
	return (value + multiple - 1) / multiple * multiple
}
