package replica

import (
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/multibatch"
	"github.com/palomar-seats/packlog/internal/wire"
)

// With fan-out a gateway sends each pack to every replica, and the primary sends a backup only the
// outline of a prepare. The backup assembles the identical prepare and hands it to the protocol,
// which cannot tell the difference. Whatever goes wrong here, repair fetches the whole prepare.

// maxOutlineCount bounds the outlines that wait for a pack.
const maxOutlineCount = 1024

// copyCache holds the packs that gateways have sent ahead of their prepares.
type copyCache struct {
	packs map[multibatch.PackID][]byte
	// order holds the IDs by arrival, removed ones included. The oldest copy is evicted first.
	order []multibatch.PackID
	size  int
}

// copyOverheadBytes is what a copy costs beyond its bytes. It bounds the number of small ones.
const copyOverheadBytes = 1024

func (c *copyCache) add(id multibatch.PackID, pack []byte, maxSize int) {
	if _, exists := c.packs[id]; exists {
		return
	}
	if c.packs == nil {
		c.packs = map[multibatch.PackID][]byte{}
	}
	c.packs[id] = pack
	c.order = append(c.order, id)
	c.size += len(pack) + copyOverheadBytes
	for len(c.order) > 0 {
		if _, exists := c.packs[c.order[0]]; exists && c.size <= maxSize {
			return
		}
		c.remove(c.order[0])
		c.order = c.order[1:]
	}
}

func (c *copyCache) remove(id multibatch.PackID) {
	if pack, exists := c.packs[id]; exists {
		c.size -= len(pack) + copyOverheadBytes
		delete(c.packs, id)
	}
}

// pendingOutline is a prepare that is being assembled.
type pendingOutline struct {
	message     *wire.PeerMessage
	header      wire.PrepareHeader
	entries     []wire.OutlineEntry
	arrivalTime time.Duration
	isRequested bool
}

// sendPrepare replaces the packs of which the backup has a copy by references.
func (r *Replica) sendPrepare(backup int, message *wire.PeerMessage) {
	hasCopy := func(mask uint8) bool { return mask&(1<<backup) != 0 }
	if slices.ContainsFunc(r.copyMasks, hasCopy) {
		outline := *message
		outline.Type, outline.Prepares = wire.PeerPrepareOutline, nil
		outline.Body = wire.EncodeOutline(message.Prepares[0], func(packIndex int) bool { return hasCopy(r.copyMasks[packIndex]) })
		message = &outline
	}
	r.environment.SendToPeer(backup, message)
}

func (r *Replica) handleOutline(message *wire.PeerMessage) {
	header, entries, err := wire.ParseOutline(message.Body)
	if err != nil {
		r.Logger.Warn("ignoring an outline", "sender", message.Sender, "error", err)
		return
	}
	if len(r.outlines) == maxOutlineCount {
		r.outlines = r.outlines[1:]
	}
	r.outlines = append(r.outlines, &pendingOutline{message: message, header: header, entries: entries, arrivalTime: r.getMonotonicTime()})
}

// assembleOutlines delivers prepares in order, since a gap would start a needless repair.
func (r *Replica) assembleOutlines() {
	for len(r.outlines) > 0 {
		outline := r.outlines[0]
		isObsolete := outline.header.View != r.protocol.GetView() || !r.protocol.GetHead().GetPosition().IsBefore(outline.header.GetPosition())
		if !isObsolete && !r.deliverOutline(outline) && r.getMonotonicTime()-outline.arrivalTime < outlineTimeoutFactor*r.Limits.CopyDelay {
			r.requestMissingPacks()
			return
		}
		for _, entry := range outline.entries {
			r.copies.remove(entry.ID)
		}
		r.outlines[0], r.outlines = nil, r.outlines[1:]
	}
}

// outlineTimeoutFactor times Limits.CopyDelay is the age at which an outline is left to repair.
const outlineTimeoutFactor = 20

// resolveReferences fills in the packs that have arrived, and returns the indexes of the others.
func (r *Replica) resolveReferences(outline *pendingOutline) (missingIndexes []byte) {
	for index := range outline.entries {
		entry := &outline.entries[index]
		if entry.Pack == nil {
			entry.Pack = r.copies.packs[entry.ID]
		}
		if entry.Pack == nil {
			missingIndexes = wire.AppendIndex(missingIndexes, index)
		}
	}
	return missingIndexes
}

// deliverOutline reports false while a pack is missing.
func (r *Replica) deliverOutline(outline *pendingOutline) bool {
	if r.resolveReferences(outline) != nil {
		return false
	}
	packs := make([][]byte, len(outline.entries))
	for index, entry := range outline.entries {
		packs[index] = entry.Pack
	}
	if prepare := wire.NewPrepare(outline.header, packs); prepare.PrepareHeader == outline.header {
		message := *outline.message
		message.Type, message.Body, message.Prepares = wire.PeerPrepare, nil, []*wire.Prepare{prepare}
		r.protocol.HandleMessage(&message)
	}
	return true
}

func (r *Replica) requestMissingPacks() {
	now := r.getMonotonicTime()
	for _, outline := range r.outlines {
		if now-outline.arrivalTime < r.Limits.CopyDelay {
			return
		}
		if outline.isRequested {
			continue
		}
		outline.isRequested = true
		if missingIndexes := r.resolveReferences(outline); missingIndexes != nil {
			request := r.protocol.NewMessage(wire.PeerRequestPacks)
			request.First, request.Body = outline.header.Op, missingIndexes
			r.environment.SendToPeer(int(outline.message.Sender), request)
			r.status.MissingCopyCount++
		}
	}
}

func (r *Replica) handleRequestPacks(request *wire.PeerMessage) {
	prepare := r.protocol.GetPrepare(request.First)
	if prepare == nil {
		return
	}
	response := r.protocol.NewMessage(wire.PeerPacks)
	indexes, packIndex := wire.ParseIndexes(request.Body), 0
	for _, pack := range prepare.Packs() {
		if len(indexes) > 0 && indexes[0] == packIndex {
			response.Body, indexes = append(response.Body, pack...), indexes[1:]
		}
		packIndex++
	}
	r.environment.SendToPeer(int(request.Sender), response)
}

func (r *Replica) handlePacks(message *wire.PeerMessage) {
	for header, pack := range wire.IteratePacks(message.Body) {
		r.copies.add(header.ID, pack, r.Limits.CopyBytes)
	}
}
