package replica

import (
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// copyOverheadBytes is what a copy costs beyond its bytes. It bounds the number of small ones.
const copyOverheadBytes = 1024

// copyCache holds the packs that gateways have sent ahead of their prepares.
type copyCache struct {
	packs map[multibatch.PackID][]byte
	// order holds the IDs by arrival, removed ones included. The oldest copy is evicted first.
	order []multibatch.PackID
	size  int
	// lastArrivals has an entry for each connected gateway that has sent a copy.
	lastArrivals map[uint64]copyArrival
	// credit limits the requests for late copies: see lateCopyCost.
	credit int
}

type copyArrival struct {
	sequence uint64
	time     time.Duration
}

// add stores a copy of pack in a buffer from buffers, and releases those of the copies that it evicts.
func (c *copyCache) add(id multibatch.PackID, pack []byte, maxSize int, buffers *wire.BufferPool) {
	if _, exists := c.packs[id]; exists {
		return
	}
	if c.packs == nil {
		c.packs = map[multibatch.PackID][]byte{}
	}
	c.packs[id] = buffers.Clone(pack)
	c.order = append(c.order, id)
	c.size += cap(c.packs[id]) + copyOverheadBytes
	for len(c.order) > 0 {
		// The length is bounded too: behind a copy that nothing refers to, removed IDs accumulate.
		if _, exists := c.packs[c.order[0]]; exists && max(c.size, len(c.order)*copyOverheadBytes) <= maxSize {
			return
		}
		buffers.Release(c.take(c.order[0]))
		c.order = c.order[1:]
	}
}

// take removes a copy and returns it, or nil. The caller owns its buffer.
func (c *copyCache) take(id multibatch.PackID) []byte {
	pack, exists := c.packs[id]
	if exists {
		c.size -= cap(pack) + copyOverheadBytes
		delete(c.packs, id)
	}
	return pack
}

// recordArrival notes that the copy id came from its gateway.
func (c *copyCache) recordArrival(id multibatch.PackID, now time.Duration) {
	if c.lastArrivals == nil {
		c.lastArrivals = map[uint64]copyArrival{}
	}
	c.lastArrivals[id.Gateway] = copyArrival{id.Sequence, now}
	c.credit = min(c.credit+1, maxCopyCredit)
}

// isExpected reports whether the gateway's link, which is ordered, has delivered an earlier copy
// since minTime and no later one.
func (c *copyCache) isExpected(id multibatch.PackID, minTime time.Duration) bool {
	last, exists := c.lastArrivals[id.Gateway]
	return exists && last.sequence < id.Sequence && last.time >= minTime
}
