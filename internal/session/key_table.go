package session

import (
	"time"
	"unsafe"

	"github.com/palomar-seats/packlog/internal/multibatch"
	"github.com/palomar-seats/packlog/internal/statestore"
)

const (
	keyCellSize = multibatch.ResultSize
	// cellsPerBucket gives at most two entries per bucket on average in a full table.
	cellsPerBucket = 4
	// keyEvictionLimit bounds the expired cells that BeginPrepare clears.
	keyEvictionLimit = 2048
	// prefaultCellCount is the number of cells after the newest entry that are kept resident.
	prefaultCellCount = 1 << 16
)

// keyCell is the first cell of an entry. One cell per result follows it, holding the result's bytes.
type keyCell struct {
	key [2]uint64
	// fingerprint is the digest of the events with its low byte replaced by their count.
	fingerprint uint64
	// previousDistance leads back to the previous entry of the bucket. 0 ends the chain.
	previousDistance uint32
	expirySeconds    uint32
}

func (c *keyCell) getBytes() []byte { return (*[keyCellSize]byte)(unsafe.Pointer(c))[:] }

// keyHeader holds ring positions, which count cells and never wrap.
type keyHeader struct {
	oldest, end uint64
}

// KeyTable remembers the results of keyed requests for Limits.KeyWindow. Entries
// expire in insertion order, so they form a ring. A bucket's chain runs from newer
// to older positions and ends at the oldest one, so eviction unlinks nothing.
// BeginPrepare precedes the other calls of each prepare.
type KeyTable struct {
	window  int64
	headers *statestore.Array[keyHeader]
	cells   *statestore.Array[keyCell]
	buckets *statestore.Array[uint64] // Position of the newest entry plus one.
	now     int64
}

// NewKeyTable adds the arrays of a key table to store. The limits must be valid.
func NewKeyTable(store *statestore.Store, limits Limits) *KeyTable {
	cellCount := int(limits.KeyTableBytes / keyCellSize)
	return &KeyTable{
		window:  int64(limits.KeyWindow),
		headers: statestore.NewArray[keyHeader](store, arrayKeyHeader, 1),
		cells:   statestore.NewArray[keyCell](store, arrayKeyCells, cellCount),
		buckets: statestore.NewArray[uint64](store, arrayKeyBuckets, max(1, cellCount/cellsPerBucket)),
	}
}

// BeginPrepare sets the logged time, in Unix nanoseconds, and clears a bounded number of expired entries.
func (t *KeyTable) BeginPrepare(timestamp int64) {
	t.now = timestamp
	t.evictExpired(keyEvictionLimit)
}

// GetUsedBytes returns the part of Limits.KeyTableBytes that is in use.
func (t *KeyTable) GetUsedBytes() int64 {
	header := t.headers.Get(0)
	return int64(header.end-header.oldest) * keyCellSize
}

// PrefetchKey starts to load the bucket of a keyed request.
func (t *KeyTable) PrefetchKey(request *Request) { t.buckets.Prefetch(t.getBucketIndex(request)) }

// Admit decides the outcome of a keyed request. After StatusApplied the caller must execute the events
// and call Record before any other method. With StatusDuplicate, results holds the cached results.
func (t *KeyTable) Admit(request *Request, results []byte) multibatch.Status {
	if position, exists := t.findEntry(request); exists {
		if t.cells.Get(t.getCellIndex(position)).fingerprint != computeFingerprint(request, results) {
			return multibatch.StatusConflict
		}
		for len(results) > 0 {
			position++
			results = results[copy(results, t.cells.Get(t.getCellIndex(position)).getBytes()):]
		}
		return multibatch.StatusDuplicate
	}
	missingCount := 1 + len(results)/keyCellSize - (t.cells.GetMaxLength() - int(t.GetUsedBytes()/keyCellSize))
	if t.evictExpired(missingCount) < missingCount {
		return multibatch.StatusTableFull
	}
	return multibatch.StatusApplied
}

// Record stores the results of the keyed request that Admit has just accepted.
func (t *KeyTable) Record(request *Request, results []byte) {
	header, bucket := t.headers.Mutate(0), t.buckets.Mutate(t.getBucketIndex(request))
	entry := keyCell{
		key:           [2]uint64{request.Session, request.Sequence},
		fingerprint:   computeFingerprint(request, results),
		expirySeconds: uint32((t.now+t.window)/int64(time.Second) + 1),
	}
	if *bucket > header.oldest {
		entry.previousDistance = uint32(header.end - (*bucket - 1))
	}
	*bucket = header.end + 1
	t.cells.Prefault(t.getCellIndex(header.end) + prefaultCellCount)
	*t.cells.Mutate(t.getCellIndex(header.end)) = entry
	for header.end++; len(results) > 0; header.end++ {
		results = results[copy(t.cells.Mutate(t.getCellIndex(header.end)).getBytes(), results):]
	}
}

func computeFingerprint(request *Request, results []byte) uint64 {
	return request.Digest&^0xff | uint64(len(results)/keyCellSize)
}

func (t *KeyTable) getBucketIndex(request *Request) int {
	return int(request.Session % uint64(t.buckets.GetMaxLength()))
}

func (t *KeyTable) getCellIndex(position uint64) int {
	return int(position % uint64(t.cells.GetMaxLength()))
}

func (t *KeyTable) isExpired(entry *keyCell) bool {
	return int64(entry.expirySeconds)*int64(time.Second) <= t.now
}

// findEntry returns the position of the unexpired entry with the key of request.
func (t *KeyTable) findEntry(request *Request) (position uint64, exists bool) {
	oldest := t.headers.Get(0).oldest
	for next := *t.buckets.Get(t.getBucketIndex(request)); next > oldest; {
		entry := t.cells.Get(t.getCellIndex(next - 1))
		if entry.key == [2]uint64{request.Session, request.Sequence} {
			return next - 1, !t.isExpired(entry)
		}
		if entry.previousDistance == 0 {
			break
		}
		next -= uint64(entry.previousDistance)
	}
	return 0, false
}

// evictExpired removes expired entries until it has freed minCellCount cells or none
// is left, and returns the number freed. It zeroes them: checkpoints omit zero chunks.
func (t *KeyTable) evictExpired(minCellCount int) (cellCount int) {
	for header := t.headers.Get(0); cellCount < minCellCount && header.oldest < header.end; {
		entry := t.cells.Get(t.getCellIndex(header.oldest))
		if !t.isExpired(entry) {
			break
		}
		for range 1 + int(uint8(entry.fingerprint)) {
			*t.cells.Mutate(t.getCellIndex(header.oldest)) = keyCell{}
			t.headers.Mutate(0).oldest++
			cellCount++
		}
	}
	return cellCount
}
