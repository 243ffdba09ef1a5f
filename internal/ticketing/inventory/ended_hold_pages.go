package inventory

import "math/bits"

// This file grows and shrinks the tries of an endedHoldTable. A record keeps its bucket within the page.

// maxMergedRecordCount is far enough below the size at which a page splits that the two never alternate.
const maxMergedRecordCount = recordsPerPage / 2

// linkPage makes page the leaf that description names.
func (t *endedHoldTable) linkPage(page uint32, description endedHoldPage) {
	*t.pages.mutate(page) = description
	t.setLeafPage(&description, page)
	*t.mutatePageCount(&description)++
	t.partitions.mutate(uint32(description.Partition)).DepthMask |= 1 << description.Depth
	t.scheduleSweep(description.EarliestExpiry)
}

func (t *endedHoldTable) scheduleSweep(second uint32) {
	if !isAtOrBefore(t.header.get(0).NextSweepTime, second) {
		t.header.mutate(0).NextSweepTime = second
	}
}

// unlinkPage is the inverse of linkPage.
func (t *endedHoldTable) unlinkPage(page uint32) (description endedHoldPage) {
	description = *t.pages.get(page)
	t.setLeafPage(&description, 0)
	pageCount := t.mutatePageCount(&description)
	if *pageCount--; *pageCount == 0 {
		t.partitions.mutate(uint32(description.Partition)).DepthMask &^= 1 << description.Depth
	}
	return description
}

func (t *endedHoldTable) hasFreePage() bool {
	header := t.header.get(0)
	return header.FreePage != 0 || int(header.PageEnd)+1 < len(t.pages.elements)
}

// allocatePage returns an empty, linked page, or 0 if none is left.
func (t *endedHoldTable) allocatePage(description endedHoldPage) uint32 {
	if !t.hasFreePage() {
		return 0
	}
	header := t.header.mutate(0)
	page := header.FreePage
	if page == 0 {
		header.PageEnd++
		page = header.PageEnd
	}
	header.FreePage = t.pages.get(page).NextFree
	t.linkPage(page, description)
	return page
}

// releasePage frees an empty, linked page.
func (t *endedHoldTable) releasePage(page uint32) {
	t.unlinkPage(page)
	header := t.header.mutate(0)
	*t.pages.mutate(page), header.FreePage = endedHoldPage{NextFree: header.FreePage}, page
}

// splitPage moves about half of the records of page to a new one. It reports false if the table cannot grow.
func (t *endedHoldTable) splitPage(page uint32) bool {
	if t.pages.get(page).Depth == t.depthLimit || !t.hasFreePage() {
		return false
	}
	child := t.unlinkPage(page)
	child.Depth, child.Prefix = child.Depth+1, child.Prefix<<1
	t.linkPage(page, child)
	child.Prefix++
	sibling := t.allocatePage(child)
	records := t.records.getRange(page*recordsPerPage, recordsPerPage)
	copy(t.records.mutateRange(sibling*recordsPerPage, recordsPerPage), records)
	tags := t.tags.mutateRange(page*bucketsPerPage, bucketsPerPage)
	siblingTags := t.tags.mutateRange(sibling*bucketsPerPage, bucketsPerPage)
	for bucket := range tags {
		var movedMask uint64
		for slot := range recordsPerBucket {
			path := getTriePath(records[bucket*recordsPerBucket+slot].getPosition())
			movedMask = movedMask>>8 | -uint64(path>>((32-child.Depth)%32)&1)<<56
		}
		tags[bucket], siblingTags[bucket] = tags[bucket]&^movedMask, tags[bucket]&movedMask
	}
	return true
}

func (t *endedHoldTable) countBucketRecords(bucket uint32) int {
	return recordsPerBucket - bits.OnesCount64(matchTags(*t.tags.get(bucket), 0))
}

// canMerge reports whether the records of two pages fit one, and are at most maxRecordCount.
func (t *endedHoldTable) canMerge(page, sibling uint32, maxRecordCount int) bool {
	for offset := range uint32(bucketsPerPage) {
		count := t.countBucketRecords(page*bucketsPerPage+offset) + t.countBucketRecords(sibling*bucketsPerPage+offset)
		if maxRecordCount -= count; count > recordsPerBucket || maxRecordCount < 0 {
			return false
		}
	}
	return true
}

// mergeSibling moves the records of the sibling of page into it if both are sparse, and reports whether it has.
// The caller must then recompute EarliestExpiry.
func (t *endedHoldTable) mergeSibling(page uint32) bool {
	description := t.pages.get(page)
	if description.Depth == 0 {
		return false
	}
	sibling := t.findLeafPage(description.Partition, description.Depth, description.Prefix^1)
	if sibling == 0 || !t.canMerge(page, sibling, maxMergedRecordCount) {
		return false
	}
	for offset := range uint32(recordsPerPage) {
		if index := sibling*recordsPerPage + offset; t.isRecordUsed(index) {
			t.moveRecord(index, page*bucketsPerPage+offset/recordsPerBucket)
		}
	}
	parent := t.unlinkPage(page)
	parent.Depth, parent.Prefix = parent.Depth-1, parent.Prefix>>1
	t.releasePage(sibling)
	t.linkPage(page, parent)
	return true
}

func (t *endedHoldTable) releaseIfEmptyRoot(page uint32) {
	if t.pages.get(page).Depth == 0 && t.canMerge(page, 0, 0) {
		t.releasePage(page)
	}
}

func (t *endedHoldTable) prefault(expectsGrowth bool) {
	pageEnd := t.header.get(0).PageEnd
	t.tags.prefaultAfter(pageEnd*bucketsPerPage, expectsGrowth)
	t.records.prefaultAfter(pageEnd*recordsPerPage, expectsGrowth)
	t.pages.prefaultAfter(pageEnd, expectsGrowth)
	// No trie has more leaves than the table has pages. Few are deeper than maxPrefaultedDepth, and those are sparse.
	const maxPrefaultedDepth = 10
	t.trieNodes.prefaultAfter(t.getTrieNode(0, uint16(min(bits.Len32(pageEnd), maxPrefaultedDepth)), 0), expectsGrowth)
}
