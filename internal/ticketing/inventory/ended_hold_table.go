package inventory

import (
	"math"
	"math/bits"

	"github.com/palomar-seats/packlog/statestore"
)

// endedHoldTable maps hashes to 32-bit values that expire. A record has 16 bytes. The types of this file are part of
// the checkpoint format. See journal/2010-ended-holds.md.
//
// The table has one partition for each range of dates of reservation IDs, so that a sale modifies only the latest ones.
// Each partition is a binary trie of pages, and grows and shrinks by one page at a time. The hash of a reservation
// selects a page and two buckets in it, its home. So a new reservation reads two cache lines. Records beyond
// maxHomeRecordCount spill to the buckets that their keys select, and leave a spill marker in the home.

const (
	firstEndedHoldArrayID = 320

	recordsPerBucket   = 8
	bucketBitCount     = 5
	bucketsPerPage     = 1 << bucketBitCount
	maxHomeRecordCount = 4

	// The dated partitions are a ring of 2^dateRingBitCount seconds. A larger table has shorter periods.
	dateRingBitCount                     = 13
	minPeriodBitCount, maxPeriodBitCount = 1, 7
	// datedPerUndatedPartition derives the number of partitions for the other IDs.
	datedPerUndatedPartition = 64
	maxTrieDepth             = 17
	// minRecordsPerPage sizes the reserved address space. A page splits at about 200 records.
	minRecordsPerPage       = 64
	maxPartitionRecordCount = minRecordsPerPage << maxTrieDepth
)

// The low bits of a record's key. The key of a free record is 0.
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

type bucketKeys struct{ ReservationHashes, Keys [recordsPerBucket]uint32 }

type bucketValues [recordsPerBucket]recordValue

// recordValue is valid before the Unix second Expiry.
type recordValue struct{ Value, Expiry uint32 }

type endedHoldPage struct {
	Partition uint16
	Depth     uint16
	Prefix    uint32 // The highest Depth bits of the positions of its records.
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
	DepthMask       uint32 // The depths whose element of PageCounts is not 0.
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
}

type endedHoldTable struct {
	header     table[endedHoldHeader]
	partitions table[endedHoldPartition]
	trieNodes  table[uint32] // The page index of each leaf, and 0 for other nodes. See getTrieNode.
	pages      table[endedHoldPage]
	keys       table[bucketKeys] // Page 0 is empty.
	values     table[bucketValues]
	maxDepth   uint16
	// A dated partition covers one period of 2^periodBitCount seconds.
	periodBitCount             uint8
	datedCount, partitionCount uint32
	// retentionSeconds is the shortest lifetime of a new record.
	retentionSeconds uint32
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
		keys:       newTable[bucketKeys](factory, pageCount*bucketsPerPage),
		values:     newTable[bucketValues](factory, pageCount*bucketsPerPage),
		maxDepth:   maxDepth, periodBitCount: uint8(periodBitCount), retentionSeconds: retentionSeconds,
		datedCount: uint32(datedCount), partitionCount: uint32(partitionCount),
	}
}

// endedHoldState is zero until the first prepare with ruleEndedHolds.
type endedHoldState struct {
	endedHolds      endedHoldTable
	endedHoldDates  table[endedHoldDates]
	reservationSeed table[reservationSeed]
	legacyOrders    table[legacyOrders]
}

func newEndedHoldState(store *statestore.Store, undo *undoLog, maxRecordCount int, limits *Limits) endedHoldState {
	factory := &tableFactory{store: store, undo: undo, lastID: firstEndedHoldArrayID - 1}
	return endedHoldState{
		endedHolds:      newEndedHoldTable(factory, maxRecordCount, uint32(limits.ExpiredRetentionSeconds)),
		endedHoldDates:  newTable[endedHoldDates](factory, 1),
		reservationSeed: newTable[reservationSeed](factory, 1),
		legacyOrders:    newTable[legacyOrders](factory, 1),
	}
}

// getTrieNode numbers the nodes of all tries by depth, so that a small table uses a small prefix of trieNodes.
func (t *endedHoldTable) getTrieNode(partition, depth uint16, prefix uint32) uint32 {
	return t.partitionCount*(1<<depth-1) + uint32(partition)<<depth + prefix
}

// recordOwner locates the records of one reservation.
type recordOwner struct {
	hash      uint32 // See Machine.hashReservation.
	partition uint16
	keySeed   uint64
	// forgettableExpiry is the latest Expiry with which a new record gets keyIsForgettable.
	forgettableExpiry uint32
}

// findPage returns the page for position, which is a reservation hash or a spilled key, or 0 in an empty partition.
func (t *endedHoldTable) findPage(partition uint16, position uint32) (page uint32) {
	for depths := t.partitions.get(uint32(partition)).DepthMask; page == 0 && depths != 0; depths &= depths - 1 {
		depth := uint16(bits.TrailingZeros32(depths))
		page = *t.trieNodes.get(t.getTrieNode(partition, depth, position>>(32-depth)))
	}
	return page
}

// getBuckets returns two different buckets of page. It uses neither recordFlagMask nor the bits that select the page.
func getBuckets(page, position uint32) [2]uint32 {
	first := position >> 2 % bucketsPerPage
	distance := 1 + position>>(2+bucketBitCount)%bucketsPerPage*(bucketsPerPage-1)/bucketsPerPage
	return [2]uint32{page*bucketsPerPage + first, page*bucketsPerPage + (first ^ distance)}
}

func matchWords(words *[recordsPerBucket]uint32, word uint32) uint32 {
	return toBit(words[0] == word) | toBit(words[1] == word)<<1 | toBit(words[2] == word)<<2 |
		toBit(words[3] == word)<<3 | toBit(words[4] == word)<<4 | toBit(words[5] == word)<<5 |
		toBit(words[6] == word)<<6 | toBit(words[7] == word)<<7
}

// matchReservation returns a bit for each record of the buckets that has the reservation hash.
func (t *endedHoldTable) matchReservation(buckets [2]uint32, hash uint32) uint32 {
	return matchWords(&t.keys.get(buckets[0]).ReservationHashes, hash) |
		matchWords(&t.keys.get(buckets[1]).ReservationHashes, hash)<<recordsPerBucket
}

func (t *endedHoldTable) findBuckets(partition uint16, position uint32) [2]uint32 {
	return getBuckets(t.findPage(partition, position), position)
}

// mayHaveRecords reports false only if owner has no record.
func (t *endedHoldTable) mayHaveRecords(owner *recordOwner) bool {
	return t.matchReservation(t.findBuckets(owner.partition, owner.hash), owner.hash) != 0
}

// findAmong returns the index of the record with key among the matches of matchReservation, or 0.
func (t *endedHoldTable) findAmong(buckets [2]uint32, matches, key uint32) uint32 {
	for ; matches != 0; matches &= matches - 1 {
		offset := uint32(bits.TrailingZeros32(matches))
		bucket, slot := buckets[offset/recordsPerBucket%2], offset%recordsPerBucket
		if t.keys.get(bucket).Keys[slot]&^keyIsForgettable == key {
			return bucket*recordsPerBucket + slot
		}
	}
	return 0
}

func getPosition(hash, key uint32) uint32 {
	if key&keyIsSpilled != 0 {
		return key
	}
	return hash
}

// findExact returns the index of a record, which may have expired, or 0. key includes keyIsSpilled.
func (t *endedHoldTable) findExact(partition uint16, hash, key uint32) uint32 {
	buckets := t.findBuckets(partition, getPosition(hash, key))
	return t.findAmong(buckets, t.matchReservation(buckets, hash), key)
}

// findRecord returns the index of a record, which may have expired, or 0, and the number of records in owner's home.
func (t *endedHoldTable) findRecord(owner *recordOwner, key uint32) (index uint32, homeCount int) {
	buckets := t.findBuckets(owner.partition, owner.hash)
	matches := t.matchReservation(buckets, owner.hash)
	if index = t.findAmong(buckets, matches, key); index == 0 && t.findAmong(buckets, matches, spillMarkerKey) != 0 {
		index = t.findExact(owner.partition, owner.hash, key|keyIsSpilled)
	}
	return index, bits.OnesCount32(matches)
}

func (t *endedHoldTable) getRecordKey(index uint32) uint32 {
	return t.keys.get(index / recordsPerBucket).Keys[index%recordsPerBucket]
}

func (t *endedHoldTable) getRecordValue(index uint32) recordValue {
	return t.values.get(index / recordsPerBucket)[index%recordsPerBucket]
}

// getValue returns the value of a record that is valid at the Unix second now, or 0.
func (t *endedHoldTable) getValue(owner *recordOwner, key, now uint32) uint32 {
	if index, _ := t.findRecord(owner, key); t.getRecordValue(index).Expiry > now {
		return t.getRecordValue(index).Value
	}
	return 0
}

// updateRecord creates a record, or else clears clearedBits of its value, sets the bits of added.Value and postpones
// its expiry to added.Expiry. That is at least retentionSeconds after the Unix second now.
func (t *endedHoldTable) updateRecord(owner *recordOwner, key, clearedBits uint32, added recordValue, now uint32) {
	index, homeCount := t.findRecord(owner, key)
	isHomeFull := homeCount >= maxHomeRecordCount && key != spillMarkerKey
	if t.getRecordKey(index)&keyIsSpilled != 0 || index == 0 && isHomeFull {
		t.updateRecord(owner, spillMarkerKey, 0, recordValue{Expiry: added.Expiry}, now)
		key |= keyIsSpilled
		index = t.findExact(owner.partition, owner.hash, key) // An expired record may have outlasted its marker.
	}
	oldKey, isForgettable := t.getRecordKey(index), added.Expiry <= owner.forgettableExpiry
	if old := t.getRecordValue(index); old.Expiry > now {
		added = recordValue{Value: old.Value&^clearedBits | added.Value, Expiry: max(old.Expiry, added.Expiry)}
		isForgettable = isForgettable && oldKey&keyIsForgettable != 0
	}
	key |= keyIsForgettable * toBit(isForgettable)
	if index == 0 {
		t.insertRecord(owner, key, added, added.Expiry, now)
	} else {
		t.countRecord(owner.partition, oldKey, -1)
		t.writeRecord(owner, index, key, added)
	}
}

// setDependentRecord writes a record that stays as long as owner's spill marker, which expires at markerExpiry.
func (t *endedHoldTable) setDependentRecord(owner *recordOwner, key, value, markerExpiry, now uint32) {
	key |= keyIsSpilled
	if t.findExact(owner.partition, owner.hash, key) == 0 {
		t.insertRecord(owner, key, recordValue{Value: value, Expiry: expiryOfMarker}, markerExpiry, now)
	}
}

func (t *endedHoldTable) countRecord(partition uint16, key uint32, difference int32) {
	t.header.mutate(0).Counts.addRecord(key, difference)
	t.partitions.mutate(uint32(partition)).Counts.addRecord(key, difference)
}

func (t *endedHoldTable) writeRecord(owner *recordOwner, index, key uint32, value recordValue) {
	bucket, slot := index/recordsPerBucket, index%recordsPerBucket
	keys := t.keys.mutate(bucket)
	keys.ReservationHashes[slot], keys.Keys[slot], t.values.mutate(bucket)[slot] = owner.hash, key, value
	t.countRecord(owner.partition, key, 1)
}

// insertRecord adds a record to the emptier of its buckets. It is needed until the Unix second expiry.
func (t *endedHoldTable) insertRecord(owner *recordOwner, key uint32, value recordValue, expiry, now uint32) {
	position := getPosition(owner.hash, key)
	for hasRoom := true; hasRoom; {
		page := t.findPage(owner.partition, position)
		if page == 0 {
			root := endedHoldPage{Partition: owner.partition, EarliestExpiry: now + t.retentionSeconds}
			hasRoom = t.allocatePage(root) != 0
			continue
		}
		buckets := getBuckets(page, position)
		free := [2]uint32{matchWords(&t.keys.get(buckets[0]).Keys, 0), matchWords(&t.keys.get(buckets[1]).Keys, 0)}
		if choice := toBit(bits.OnesCount32(free[1]) > bits.OnesCount32(free[0])); free[choice] != 0 {
			index := buckets[choice]*recordsPerBucket + uint32(bits.TrailingZeros32(free[choice]))
			t.writeRecord(owner, index, key, value)
			return
		}
		hasRoom = t.splitPage(page)
	}
	partition := t.partitions.mutate(uint32(owner.partition))
	partition.IncompleteUntil = max(partition.IncompleteUntil, expiry)
}
