package replica

import (
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// cachedPackOverheadBytes is added to the size of each cached pack, which bounds the number of small ones.
const cachedPackOverheadBytes = 1024

// packCache holds the fan-out packs, which gateways send to a backup ahead of their prepares.
type packCache struct {
	packs map[multibatch.PackID][]byte
	// order holds the IDs by arrival, removed ones included. The oldest pack is evicted first.
	order []multibatch.PackID
	size  int
	// lastArrivals has an entry for each connected gateway that has sent a fan-out pack.
	lastArrivals map[uint64]packArrival
}

type packArrival struct {
	sequence uint64
	time     time.Duration
}

// add stores a copy of pack in a buffer from buffers, and releases those of the packs that it evicts.
func (c *packCache) add(id multibatch.PackID, pack []byte, maxSize int, buffers *wire.BufferPool) {
	if _, exists := c.packs[id]; exists {
		return
	}
	if c.packs == nil {
		c.packs = map[multibatch.PackID][]byte{}
	}
	c.packs[id] = buffers.Clone(pack)
	c.order = append(c.order, id)
	c.size += cap(c.packs[id]) + cachedPackOverheadBytes
	for len(c.order) > 0 {
		// The length is bounded too: behind a pack that nothing refers to, removed IDs accumulate.
		_, exists := c.packs[c.order[0]]
		if exists && max(c.size, len(c.order)*cachedPackOverheadBytes) <= maxSize {
			return
		}
		buffers.Release(c.take(c.order[0]))
		c.order = c.order[1:]
	}
}

// take removes a pack and returns it, or nil. The caller owns its buffer.
func (c *packCache) take(id multibatch.PackID) []byte {
	pack, exists := c.packs[id]
	if exists {
		c.size -= cap(pack) + cachedPackOverheadBytes
		delete(c.packs, id)
	}
	return pack
}

// recordArrival notes that the pack id came from its gateway.
func (c *packCache) recordArrival(id multibatch.PackID, now time.Duration) {
	if c.lastArrivals == nil {
		c.lastArrivals = map[uint64]packArrival{}
	}
	c.lastArrivals[id.Gateway] = packArrival{id.Sequence, now}
}

// isExpected reports whether the gateway's link, which is ordered, has delivered an earlier pack
// since minTime and no later one.
func (c *packCache) isExpected(id multibatch.PackID, minTime time.Duration) bool {
	last, exists := c.lastArrivals[id.Gateway]
	return exists && last.sequence < id.Sequence && last.time >= minTime
}
