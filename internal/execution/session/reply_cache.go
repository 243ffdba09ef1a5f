package session

import "github.com/palomar-seats/packlog/internal/storage/arraystore"

const (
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
	first, last  link   // last is valid only if first is not 0.
	lastUsedSize uint16 // Of segment last.
	hasInline    bool
	_            [17]byte // Makes a record one cache line.
}

func (l *replyList) isEmpty() bool { return !l.hasInline && l.first == 0 }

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
	usedCount    uint32 // Segments from here on are in no list.
	chargedCount uint32
	firstFree    link
}

// replyCache allocates the segments. A segment that enters an empty list is the
// session's reservation; any other is charged to the shared budget.
type replyCache struct {
	spareSegmentCount int
	headers           *arraystore.Array[cacheHeader]
	segmentHeaders    *arraystore.Array[segmentHeader]
	replies           Replies // Only to prefault its arrays.
	maxChargedCount   uint32
	trims             *arraystore.Array[cacheTrim]
	released          SegmentRange // By the current prepare.
}

func newReplyCache(store *arraystore.Store, ceilings Limits) replyCache {
	segmentCount := int(ceilings.ReplyCacheBytes/segmentSize) + ceilings.getSlotCount()
	return replyCache{
		headers:        arraystore.NewArray[cacheHeader](store, arrayCacheHeader, 1),
		trims:          arraystore.NewArray[cacheTrim](store, arrayCacheTrim, 1),
		segmentHeaders: arraystore.NewArray[segmentHeader](store, arraySegmentHeaders, segmentCount),
		replies: Replies{
			inlineAreas: arraystore.NewArray[[inlineAreaSize]byte](store, arrayInlineReplies, ceilings.getSlotCount()),
			segments:    arraystore.NewArray[[segmentSize]byte](store, arraySegments, segmentCount),
		},
	}
}

func (c *replyCache) hasSpace(list *replyList, replySize int) bool {
	return list.isEmpty() || list.fitsLastSegment(replySize) || c.headers.Get(0).chargedCount < c.maxChargedCount
}

// releaseBelow frees the inline reply, and the segments whose replies are all below
// sequence, which must exceed that of the oldest reply. It returns the number of segments.
func (c *replyCache) releaseBelow(list *replyList, sequence uint64) (segmentCount int) {
	list.hasInline = false
	for ; list.first != 0 && c.segmentHeaders.Get(list.first.getIndex()).lastSequence < sequence; segmentCount++ {
		header, segment := c.headers.Mutate(0), c.segmentHeaders.Mutate(list.first.getIndex())
		firstFree := c.mutateFreeList(header, list.first)
		list.first, segment.next, *firstFree = segment.next, *firstFree, list.first
		header.chargedCount -= segment.chargeCount
	}
	return segmentCount
}

// allocateReply appends an entry to the list of the session in slot.
func (c *replyCache) allocateReply(list *replyList, slot uint32, sequence uint64, replySize int) ReplyLocation {
	if list.isEmpty() && entryHeaderSize+replySize <= inlineAreaSize {
		list.hasInline = true
		return ReplyLocation{index: slot, isInline: true}
	}
	if !list.fitsLastSegment(replySize) {
		c.appendSegment(list)
	}
	c.segmentHeaders.Mutate(list.last.getIndex()).lastSequence = sequence
	location := ReplyLocation{index: uint32(list.last.getIndex()), offset: list.lastUsedSize}
	list.lastUsedSize += uint16(entryHeaderSize + replySize)
	return location
}

// expectSessions adapts the resident spare segments to sessionCount. It changes no state.
func (c *replyCache) expectSessions(sessionCount int) {
	c.spareSegmentCount = min(sessionCount/sessionsPerSpareSegment, maxSpareSegmentCount)
	if c.spareSegmentCount > minSpareSegmentCount {
		c.prefaultSegments()
	}
}

func (c *replyCache) prefaultSegments() {
	length := int(c.headers.Get(0).usedCount) + max(c.spareSegmentCount, minSpareSegmentCount)
	c.segmentHeaders.Prefault(length)
	c.replies.segments.Prefault(length)
}

func (c *replyCache) appendSegment(list *replyList) {
	header := c.headers.Mutate(0)
	if header.firstFree == 0 {
		c.reuseRetiredSegments(header)
	}
	allocated := header.firstFree
	if allocated == 0 {
		header.usedCount++
		allocated = link(header.usedCount)
		c.prefaultSegments()
	}
	segment := c.segmentHeaders.Mutate(allocated.getIndex())
	header.firstFree = segment.next // 0 in a segment that was in no list.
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

// findSegment returns the start of the segment that holds the reply to sequence.
func (c *replyCache) findSegment(list *replyList, sequence uint64) ReplyLocation {
	index := list.first.getIndex()
	for c.segmentHeaders.Get(index).lastSequence < sequence {
		index = c.segmentHeaders.Get(index).next.getIndex()
	}
	return ReplyLocation{index: uint32(index)}
}
