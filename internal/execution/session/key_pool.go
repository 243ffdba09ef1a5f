package session

import (
	"math/bits"
	"time"
	"unsafe"

	"github.com/palomar-seats/packlog/internal/storage/arraystore"
)

// keyPool stores entries that expire in insertion order, in a ring of units. A page table maps the ring to pages that
// are reused, and the index grows by linear hashing, so memory follows the use, and a raised limit moves nothing.
// A bucket's chain runs from newer to older positions and ends at the oldest one, so eviction unlinks nothing.
// See journal/2260-one-pool-of-keys.md.
type keyPool struct {
	headers   *arraystore.Array[poolHeader]
	units     *arraystore.Array[poolUnit]
	pageTable *arraystore.Array[uint32]
	freePages *arraystore.Array[uint32] // A stack.
	buckets   *arraystore.Array[uint64] // The position of the newest entry plus one.
	accounts  accountTable
}

const (
	poolUnitSize     = 16
	unitsPerPage     = 1 << 12
	entriesPerBucket = 2
	// prefaultUnitCount is the number of units after the last page that are kept resident.
	prefaultUnitCount = 1 << 17
)

type poolUnit [poolUnitSize / 8]uint64

type poolHeader struct {
	oldest, end                  uint64 // Positions, which count units and never wrap.
	entryCount, lastBucket       uint64
	successBytes, rejectionBytes int64
	raisedLimit                  int64 // See KeyTable.GetLimit.
	pageCount, freePageCount     uint32
}

// entryLink is the second unit of an entry.
type entryLink struct {
	fingerprint uint64
	// previousDistance leads back to the previous entry of the bucket. 0 ends the chain.
	previousDistance uint32
	expirySeconds    uint32
}

func (l *entryLink) getExpiry() int64 { return int64(l.expirySeconds) * int64(time.Second) }

// poolEntry is stored up to the unit that has the last byte of its packed results.
type poolEntry struct {
	key poolUnit
	entryLink
	actor         uint32
	unitCount     uint8
	hasSuccess    bool
	packedResults [maxPackedResultsSize + poolUnitSize]byte
}

const (
	packedResultsOffset = int(unsafe.Offsetof(poolEntry{}.packedResults))
	minEntryUnitCount   = packedResultsOffset/poolUnitSize + 1
	// maxPoolBytes keeps each entryLink.previousDistance within its type.
	maxPoolBytes = poolUnitSize<<32 - poolUnitSize
)

func (e *poolEntry) viewUnits(count int) []poolUnit { return unsafe.Slice(&e.key, count) }

func (e *poolEntry) getSize() int64 { return int64(e.unitCount) * poolUnitSize }

func countEntryUnits(packedSize int) int {
	return (packedResultsOffset + packedSize + poolUnitSize - 1) / poolUnitSize
}

func newKeyPool(store *arraystore.Store, limits Limits, maxBytes int64) keyPool {
	pageCount := int(maxBytes/poolUnitSize/unitsPerPage) + 2
	bucketCount := pageCount*unitsPerPage/minEntryUnitCount/entriesPerBucket + 1
	return keyPool{
		headers:   arraystore.NewArray[poolHeader](store, arrayPoolHeader, 1),
		units:     arraystore.NewArray[poolUnit](store, arrayPoolUnits, pageCount*unitsPerPage),
		pageTable: arraystore.NewArray[uint32](store, arrayPoolPageTable, 1<<bits.Len(uint(pageCount))),
		freePages: arraystore.NewArray[uint32](store, arrayPoolFreePages, pageCount),
		buckets:   arraystore.NewArray[uint64](store, arrayPoolBuckets, bucketCount),
		accounts:  newAccountTable(store, arrayKeyAccounts, limits),
	}
}

func (p *keyPool) getPageTableIndex(position uint64) int {
	return int(position/unitsPerPage) & (p.pageTable.GetMaxLength() - 1)
}

func (p *keyPool) getUnitIndex(position uint64) int {
	return int(*p.pageTable.Get(p.getPageTableIndex(position)))*unitsPerPage + int(position%unitsPerPage)
}

func (p *keyPool) getKey(position uint64) poolUnit { return *p.units.Get(p.getUnitIndex(position)) }

func (p *keyPool) getLink(position uint64) *entryLink {
	return (*entryLink)(unsafe.Pointer(p.units.Get(p.getUnitIndex(position + 1))))
}

func (p *keyPool) mutateLink(position uint64) *entryLink {
	return (*entryLink)(unsafe.Pointer(p.units.Mutate(p.getUnitIndex(position + 1))))
}

func (p *keyPool) getBucketIndex(key poolUnit) int {
	lastBucket := p.headers.Get(0).lastBucket
	mask := uint64(1)<<bits.Len64(lastBucket) - 1
	if key[0]&mask > lastBucket {
		mask >>= 1
	}
	return int(key[0] & mask)
}

// getPrevious takes and returns a position plus one. It returns 0 at the end of a chain.
func (p *keyPool) getPrevious(next uint64) uint64 {
	if distance := p.getLink(next - 1).previousDistance; distance != 0 {
		return next - uint64(distance)
	}
	return 0
}

// findEntry returns the position of the unexpired entry with key.
func (p *keyPool) findEntry(key poolUnit, now int64) (position uint64, exists bool) {
	for next := *p.buckets.Get(p.getBucketIndex(key)); next > p.headers.Get(0).oldest; next = p.getPrevious(next) {
		if p.getKey(next-1) == key {
			return next - 1, p.getLink(next-1).getExpiry() > now
		}
	}
	return 0, false
}

func (p *keyPool) readEntry(position uint64, entry *poolEntry) {
	for index := 0; index < minEntryUnitCount || index < int(entry.unitCount); index++ {
		entry.viewUnits(index + 1)[index] = *p.units.Get(p.getUnitIndex(position + uint64(index)))
	}
}

func (h *poolHeader) addBytes(hasSuccess bool, size int64) {
	if hasSuccess {
		h.successBytes += size
	} else {
		h.rejectionBytes += size
	}
}

// appendEntry adds an entry that fits.
func (p *keyPool) appendEntry(entry *poolEntry) {
	header := p.headers.Mutate(0)
	if header.entryCount++; header.entryCount > (header.lastBucket+1)*entriesPerBucket {
		p.splitBucket(header)
	}
	header.addBytes(entry.hasSuccess, entry.getSize())
	entry.actor, entry.previousDistance = p.accounts.addEntry(entry.actor, entry.getSize()), 0
	bucket := p.buckets.Mutate(p.getBucketIndex(entry.key))
	if *bucket > header.oldest {
		entry.previousDistance = uint32(header.end + 1 - *bucket)
	}
	*bucket = header.end + 1
	for _, unit := range entry.viewUnits(int(entry.unitCount)) {
		if header.end%unitsPerPage == 0 {
			*p.pageTable.Mutate(p.getPageTableIndex(header.end)) = p.allocatePage(header)
		}
		*p.units.Mutate(p.getUnitIndex(header.end)) = unit
		header.end++
	}
}

func (p *keyPool) allocatePage(header *poolHeader) uint32 {
	if header.freePageCount != 0 {
		header.freePageCount--
		return *p.freePages.Get(int(header.freePageCount))
	}
	header.pageCount++
	p.units.Prefault(int(header.pageCount)*unitsPerPage + prefaultUnitCount)
	p.buckets.Prefault(int(header.lastBucket) + prefaultUnitCount)
	return header.pageCount - 1
}

// splitBucket appends a bucket, and divides the chain of the one that shared its low bits. Both keep their order.
func (p *keyPool) splitBucket(header *poolHeader) {
	header.lastBucket++
	bitIndex := bits.Len64(header.lastBucket) - 1
	source := p.buckets.Mutate(int(header.lastBucket &^ (1 << bitIndex)))
	var tails [2]uint64
	next := *source
	for *source = 0; next > header.oldest; {
		key, previous := p.getKey(next-1), p.getPrevious(next)
		tail := &tails[key[0]>>bitIndex&1]
		if *tail == 0 {
			*p.buckets.Mutate(p.getBucketIndex(key)) = next
		} else {
			p.mutateLink(*tail - 1).previousDistance = uint32(*tail - next)
		}
		p.mutateLink(next - 1).previousDistance = 0
		*tail, next = next, previous
	}
}

// getOldestExpiry returns the logged time at which the oldest entry expires, or 0.
func (p *keyPool) getOldestExpiry() int64 {
	if header := p.headers.Get(0); header.entryCount != 0 {
		return p.getLink(header.oldest).getExpiry()
	}
	return 0
}

// evictEntries removes the entries that are expired at now until it has freed minUnitCount units or none is left. It
// overwrites scratch, and zeroes the units: checkpoints omit zero chunks.
func (p *keyPool) evictEntries(minUnitCount int, now int64, scratch *poolEntry) {
	for minUnitCount > 0 && p.headers.Get(0).entryCount != 0 && p.getOldestExpiry() <= now {
		header := p.headers.Mutate(0)
		p.readEntry(header.oldest, scratch)
		p.accounts.removeEntry(scratch.actor, scratch.getSize())
		header.addBytes(scratch.hasSuccess, -scratch.getSize())
		header.entryCount--
		minUnitCount -= int(scratch.unitCount)
		for range scratch.unitCount {
			index := p.getUnitIndex(header.oldest)
			*p.units.Mutate(index) = poolUnit{}
			if header.oldest++; header.oldest%unitsPerPage == 0 {
				*p.freePages.Mutate(int(header.freePageCount)) = uint32(index / unitsPerPage)
				header.freePageCount++
			}
		}
	}
}
