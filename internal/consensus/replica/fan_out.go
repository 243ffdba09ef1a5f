package replica

import (
	"math/bits"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// With fan-out a gateway sends each pack to every replica, and the primary sends a backup only the
// outline of a prepare. The backup assembles the identical prepare and hands it to the protocol,
// which cannot tell the difference. Whatever goes wrong here, repair fetches the whole prepare.

const (
	// maxCompactPrepareCount bounds the outlines that wait for a pack.
	maxCompactPrepareCount = 4096
	// These multiples of Limits.FanOutDelay are the silence after which a gateway's copies are no longer
	// expected, the age at which an outline that lacks such a copy is left to repair, and the age at
	// which any outline is.
	copySilenceFactor          = 10
	outlineTimeoutFactor       = 30
	maxCompactPrepareAgeFactor = 300
	// A copy that is late but expected is requested only for credit, of which each received copy earns
	// one. So a backup that is short of bandwidth adds at most 1/lateCopyCost to its own traffic
	// (journal/006-pack-fan-out.md).
	lateCopyCost  = 16
	maxCopyCredit = 64 * lateCopyCost
)

// pendingPrepare is a prepare that is being assembled.
type pendingPrepare struct {
	message     *wire.PeerMessage
	header      wire.PrepareHeader
	entries     []wire.CompactPrepareEntry
	arrivalTime time.Duration
	isRequested bool
	// copies holds the packs of entries that were taken from the copyCache.
	copies [][]byte
}

// sendPrepare replaces the packs of which the backup has a copy by references.
func (r *Replica) sendPrepare(backup int, message *wire.PeerMessage) {
	hasCopy := func(mask uint8) bool { return mask&(1<<backup) != 0 }
	copyCount := 0
	for _, mask := range r.fanOutMasks {
		if hasCopy(mask) {
			copyCount++
		}
	}
	// Until most gateways reach a lagging backup, its packs would compete with the results for the primary's link.
	if r.Limits.FanOut && r.laggingMask&(1<<backup) != 0 && 2*copyCount < len(r.fanOutMasks) {
		return
	}
	if copyCount > 0 {
		outline := *message
		outline.Type, outline.Prepares = wire.PeerCompactPrepare, nil
		outline.Body = wire.EncodeCompactPrepare(message.Prepares[0], func(packIndex int) bool {
			return hasCopy(r.fanOutMasks[packIndex])
		})
		message = &outline
	}
	r.environment.SendToPeer(backup, message)
}

// updateLaggingMask leaves the mask empty if every majority includes a backup that is far behind.
func (r *Replica) updateLaggingMask() {
	var mask uint8
	for index := range r.ReplicaCount {
		state, isLive := r.protocol.GetPeerState(index)
		if isLive && state.ExecutedOffset+uint64(r.Limits.Protocol.RepairBufferBytes) < r.execution.applied.Offset &&
			state.Head.Op < r.protocol.GetCommit() && r.protocol.GetPrepare(state.Head.Op+1) == nil {
			mask |= 1 << index
		}
	}
	if !r.protocol.IsPrimary() || bits.OnesCount8(mask) > (r.ReplicaCount-1)/2 {
		mask = 0
	}
	r.laggingMask = mask
}

func (r *Replica) handleCompactPrepare(message *wire.PeerMessage) {
	header, entries, err := wire.ParseCompactPrepare(message.Body)
	if err != nil {
		r.Logger.Warn("ignoring an outline", "sender", message.Sender, "error", err)
		return
	}
	if len(r.outlines) == maxCompactPrepareCount {
		r.outlines = r.outlines[1:]
	}
	r.outlines = append(r.outlines,
		&pendingPrepare{message: message, header: header, entries: entries, arrivalTime: r.getMonotonicTime()})
}

// assembleCompactPrepares delivers prepares in order, since a gap would start a needless repair.
func (r *Replica) assembleCompactPrepares() {
	for len(r.outlines) > 0 {
		outline := r.outlines[0]
		isObsolete := outline.header.View != r.protocol.GetView() ||
			!r.protocol.GetHead().GetPosition().IsBefore(outline.header.GetPosition())
		if !isObsolete && !r.deliverCompactPrepare(outline) {
			if !r.hasCompactPrepareExpired(outline) {
				r.protocol.ExpectPrepare(outline.header.Op)
				r.requestMissingPacks()
				return
			}
			r.protocol.StartRepair(outline.header.Op)
		}
		for _, entry := range outline.entries {
			r.Buffers.Release(r.copies.take(entry.ID))
		}
		for _, pack := range outline.copies {
			r.Buffers.Release(pack)
		}
		r.outlines[0], r.outlines = nil, r.outlines[1:]
	}
}

func (r *Replica) hasCompactPrepareExpired(outline *pendingPrepare) bool {
	now := r.getMonotonicTime()
	age := now - outline.arrivalTime
	return age >= maxCompactPrepareAgeFactor*r.Limits.FanOutDelay ||
		age >= outlineTimeoutFactor*r.Limits.FanOutDelay && !r.areCopiesExpected(outline, now)
}

// areCopiesExpected reports whether each missing pack is still in transit from its gateway.
func (r *Replica) areCopiesExpected(outline *pendingPrepare, now time.Duration) bool {
	return !slices.ContainsFunc(outline.entries, func(entry wire.CompactPrepareEntry) bool {
		return entry.Pack == nil && !r.copies.isExpected(entry.ID, now-copySilenceFactor*r.Limits.FanOutDelay)
	})
}

// resolveReferences fills in the packs that have arrived, and returns the indexes of the others.
func (r *Replica) resolveReferences(outline *pendingPrepare) (missingIndexes []byte) {
	for index := range outline.entries {
		entry := &outline.entries[index]
		if entry.Pack == nil {
			entry.Pack = r.copies.take(entry.ID)
			if entry.Pack == nil {
				missingIndexes = wire.AppendIndex(missingIndexes, index)
			} else {
				outline.copies = append(outline.copies, entry.Pack)
			}
		}
	}
	return missingIndexes
}

// deliverCompactPrepare reports false while a pack is missing.
func (r *Replica) deliverCompactPrepare(outline *pendingPrepare) bool {
	if r.resolveReferences(outline) != nil {
		return false
	}
	packs := make([][]byte, len(outline.entries))
	for index, entry := range outline.entries {
		packs[index] = entry.Pack
	}
	if prepare := r.Buffers.NewPrepare(outline.header, packs); prepare.PrepareHeader == outline.header {
		message := *outline.message
		message.Type, message.Body, message.Prepares = wire.PeerPrepare, nil, []*wire.Prepare{prepare}
		r.deliverMessage(&message)
	}
	return true
}

func (r *Replica) requestMissingPacks() {
	now := r.getMonotonicTime()
	for _, outline := range r.outlines {
		if now-outline.arrivalTime < r.Limits.FanOutDelay {
			return
		}
		if outline.isRequested {
			continue
		}
		if missingIndexes := r.resolveReferences(outline); missingIndexes != nil {
			if r.areCopiesExpected(outline, now) {
				cost := min(lateCopyCost*len(wire.ParseIndexes(missingIndexes)), maxCopyCredit)
				if cost > r.copies.credit {
					return
				}
				r.copies.credit -= cost
			}
			request := r.protocol.NewMessage(wire.PeerRequestPacks)
			request.First, request.Body = outline.header.Op, missingIndexes
			r.environment.SendToPeer(int(outline.message.Sender), request)
			r.status.MissingPackCount++
		}
		outline.isRequested = true
	}
}

func (r *Replica) handleRequestPacks(request *wire.PeerMessage) {
	prepare := r.protocol.GetPrepare(request.First)
	if prepare == nil {
		return
	}
	response := r.protocol.NewMessage(wire.PeerPacks)
	response.First = request.First
	indexes, packIndex := wire.ParseIndexes(request.Body), 0
	for _, pack := range prepare.Packs() {
		if len(indexes) > 0 && indexes[0] == packIndex {
			response.Body, indexes = append(response.Body, pack...), indexes[1:]
		}
		packIndex++
	}
	r.environment.SendToPeer(int(request.Sender), response)
}

// handlePacks puts requested packs straight into their outline. In a full cache they could evict
// each other.
func (r *Replica) handlePacks(message *wire.PeerMessage) {
	outlineIndex := slices.IndexFunc(r.outlines, func(outline *pendingPrepare) bool {
		return outline.header.Op == message.First
	})
	if outlineIndex < 0 {
		return
	}
	entries := r.outlines[outlineIndex].entries
	for header, pack := range wire.IteratePacks(message.Body) {
		index := slices.IndexFunc(entries, func(entry wire.CompactPrepareEntry) bool { return entry.ID == header.ID })
		if index < 0 {
			return
		}
		entries[index].Pack, entries = pack, entries[index+1:]
	}
}
