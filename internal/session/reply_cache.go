package session

import (
	"unsafe"

	"github.com/palomar-seats/packlog/internal/multibatch"
	"github.com/palomar-seats/packlog/internal/statestore"
)

const (
	blockResultsSize  = 9 * multibatch.ResultSize
	maxBlocksPerReply = (multibatch.MaxEventCount*multibatch.ResultSize + blockResultsSize - 1) / blockResultsSize
	replyBlockSize    = int64(unsafe.Sizeof(replyBlock{}))
	// prefaultBlockCount is the number of unused blocks that are kept resident.
	prefaultBlockCount = 8192
)

// replyBlock holds up to nine results in five cache lines. A longer reply takes consecutive blocks of
// its session's list. Blocks have one size, so the pool does not fragment.
type replyBlock struct {
	sequence      uint64
	digest        uint64
	next          link   // In the session's list, or in the free list.
	remainingSize uint32 // Of the reply from this block on, in bytes.
	chargeCount   uint32 // 1 if the block counts against the budget, 0 if it is reserved.
	_             uint32
	results       [blockResultsSize]byte
}

// replyList is the blocks of one session in sequence order. last is valid only if first is not 0.
type replyList struct {
	first, last link
}

type cacheHeader struct {
	usedCount    uint32 // Blocks from here on were never used.
	chargedCount uint32
	firstFree    link
}

// replyCache is the pool of reply blocks. A reply that enters an empty list uses
// the session's reservation; any other is charged to the shared budget.
type replyCache struct {
	headers         *statestore.Array[cacheHeader]
	blocks          *statestore.Array[replyBlock]
	maxChargedCount int
}

func newReplyCache(store *statestore.Store, limits Limits) replyCache {
	maxChargedCount := int(limits.ReplyCacheBytes / replyBlockSize)
	return replyCache{
		headers:         statestore.NewArray[cacheHeader](store, arrayCacheHeader, 1),
		blocks:          statestore.NewArray[replyBlock](store, arrayReplyBlocks, maxChargedCount+limits.MaxSessionCount*maxBlocksPerReply),
		maxChargedCount: maxChargedCount,
	}
}

func (c *replyCache) hasSpace(list replyList, replySize int) bool {
	blockCount := (replySize + blockResultsSize - 1) / blockResultsSize
	return list.first == 0 || int(c.headers.Get(0).chargedCount)+blockCount <= c.maxChargedCount
}

// prefetchBlocks starts to load what appending a reply of replySize bytes usually
// touches: part of the first block, which is released and reused, and the last block's link.
func (c *replyCache) prefetchBlocks(list replyList, replySize int) {
	const headerSize = int(unsafe.Offsetof(replyBlock{}.results))
	c.blocks.PrefetchPrefix(list.first.getIndex(), headerSize+replySize)
	if list.last != list.first {
		c.blocks.PrefetchPrefix(list.last.getIndex(), headerSize)
	}
}

// releaseOldest frees the first replyCount replies of list and returns their number of
// blocks. It reads no block that it keeps: that one is not in the CPU cache.
func (c *replyCache) releaseOldest(list *replyList, replyCount uint64) (blockCount int) {
	header := c.headers.Mutate(0)
	for ; replyCount > 0 && list.first != 0; blockCount++ {
		block := c.blocks.Mutate(list.first.getIndex())
		list.first, block.next, header.firstFree = block.next, header.firstFree, list.first
		header.chargedCount -= block.chargeCount
		if block.remainingSize <= blockResultsSize {
			replyCount--
		}
	}
	return blockCount
}

func (c *replyCache) appendReply(list *replyList, sequence, digest uint64, results []byte) {
	header := c.headers.Mutate(0)
	var chargeCount uint32
	if list.first != 0 {
		chargeCount = 1
	}
	for remaining := results; len(remaining) > 0; {
		// The free list is a stack, so this is usually the block that the same request released.
		allocated := header.firstFree
		if allocated == 0 {
			header.usedCount++
			allocated = link(header.usedCount)
			c.blocks.Prefault(allocated.getIndex() + prefaultBlockCount)
		}
		block := c.blocks.Mutate(allocated.getIndex())
		header.firstFree = block.next // 0 in a block that was never used.
		header.chargedCount += chargeCount
		block.sequence, block.digest, block.next = sequence, digest, 0
		block.remainingSize, block.chargeCount = uint32(len(remaining)), chargeCount
		remaining = remaining[copy(block.results[:], remaining):]

		if list.first == 0 {
			list.first = allocated
		} else {
			c.blocks.Mutate(list.last.getIndex()).next = allocated
		}
		list.last = allocated
	}
}

// readReply copies the cached reply to sequence, which list must hold, into results.
func (c *replyCache) readReply(list replyList, sequence, digest uint64, results []byte) multibatch.Status {
	block := c.blocks.Get(list.first.getIndex())
	for block.sequence != sequence {
		block = c.blocks.Get(block.next.getIndex())
	}
	if block.digest != digest || int(block.remainingSize) != len(results) {
		return multibatch.StatusConflict
	}
	for {
		if results = results[copy(results, block.results[:]):]; len(results) == 0 {
			return multibatch.StatusDuplicate
		}
		block = c.blocks.Get(block.next.getIndex())
	}
}
