package session

import "time"

// After an overload most segments are free. A trim sorts the free list and retires the last segments, so that the
// sessions move to the first ones. It removes the free ones at the end, and later prepares release their memory.

const (
	trimInterval = 10 * time.Second
	// maxReleasedSegmentCount bounds the work of one prepare.
	maxReleasedSegmentCount = 256
)

// cacheTrim is replicated, because the content of a free segment is part of the state's hash.
type cacheTrim struct {
	dueAt int64
	// releaseEnd is the end of the segments that are yet to be released, or 0.
	releaseEnd int64
	// A freed segment beyond retiredAfter, unless that is 0, goes to the list at firstRetired.
	retiredAfter, firstRetired link
}

// SegmentRange is the argument of Replies.ReleaseSegments.
type SegmentRange struct{ firstIndex, count int }

// GetReleasedSegments returns the segments that the last BeginPrepare has given up.
func (t *Table) GetReleasedSegments() SegmentRange { return t.cache.released }

// ReleaseSegments precedes the first Write of the prepare for which Table.GetReleasedSegments has returned released.
func (r *Replies) ReleaseSegments(released SegmentRange) {
	if released.count != 0 && !r.segments.IsOmitted() {
		r.segments.ReleaseRange(released.firstIndex, released.count)
	}
}

// advanceTrim follows expectSessions. The spare segments stay resident.
func (c *replyCache) advanceTrim(now int64) (released SegmentRange) {
	header, spareCount := c.headers.Get(0), max(c.spareSegmentCount, minSpareSegmentCount)
	if trim := c.trims.Get(0); trim.dueAt <= now && int(header.usedCount) > 2*(int(header.chargedCount)+spareCount) {
		trim = c.trims.Mutate(0)
		trim.dueAt, trim.releaseEnd = now+int64(trimInterval), max(trim.releaseEnd, int64(header.usedCount))
		c.sortFreeList(trim, spareCount)
	}
	end := int(c.trims.Get(0).releaseEnd)
	if start := max(int(header.usedCount)+spareCount, end-maxReleasedSegmentCount); start < end {
		released = SegmentRange{start, end - start}
	}
	if end != 0 {
		c.trims.Mutate(0).releaseEnd = int64(released.firstIndex)
	}
	return released
}

// mutateFreeList returns the head of the list for a freed segment.
func (c *replyCache) mutateFreeList(header *cacheHeader, freed link) *link {
	if retiredAfter := c.trims.Get(0).retiredAfter; retiredAfter != 0 && freed > retiredAfter {
		return &c.trims.Mutate(0).firstRetired
	}
	return &header.firstFree
}

// reuseRetiredSegments refills the empty free list.
func (c *replyCache) reuseRetiredSegments(header *cacheHeader) {
	if c.trims.Get(0).retiredAfter != 0 {
		trim := c.trims.Mutate(0)
		header.firstFree, trim.firstRetired, trim.retiredAfter = trim.firstRetired, 0, 0
	}
}

func (c *replyCache) sortFreeList(trim *cacheTrim, spareCount int) {
	header := c.headers.Mutate(0)
	isFree := make([]bool, header.usedCount)
	trim.retiredAfter = link(int(header.usedCount) + spareCount)
	for _, free := range [...]link{header.firstFree, trim.firstRetired} {
		for ; free != 0; free = c.segmentHeaders.Get(free.getIndex()).next {
			isFree[free.getIndex()] = true
			trim.retiredAfter--
		}
	}
	header.firstFree, trim.firstRetired = 0, 0
	for index := len(isFree) - 1; index >= 0; index-- {
		if !isFree[index] {
			continue
		}
		*c.segmentHeaders.Mutate(index) = segmentHeader{next: header.firstFree}
		if index+1 == int(header.usedCount) {
			header.usedCount--
		} else {
			header.firstFree = link(index + 1)
		}
	}
}
