package changefeed

import (
	"slices"
	"sort"
	"sync"

	"github.com/palomar-seats/packlog/internal/protocol/changestream"
)

// maxCachedPageCount times the page size bounds the pages in memory. If the disk falls further behind, the
// files get a gap, which only a replay can serve; execution never waits for them.
const maxCachedPageCount = 256

// page holds the blocks of the ops from firstOp to nextOp-1.
type page struct {
	firstOp, nextOp uint64
	data            []byte
}

// truncateAfter removes the blocks of the ops after lastOp.
func (p *page) truncateAfter(lastOp uint64) error {
	for offset := 0; p.nextOp > lastOp+1; {
		header, err := changestream.ParseHeader(p.data[offset:])
		if err != nil {
			return err
		}
		if header.Op > lastOp {
			p.data, p.nextOp = p.data[:offset], lastOp+1
		}
		offset += header.Size
	}
	return nil
}

type cachedPage struct {
	page
	// offsets holds the index in data of the first block of each op.
	offsets []uint32
}

// pageCache holds the most recent blocks. Readers get copies, so it reuses its memory and makes no garbage.
type pageCache struct {
	pageSize int
	// writerWake is signaled when a page is complete.
	writerWake chan struct{}

	mutex     sync.Mutex
	pages     []cachedPage
	byteCount int
}

func newPageCache(pageSize int) *pageCache {
	return &pageCache{pageSize: pageSize, writerWake: make(chan struct{}, 1)}
}

// addBlocks copies all the blocks of op, which is above the earlier ops.
func (c *pageCache) addBlocks(op uint64, blocks []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.pages) == 0 || !c.pages[len(c.pages)-1].canAppend(op, len(blocks)) {
		c.startPage(op, max(c.pageSize, len(blocks)))
		signal(c.writerWake)
	}
	last := &c.pages[len(c.pages)-1]
	last.offsets = append(last.offsets, uint32(len(last.data)))
	last.data, last.nextOp = append(last.data, blocks...), op+1
}

func (p *page) canAppend(op uint64, size int) bool {
	return op == p.nextOp && len(p.data)+size <= cap(p.data)
}

// startPage requires mutex.
func (c *pageCache) startPage(firstOp uint64, capacity int) {
	var evicted cachedPage
	for len(c.pages) > 0 && c.byteCount+capacity > maxCachedPageCount*c.pageSize {
		evicted, c.pages[0], c.pages = c.pages[0], cachedPage{}, c.pages[1:]
		c.byteCount -= cap(evicted.data)
	}
	if cap(evicted.data) != capacity {
		evicted.data = make([]byte, 0, capacity)
	}
	c.pages = append(c.pages, cachedPage{page{firstOp, firstOp, evicted.data[:0]}, evicted.offsets[:0]})
	c.byteCount += capacity
}

// copyFrom copies to buffer the blocks from the first cached op at or above op to the end of its page. The
// result is empty if there is no such op. isComplete says that the page will not grow.
func (c *pageCache) copyFrom(op uint64, buffer []byte) (found page, isComplete bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := sort.Search(len(c.pages), func(index int) bool { return c.pages[index].nextOp > op })
	if index == len(c.pages) {
		return page{data: buffer[:0]}, false
	}
	source := &c.pages[index]
	op = max(op, source.firstOp)
	data := append(buffer[:0], source.data[source.offsets[op-source.firstOp]:]...)
	return page{firstOp: op, nextOp: source.nextOp, data: data}, index < len(c.pages)-1
}

// getLastRun returns the ops after the last gap, or zeros without pages.
func (c *pageCache) getLastRun() (firstOp, nextOp uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := len(c.pages) - 1
	if index < 0 {
		return 0, 0
	}
	for index > 0 && c.pages[index-1].nextOp == c.pages[index].firstOp {
		index--
	}
	return c.pages[index].firstOp, c.pages[len(c.pages)-1].nextOp
}

// contains reports whether op is cached.
func (c *pageCache) contains(op uint64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := sort.Search(len(c.pages), func(index int) bool { return c.pages[index].nextOp > op })
	return index < len(c.pages) && c.pages[index].firstOp <= op
}

// removeFrom removes op and the later ops.
func (c *pageCache) removeFrom(op uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index := len(c.pages) - 1; index >= 0 && c.pages[index].nextOp > op; index-- {
		if last := &c.pages[index]; last.firstOp < op {
			keptCount := op - last.firstOp
			last.data, last.offsets, last.nextOp = last.data[:last.offsets[keptCount]], last.offsets[:keptCount], op
		} else {
			c.byteCount -= cap(last.data)
			c.pages = slices.Delete(c.pages, index, index+1)
		}
	}
}

func (c *pageCache) removeAll() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.pages, c.byteCount = nil, 0
}
