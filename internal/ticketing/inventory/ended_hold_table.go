package inventory

import (
	"math"
	"math/bits"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/statestore"
)

// endedHoldTable maps hashes to 32-bit values that expire. A record has 20 bytes. The types of this file are part of
// the checkpoint format. See journal/2010-ended-holds.md.
//
// The table has one partition for each range of dates of reservation IDs, so that a sale modifies only the latest ones.
// Each partition is a binary trie of pages, and grows and shrinks by one page at a time. The hash of a reservation
// selects a page and two buckets in it, its home. A new reservation reads only their tags. Records beyond
// maxHomeRecordCount spill to the buckets that their keys select, and leave a spill marker in the home.

const (
	firstEndedHoldArrayID = 320

	recordsPerBucket   = 8
	bucketBitCount     = 5
	bucketsPerPage     = 1 << bucketBitCount
	recordsPerPage     = bucketsPerPage * recordsPerBucket
	maxHomeRecordCount = 4

	// The dated partitions are a ring of 2^dateRingBitCount seconds. A larger table has shorter periods.
	dateRingBitCount                     = 13
	minPeriodBitCount, maxPeriodBitCount = 1, 7
	// datedPerUndatedPartition derives the number of partitions for the other IDs.
	datedPerUndatedPartition = 64
	maxTrieDepth             = 17
	// minRecordsPerPage sizes the reserved address space. A page splits at about 240 records.
	minRecordsPerPage = 64
)

// The low bits of a record's key.
const (
	keyIsSpilled     = 1 << 0
	keyIsForgettable = 1 << 1 // See ended_hold_dates.go.
	recordFlagMask   = keyIsSpilled | keyIsForgettable
	// spillMarkerKey is that of the record which expires with the last spilled record of its reservation hash.
	spillMarkerKey = recordFlagMask + 1
	minRecordKey   = 2 * spillMarkerKey
)

// expiryOfMarker is the Expiry of a spilled record that stays as long as its spill marker.
const expiryOfMarker = math.MaxUint32

// endedHoldRecord has no meaning if its tag is 0.
type endedHoldRecord struct {
	ReservationHash uint32
	Key, KeyHigh    uint32 // The low and the high half of the key. A uint64 would add 4 bytes of padding.
	recordValue
}

func makeEndedHoldRecord(reservationHash uint32, key uint64, value recordValue) endedHoldRecord {
	return endedHoldRecord{reservationHash, uint32(key), uint32(key >> 32), value}
}

// getKey returns the key without keyIsForgettable.
func (r *endedHoldRecord) getKey() uint64 { return makeKey(r.KeyHigh, r.Key&^keyIsForgettable) }

// getPosition returns the hash that selects the record's page and buckets.
func (r *endedHoldRecord) getPosition() uint32 {
	if r.Key&keyIsSpilled != 0 {
		return r.Key
	}
	return r.ReservationHash
}

// recordValue is valid before the Unix second Expiry.
type recordValue struct{ Value, Expiry uint32 }

type endedHoldPage struct {
	Partition uint16
	Depth     uint16
	Prefix    uint32 // The highest Depth bits of the getTriePath of its records.
	// EarliestExpiry is a lower bound for the page's current and future records. It is 0 in a free page.
	EarliestExpiry uint32
	NextFree       uint32
}

type recordCounts struct{ RecordCount, ForgettableCount uint32 }

func (c *recordCounts) addRecord(key uint32, difference int32) {
	c.RecordCount += uint32(difference)
	c.ForgettableCount += uint32(difference) * toBit(key&keyIsForgettable != 0)
}

type endedHoldPartition struct {
	Counts recordCounts
	// IncompleteUntil is the latest Expiry of a record that found no room. Until then the partition answers nothing.
	IncompleteUntil uint32
	DepthMask       uint32 // The depths that have a page.
	PageCounts      [maxTrieDepth + 1]uint32
}

type endedHoldHeader struct {
	Counts   recordCounts
	PageEnd  uint32 // The highest page index ever allocated.
	FreePage uint32 // The head of the list of free pages.
	// NextSweepTime is the Unix second from which a page may have an expired record, or 0.
	NextSweepTime uint32
	// SweepStartTime is that of the latest sweep, and LastSweepPage the highest page that it has not visited.
	SweepStartTime, LastSweepPage uint32
	// AbandonedUntil is the latest Expiry of a record of kind recordAbandoned.
	AbandonedUntil uint32
}

type endedHoldTable struct {
	header     table[endedHoldHeader]
	partitions table[endedHoldPartition]
	trieNodes  table[uint32] // The page index of each leaf, and 0 for other nodes. See getTrieNode.
	pages      table[endedHoldPage]
	tags       table[uint64] // By bucket, the getTag of each record in one byte. Page 0 is empty.
	records    table[endedHoldRecord]
	deepPages
	// maxDepth is the last depth of trieNodes, and depthLimit that of the current rules.
	maxDepth, depthLimit uint16
	// A dated partition covers one period of 2^periodBitCount seconds.
	periodBitCount             uint8
	datedCount, partitionCount uint32
	// retentionSeconds is the shortest lifetime of a new record.
	retentionSeconds uint32
	writes           *packlog.WriteSet
}

func newEndedHoldTable(factory *tableFactory, maxRecordCount int, retentionSeconds uint32) endedHoldTable {
	periodBitCount := max(maxPeriodBitCount-bits.Len(uint(maxRecordCount>>20)), minPeriodBitCount)
	datedCount := 1 << (dateRingBitCount - periodBitCount)
	partitionCount := datedCount + datedCount/datedPerUndatedPartition
	pageCount := 1 + partitionCount + maxRecordCount/minRecordsPerPage
	maxDepth := uint16(min(1+bits.Len(uint(maxRecordCount/minRecordsPerPage)), maxTrieDepth))
	return endedHoldTable{
		header:     newTable[endedHoldHeader](factory, 1),
		partitions: newTable[endedHoldPartition](factory, partitionCount),
		trieNodes:  newTable[uint32](factory, partitionCount<<(maxDepth+1)),
		pages:      newTable[endedHoldPage](factory, pageCount),
		tags:       newTable[uint64](factory, pageCount*bucketsPerPage),
		records:    newTable[endedHoldRecord](factory, pageCount*recordsPerPage),
		maxDepth:   maxDepth, depthLimit: maxDepth,
		periodBitCount: uint8(periodBitCount), retentionSeconds: retentionSeconds,
		datedCount: uint32(datedCount), partitionCount: uint32(partitionCount),
	}
}

// endedHoldState is zero until the first prepare with ruleEndedHolds.
type endedHoldState struct {
	endedHolds      endedHoldTable
	endedHoldDates  table[endedHoldDates]
	reservationSeed table[reservationSeed]
	legacyOrders    table[legacyOrders]
	// These copies are constant during the events of a prepare. The originals would share one set of the CPU cache with
	// the first element of every other array.
	currentDates endedHoldDates
	currentSeed  reservationSeed

	abandonedBuffers
	sweptIndexes [recordsPerPage]uint32 // The buffer of prefetchPageReservations.
}

func newEndedHoldState(store *statestore.Store, undo *undoLog, maxRecordCount int, limits *Limits) endedHoldState {
	factory := &tableFactory{store: store, undo: undo, lastID: firstEndedHoldArrayID - 1}
	endedHolds := newEndedHoldTable(factory, maxRecordCount, uint32(limits.ExpiredRetentionSeconds))
	endedHolds.deepPages = newDeepPages(store, undo, &endedHolds)
	return endedHoldState{
		endedHolds:      endedHolds,
		endedHoldDates:  newTable[endedHoldDates](factory, 1),
		reservationSeed: newTable[reservationSeed](factory, 1),
		legacyOrders:    newTable[legacyOrders](factory, 1),
	}
}

func (t *endedHoldTable) getPartitionLimit() uint32 { return minRecordsPerPage << t.depthLimit }

// getTrieNode numbers the nodes of all tries by depth, so that a small table uses a small prefix of trieNodes.
func (t *endedHoldTable) getTrieNode(partition, depth uint16, prefix uint32) uint32 {
	return (t.partitionCount+uint32(partition))<<(depth%32) - t.partitionCount + prefix
}

// recordOwner locates the records of one reservation.
type recordOwner struct {
	hash      uint32 // See Machine.hashReservation.
	partition uint16
	keySeed   uint64
	// forgettableExpiry is the latest Expiry with which a new record gets keyIsForgettable.
	forgettableExpiry uint32
	// hasCurrentDate says that a table at its limit can soon forget the records.
	hasCurrentDate bool
}
