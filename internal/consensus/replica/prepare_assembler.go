package replica

import (
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/vsr"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// With fan-out a gateway sends each pack to every replica, and the primary sends a backup only a compact prepare:
// the header and the pack IDs. The backup assembles the identical prepare and delivers it to the protocol. After any
// failure here, repair fetches the whole prepare.

const (
	// maxPendingPrepareCount bounds the compact prepares that wait for a pack.
	maxPendingPrepareCount = 4096

	// These factors multiply Limits.FanOutDelay.
	gatewaySilenceFactor = 10  // After this silence, a gateway's packs are no longer expected.
	pendingTimeoutFactor = 30  // At this age, repair takes over a prepare that lacks such a pack.
	maxPendingAgeFactor  = 300 // At this age, repair takes over any prepare.

	// Each fan-out pack adds 1 to requestBudget, and a request for a pack that is late but still expected costs
	// latePackCost. So a backup that is short of bandwidth adds at most 1/latePackCost to its own traffic
	// (journal/006-pack-fan-out.md).
	latePackCost     = 16
	maxRequestBudget = 64 * latePackCost
)

// prepareAssembler turns compact prepares and fan-out packs into prepares, on a backup.
type prepareAssembler struct {
	*coreContext
	protocol *vsr.Replica
	spool    *prepareSpool

	cache packCache
	// pendingPrepares are in their order of arrival.
	pendingPrepares []*pendingPrepare
	requestBudget   int
	// requestCount is Status.MissingPackCount.
	requestCount uint64
}

// pendingPrepare is a prepare that is being assembled.
type pendingPrepare struct {
	message     *wire.PeerMessage
	header      wire.PrepareHeader
	entries     []wire.CompactPrepareEntry
	arrivalTime time.Duration
	isRequested bool
	// cachedPacks holds the packs of entries that were taken from the packCache.
	cachedPacks [][]byte
}

// handleFanOutPack does not keep pack. isConnected says that its gateway has a link.
func (a *prepareAssembler) handleFanOutPack(id multibatch.PackID, pack []byte, isConnected bool) {
	a.cache.add(id, pack, a.limits.PackCacheBytes, a.buffers)
	if isConnected {
		a.cache.recordArrival(id, a.getMonotonicTime())
		a.requestBudget = min(a.requestBudget+1, maxRequestBudget)
	}
}

func (a *prepareAssembler) removeGateway(id uint64) { delete(a.cache.lastArrivals, id) }

func (a *prepareAssembler) handleCompactPrepare(message *wire.PeerMessage) {
	header, entries, err := wire.ParseCompactPrepare(message.Body)
	if err != nil {
		a.logger.Warn("ignoring a compact prepare", "sender", message.Sender, "error", err)
		return
	}
	if len(a.pendingPrepares) == maxPendingPrepareCount {
		a.pendingPrepares = a.pendingPrepares[1:]
	}
	a.pendingPrepares = append(a.pendingPrepares,
		&pendingPrepare{message: message, header: header, entries: entries, arrivalTime: a.getMonotonicTime()})
}

// assemblePrepares delivers prepares in order, since a gap would start a needless repair.
func (a *prepareAssembler) assemblePrepares() {
	for len(a.pendingPrepares) > 0 {
		pending := a.pendingPrepares[0]
		isObsolete := pending.header.View != a.protocol.GetView() ||
			!a.protocol.GetHead().GetPosition().IsBefore(pending.header.GetPosition())
		if !isObsolete {
			missingIndexes := a.resolveReferences(pending)
			switch {
			case missingIndexes == nil:
				a.deliverPrepare(pending)
			case a.hasExpired(pending):
				a.protocol.StartRepair(pending.header.Op)
			default:
				a.protocol.ExpectPrepare(pending.header.Op)
				a.requestMissingPacks()
				return
			}
		}
		for _, entry := range pending.entries {
			a.buffers.Release(a.cache.take(entry.ID))
		}
		for _, pack := range pending.cachedPacks {
			a.buffers.Release(pack)
		}
		a.pendingPrepares[0], a.pendingPrepares = nil, a.pendingPrepares[1:]
	}
}

func (a *prepareAssembler) hasExpired(pending *pendingPrepare) bool {
	now := a.getMonotonicTime()
	age := now - pending.arrivalTime
	return age >= maxPendingAgeFactor*a.limits.FanOutDelay ||
		age >= pendingTimeoutFactor*a.limits.FanOutDelay && !a.arePacksExpected(pending, now)
}

// arePacksExpected reports whether each missing pack is still in transit from its gateway.
func (a *prepareAssembler) arePacksExpected(pending *pendingPrepare, now time.Duration) bool {
	return !slices.ContainsFunc(pending.entries, func(entry wire.CompactPrepareEntry) bool {
		return entry.Pack == nil && !a.cache.isExpected(entry.ID, now-gatewaySilenceFactor*a.limits.FanOutDelay)
	})
}

// resolveReferences fills in the packs that have arrived, and returns the indexes of the others.
func (a *prepareAssembler) resolveReferences(pending *pendingPrepare) (missingIndexes []byte) {
	for index := range pending.entries {
		entry := &pending.entries[index]
		if entry.Pack == nil {
			entry.Pack = a.cache.take(entry.ID)
			if entry.Pack == nil {
				missingIndexes = wire.AppendIndex(missingIndexes, index)
			} else {
				pending.cachedPacks = append(pending.cachedPacks, entry.Pack)
			}
		}
	}
	return missingIndexes
}

// deliverPrepare requires all packs of pending. It drops a prepare whose checksum differs from the header's.
func (a *prepareAssembler) deliverPrepare(pending *pendingPrepare) {
	packs := make([][]byte, len(pending.entries))
	for index, entry := range pending.entries {
		packs[index] = entry.Pack
	}
	if prepare := a.buffers.NewPrepare(pending.header, packs); prepare.PrepareHeader == pending.header {
		message := *pending.message
		message.Type, message.Body, message.Prepares = wire.PeerPrepare, nil, []*wire.Prepare{prepare}
		a.spool.deliverMessage(&message)
	}
}

func (a *prepareAssembler) requestMissingPacks() {
	now := a.getMonotonicTime()
	for _, pending := range a.pendingPrepares {
		if now-pending.arrivalTime < a.limits.FanOutDelay {
			return
		}
		if pending.isRequested {
			continue
		}
		missingIndexes := a.resolveReferences(pending)
		if missingIndexes != nil {
			if a.arePacksExpected(pending, now) {
				cost := min(latePackCost*len(wire.ParseIndexes(missingIndexes)), maxRequestBudget)
				if cost > a.requestBudget {
					return
				}
				a.requestBudget -= cost
			}
			request := a.protocol.NewMessage(wire.PeerRequestPacks)
			request.First, request.Body = pending.header.Op, missingIndexes
			a.environment.SendToPeer(int(pending.message.Sender), request)
			a.requestCount++
		}
		pending.isRequested = true
	}
}

// handlePacks puts requested packs straight into their pendingPrepare. In a full cache they could evict
// each other.
func (a *prepareAssembler) handlePacks(message *wire.PeerMessage) {
	pendingIndex := slices.IndexFunc(a.pendingPrepares, func(pending *pendingPrepare) bool {
		return pending.header.Op == message.First
	})
	if pendingIndex < 0 {
		return
	}
	entries := a.pendingPrepares[pendingIndex].entries
	for header, pack := range wire.IteratePacks(message.Body) {
		index := slices.IndexFunc(entries, func(entry wire.CompactPrepareEntry) bool { return entry.ID == header.ID })
		if index < 0 {
			return
		}
		entries[index].Pack, entries = pack, entries[index+1:]
	}
}
