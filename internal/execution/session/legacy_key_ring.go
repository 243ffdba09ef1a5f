package session

import (
	"time"
	"unsafe"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/storage/arraystore"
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

// keyRing stores entries that expire in insertion order. A bucket's chain runs from newer
// to older positions and ends at the oldest one, so eviction unlinks nothing.
type keyRing struct {
	headers *arraystore.Array[keyHeader]
	cells   *arraystore.Array[keyCell]
	buckets *arraystore.Array[uint64] // Position of the newest entry plus one.
	// The ring's part of those arrays.
	headerIndex              int
	firstCell, cellCount     int
	firstBucket, bucketCount int
}

func countKeyBuckets(cellCount int) int { return max(1, cellCount/cellsPerBucket) }

// newKeyRing creates arrays that ringCount rings with byteCount in all can share. The ring has all of them.
func newKeyRing(store *arraystore.Store, arrayIDs [3]uint32, byteCount int64, ringCount int) keyRing {
	cellCount := int(byteCount / keyCellSize)
	return keyRing{
		headers:   arraystore.NewArray[keyHeader](store, arrayIDs[0], ringCount),
		cells:     arraystore.NewArray[keyCell](store, arrayIDs[1], cellCount),
		buckets:   arraystore.NewArray[uint64](store, arrayIDs[2], countKeyBuckets(cellCount)+ringCount-1),
		cellCount: cellCount, bucketCount: countKeyBuckets(cellCount),
	}
}

func (r *keyRing) getUsedCellCount() int {
	header := r.headers.Get(r.headerIndex)
	return int(header.end - header.oldest)
}

// getOldestExpiry returns the logged time at which the oldest entry expires. The ring must have one.
func (r *keyRing) getOldestExpiry() int64 {
	oldest := r.cells.Get(r.getCellIndex(r.headers.Get(r.headerIndex).oldest))
	return int64(oldest.expirySeconds) * int64(time.Second)
}

// splitRing returns a ring of the first cellCount cells of r, and advances the start of r past them.
func (r *keyRing) splitRing(cellCount int) keyRing {
	part := *r
	part.cellCount, part.bucketCount = cellCount, countKeyBuckets(cellCount)
	r.headerIndex++
	r.firstCell += part.cellCount
	r.firstBucket += part.bucketCount
	return part
}

func getEntryCellCount(results []byte) int { return 1 + len(results)/keyCellSize }

// getMissingCellCount is positive if an entry with results does not fit.
func (r *keyRing) getMissingCellCount(results []byte) int {
	return r.getUsedCellCount() + getEntryCellCount(results) - r.cellCount
}

// readEntry fills results and returns StatusDuplicate, unless the entry at position had other events.
func (r *keyRing) readEntry(position uint64, request *Request, results []byte) multibatch.Status {
	if r.cells.Get(r.getCellIndex(position)).fingerprint != computeFingerprint(request, results) {
		return multibatch.StatusConflict
	}
	for len(results) > 0 {
		position++
		results = results[copy(results, r.cells.Get(r.getCellIndex(position)).getBytes()):]
	}
	return multibatch.StatusDuplicate
}

// appendEntry adds an entry that fits.
func (r *keyRing) appendEntry(request *Request, results []byte, expirySeconds uint32) {
	header, bucket := r.headers.Mutate(r.headerIndex), r.buckets.Mutate(r.getBucketIndex(request))
	entry := keyCell{
		key:           [2]uint64{request.Session, request.Sequence},
		fingerprint:   computeFingerprint(request, results),
		expirySeconds: expirySeconds,
	}
	if *bucket > header.oldest {
		entry.previousDistance = uint32(header.end - (*bucket - 1))
	}
	*bucket = header.end + 1
	r.cells.Prefault(r.getCellIndex(header.end) + prefaultCellCount)
	*r.cells.Mutate(r.getCellIndex(header.end)) = entry
	for header.end++; len(results) > 0; header.end++ {
		results = results[copy(r.cells.Mutate(r.getCellIndex(header.end)).getBytes(), results):]
	}
}

func computeFingerprint(request *Request, results []byte) uint64 {
	return request.Digest&^0xff | uint64(len(results)/keyCellSize)
}

func (r *keyRing) getBucketIndex(request *Request) int {
	return r.firstBucket + int(request.Session%uint64(r.bucketCount))
}

func (r *keyRing) getCellIndex(position uint64) int {
	return r.firstCell + int(position%uint64(r.cellCount))
}

func (c *keyCell) isExpired(now int64) bool { return int64(c.expirySeconds)*int64(time.Second) <= now }

// findEntry returns the position of the unexpired entry with the key of request.
func (r *keyRing) findEntry(request *Request, now int64) (position uint64, exists bool) {
	oldest := r.headers.Get(r.headerIndex).oldest
	for next := *r.buckets.Get(r.getBucketIndex(request)); next > oldest; {
		entry := r.cells.Get(r.getCellIndex(next - 1))
		if entry.key == [2]uint64{request.Session, request.Sequence} {
			return next - 1, !entry.isExpired(now)
		}
		if entry.previousDistance == 0 {
			break
		}
		next -= uint64(entry.previousDistance)
	}
	return 0, false
}

// evictEntries removes the entries that are expired at now until it has freed minCellCount cells or
// none is left. It zeroes them: checkpoints omit zero chunks.
func (r *keyRing) evictEntries(minCellCount int, now int64) {
	for header := r.headers.Get(r.headerIndex); minCellCount > 0 && header.oldest < header.end; {
		entry := r.cells.Get(r.getCellIndex(header.oldest))
		if !entry.isExpired(now) {
			break
		}
		for range 1 + int(uint8(entry.fingerprint)) {
			*r.cells.Mutate(r.getCellIndex(header.oldest)) = keyCell{}
			r.headers.Mutate(r.headerIndex).oldest++
			minCellCount--
		}
	}
}
