package session

import (
	"encoding/binary"

	"github.com/palomar-seats/packlog/internal/multibatch"
	"github.com/palomar-seats/packlog/internal/prefetch"
	"github.com/palomar-seats/packlog/internal/statestore"
)

const (
	// inlineReplySize is the size of the largest reply that fits a session's own record.
	inlineReplySize = 8 * multibatch.ResultSize
	// An entry of a segment is the digest of the events (8 bytes), the low half of the
	// sequence (4 bytes), the size of the results (4 bytes), and the results.
	entryHeaderSize = 16
	// segmentSize is the smallest number of cache lines that holds any entry.
	segmentSize = 2112
	// One unused segment per sessionsPerSpareSegment sessions is kept resident, within these limits.
	// When latency rises, many sessions get a second request in flight at once.
	sessionsPerSpareSegment = 4
	minSpareSegmentCount    = 1024
	maxSpareSegmentCount    = 16384
)

// replyList is the cached replies of one session in sequence order: the inline one, if
// any, then the entries of a list of segments. A client with one request in flight
// uses only the former. A pipelined client's replies are appended sequentially and
// released a segment at a time.
type replyList struct {
	inlineDigest  uint64
	first, last   link   // last is valid only if first is not 0.
	lastUsedSize  uint16 // Of segment last.
	inlineSize    uint16 // 0 if there is no inline reply.
	_             uint32
	inlineResults [inlineReplySize]byte
}

func (l *replyList) isEmpty() bool { return l.inlineSize == 0 && l.first == 0 }

func (l *replyList) fitsLastSegment(replySize int) bool {
	return l.first != 0 && int(l.lastUsedSize)+entryHeaderSize+replySize <= segmentSize
}

// segmentHeader is separate from its segment, so that releasing reads a small, dense array.
type segmentHeader struct {
	lastSequence uint64
	next         link   // In the session's list, or in the free list.
	chargeCount  uint32 // 1 if the segment counts against the budget, 0 if it is reserved.
}

type cacheHeader struct {
	usedCount    uint32 // Segments from here on were never used.
	chargedCount uint32
	firstFree    link
}

// replyCache is the pool of segments. A segment that enters an empty list is the
// session's reservation; any other is charged to the shared budget.
type replyCache struct {
	spareSegmentCount int
	headers           *statestore.Array[cacheHeader]
	segmentHeaders    *statestore.Array[segmentHeader]
	segments          *statestore.Array[[segmentSize]byte]
	maxChargedCount   uint32
}

func newReplyCache(store *statestore.Store, limits Limits) replyCache {
	maxChargedCount := int(limits.ReplyCacheBytes / segmentSize)
	return replyCache{
		headers:         statestore.NewArray[cacheHeader](store, arrayCacheHeader, 1),
		segmentHeaders:  statestore.NewArray[segmentHeader](store, arraySegmentHeaders, maxChargedCount+limits.MaxSessionCount),
		segments:        statestore.NewArray[[segmentSize]byte](store, arraySegments, maxChargedCount+limits.MaxSessionCount),
		maxChargedCount: uint32(maxChargedCount),
	}
}

func (c *replyCache) hasSpace(list *replyList, replySize int) bool {
	return list.isEmpty() || list.fitsLastSegment(replySize) || c.headers.Get(0).chargedCount < c.maxChargedCount
}

// prefetchSegments starts to load what a request with a reply of replySize bytes touches outside list.
func (c *replyCache) prefetchSegments(list *replyList, replySize int) {
	if list.first == 0 {
		return
	}
	c.segmentHeaders.Prefetch(list.first.getIndex())
	if list.fitsLastSegment(replySize) {
		prefetch.LoadSlice(c.segments.Get(list.last.getIndex())[list.lastUsedSize:][:entryHeaderSize+replySize])
	}
}

// releaseBelow frees the inline reply, and the segments whose replies are all below
// sequence, which must exceed that of the oldest reply. It returns the number of segments.
func (c *replyCache) releaseBelow(list *replyList, sequence uint64) (segmentCount int) {
	list.inlineSize = 0
	for ; list.first != 0 && c.segmentHeaders.Get(list.first.getIndex()).lastSequence < sequence; segmentCount++ {
		header, segment := c.headers.Mutate(0), c.segmentHeaders.Mutate(list.first.getIndex())
		list.first, segment.next, header.firstFree = segment.next, header.firstFree, list.first
		header.chargedCount -= segment.chargeCount
	}
	return segmentCount
}

func (c *replyCache) appendReply(list *replyList, sequence, digest uint64, results []byte) {
	if list.isEmpty() && len(results) <= inlineReplySize {
		list.inlineDigest, list.inlineSize = digest, uint16(copy(list.inlineResults[:], results))
		return
	}
	if !list.fitsLastSegment(len(results)) {
		c.appendSegment(list)
	}
	c.segmentHeaders.Mutate(list.last.getIndex()).lastSequence = sequence
	entry := c.segments.Mutate(list.last.getIndex())[list.lastUsedSize:]
	binary.LittleEndian.PutUint64(entry, digest)
	binary.LittleEndian.PutUint32(entry[8:], uint32(sequence))
	binary.LittleEndian.PutUint32(entry[12:], uint32(len(results)))
	list.lastUsedSize += uint16(entryHeaderSize + copy(entry[entryHeaderSize:], results))
}

// expectSessions adapts the resident spare segments to sessionCount. It changes no state.
func (c *replyCache) expectSessions(sessionCount int) {
	if c.spareSegmentCount = min(sessionCount/sessionsPerSpareSegment, maxSpareSegmentCount); c.spareSegmentCount > minSpareSegmentCount {
		c.prefaultSegments()
	}
}

func (c *replyCache) prefaultSegments() {
	length := int(c.headers.Get(0).usedCount) + max(c.spareSegmentCount, minSpareSegmentCount)
	c.segmentHeaders.Prefault(length)
	c.segments.Prefault(length)
}

func (c *replyCache) appendSegment(list *replyList) {
	header := c.headers.Mutate(0)
	allocated := header.firstFree
	if allocated == 0 {
		header.usedCount++
		allocated = link(header.usedCount)
		c.prefaultSegments()
	}
	segment := c.segmentHeaders.Mutate(allocated.getIndex())
	header.firstFree = segment.next // 0 in a segment that was never used.
	*segment = segmentHeader{}
	if !list.isEmpty() {
		segment.chargeCount = 1
		header.chargedCount++
	}
	if list.first == 0 {
		list.first = allocated
	} else {
		c.segmentHeaders.Mutate(list.last.getIndex()).next = allocated
	}
	list.last, list.lastUsedSize = allocated, 0
}

// findReply returns the reply to sequence, which list must hold. oldestSequence is
// that of the oldest reply that was not released.
func (c *replyCache) findReply(list *replyList, oldestSequence, sequence uint64) (digest uint64, results []byte) {
	if list.inlineSize != 0 && sequence == oldestSequence {
		return list.inlineDigest, list.inlineResults[:list.inlineSize]
	}
	index := list.first.getIndex()
	for c.segmentHeaders.Get(index).lastSequence < sequence {
		index = c.segmentHeaders.Get(index).next.getIndex()
	}
	for entry := c.segments.Get(index)[:]; ; entry = entry[entryHeaderSize+len(results):] {
		results = entry[entryHeaderSize:][:binary.LittleEndian.Uint32(entry[12:])]
		if binary.LittleEndian.Uint32(entry[8:]) == uint32(sequence) {
			return binary.LittleEndian.Uint64(entry), results
		}
	}
}
