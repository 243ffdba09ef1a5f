package gateway

import (
	"fmt"
	"math"
	"time"

	"github.com/palomar-seats/packlog/internal/fifo"
	"github.com/palomar-seats/packlog/internal/multibatch"
	"github.com/palomar-seats/packlog/internal/prefetch"
)

const (
	noDeadline = time.Duration(math.MaxInt64)
	// minPackSize holds one batch of one event.
	minPackSize = multibatch.PackHeaderSize + multibatch.BatchEntrySize + multibatch.EventSize
	// maxPackInterval keeps one slow round trip from delaying the packs after it.
	maxPackInterval = 4 * time.Millisecond
	// With fan-out a pack costs packets at every replica, and their rate lengthens the time on the links. So
	// packs are at least that time apart (journal/194-pack-interval.md).
	maxFanOutPackInterval = 6 * time.Millisecond
	// roundTripWeight is the reciprocal of a sample's weight in the smoothed round-trip time.
	roundTripWeight   = 8
	maxSparePackCount = 32
	// fullPipelinePackInterval keeps a primary that becomes slow from costing a request two round trips.
	fullPipelinePackInterval = 10 * time.Millisecond
	// routeLookahead is the distance at which the client of a later reply is prefetched.
	routeLookahead = 4
)

// route says where the reply to one batch goes. Route i of a pack belongs to its batch i.
type route struct {
	client     *Client
	submission *submission // set instead of client
	sequence   uint64
	weight     int32 // of a client's request
	kind       multibatch.Kind
}

// pack is a finished pack that is kept until its result arrives.
type pack struct {
	data    []byte // nil once the pack is answered
	routes  []route
	rawSize int
	// openTime is when the first batch was added, and sendTime when the pack was last sent.
	openTime, sendTime time.Duration
	firstSendTime      time.Duration
	arrivals           packArrivals
	sendCount          int
	hasExpired         bool // withdrawExpiredWrites has run
}

// packer holds the open pack and the finished ones, which have consecutive sequences.
type packer struct {
	builder  *multibatch.PackBuilder
	routes   []route
	openTime time.Duration
	stages   stageRecorder
	// spares are answered packs whose arrays are reused, so that steady traffic allocates nothing.
	spares []pack

	packs        fifo.Queue[pack]
	nextSequence uint64
	// sentCount packs at the start of the queue were sent to the current primary or are answered.
	sentCount int
	// unsentSize is the raw size of the finished packs that were never sent.
	unsentSize int
	// inFlightCount and inFlightSize describe the unanswered packs among the first sentCount.
	inFlightCount, inFlightSize int

	lastSendTime time.Duration
	// roundTripTime is smoothed, and linkTime is its part outside the primary.
	roundTripTime, linkTime time.Duration
	// progressTime is when the oldest pack was sent or became the oldest.
	progressTime   time.Duration
	resendExponent int
}

func (p *packer) getQueueSize() int {
	if p.builder.IsEmpty() {
		return p.unsentSize
	}
	return p.unsentSize + p.builder.GetRawSize()
}

// validateBatch returns an error if batch cannot be packed.
func (g *Gateway) validateBatch(batch *multibatch.Batch) error {
	if multibatch.PackHeaderSize+multibatch.BatchEntrySize+len(batch.Events) > g.options.MaxPackSize {
		return fmt.Errorf("request of %d events exceeds the pack size limit of %d bytes", batch.GetEventCount(), g.options.MaxPackSize)
	}
	return batch.Validate()
}

// addBatch adds a valid batch to the open pack, and finishes packs at their limits.
func (g *Gateway) addBatch(batch multibatch.Batch, route route) {
	p := &g.packer
	if !p.builder.TryAdd(batch) {
		g.finishPack()
		if !p.builder.TryAdd(batch) {
			panic("gateway: a validated batch does not fit into an empty pack")
		}
	}
	if len(p.routes) == 0 {
		p.openTime = g.now
	}
	p.routes = append(p.routes, route)
	g.observeArrival()
	g.statistics.RequestCount++
	g.statistics.EventCount += uint64(batch.GetEventCount())
	if len(p.routes) >= g.options.MaxPackBatchCount {
		g.finishPack()
	}
}

func (g *Gateway) finishPack() {
	p := &g.packer
	rawSize := p.builder.GetRawSize()
	var spare pack
	if lastIndex := len(p.spares) - 1; lastIndex >= 0 {
		spare, p.spares = p.spares[lastIndex], p.spares[:lastIndex]
	}
	data := p.builder.FinishInto(spare.data, multibatch.PackID{Gateway: g.options.GatewayID, Sequence: p.nextSequence}, !g.options.DisableCompression)
	p.packs.Push(pack{data: data, routes: p.routes, rawSize: rawSize, openTime: p.openTime, arrivals: p.stages.arrivals})
	p.nextSequence++
	p.unsentSize += rawSize
	p.routes = spare.routes[:0]
	g.statistics.PackCount++
	g.statistics.PackRawBytes += uint64(rawSize)
	g.statistics.PackEncodedBytes += uint64(len(data))
}

// sendPacks sends the finished packs that the window allows, then the open pack if it is due. It
// returns the time at which the open pack becomes due without further input.
func (g *Gateway) sendPacks() (deadline time.Duration) {
	p := &g.packer
	if g.primaryIndex == noPrimary {
		return noDeadline
	}
	for {
		if p.sentCount == p.packs.GetLength() {
			if p.builder.IsEmpty() || !g.hasWindowRoom(p.builder.GetRawSize()) {
				return noDeadline
			}
			if dueTime := g.getOpenPackDueTime(); dueTime > g.now {
				return dueTime
			}
			g.finishPack()
		}
		next := &p.packs.GetItems()[p.sentCount]
		if next.data != nil {
			if !g.hasWindowRoom(next.rawSize) {
				return noDeadline
			}
			g.withdrawExpiredWrites(next)
			g.sendPack(next)
		}
		p.sentCount++
	}
}

// getOpenPackDueTime is the packing policy for a partly filled pack. It leaves at once if no pack
// is unanswered. Otherwise packs are spread evenly over the round trip: sending whenever a pipeline
// slot is free would spend all slots on tiny consecutive packs and then stall for a round trip.
func (g *Gateway) getOpenPackDueTime() time.Duration {
	p, options := &g.packer, &g.options
	switch {
	case options.FillDelay > 0:
		return p.openTime + options.FillDelay
	case p.inFlightCount == 0:
		return g.now
	case p.inFlightCount >= options.PipelineDepth:
		return p.lastSendTime + fullPipelinePackInterval
	default:
		return p.lastSendTime + max(g.getPackInterval(), options.MinPackInterval)
	}
}

func (g *Gateway) getPackInterval() time.Duration {
	interval := min(g.packer.roundTripTime/time.Duration(g.options.PipelineDepth), maxPackInterval)
	if g.replicas[g.primaryIndex].status.FanOut {
		return max(interval, min(g.packer.linkTime, maxFanOutPackInterval))
	}
	return interval
}

func (g *Gateway) hasWindowRoom(size int) bool {
	return g.packer.inFlightCount == 0 || g.packer.inFlightSize+size <= g.getWindowSize()
}

func (g *Gateway) sendPack(pack *pack) {
	p := &g.packer
	if pack.sendCount == 0 {
		p.unsentSize -= pack.rawSize
		pack.firstSendTime = g.now
		g.statistics.QueueDelay.ObserveMany(g.now-pack.openTime, uint64(len(pack.routes)))
	} else {
		g.statistics.ResentPackCount++
	}
	if p.inFlightCount == 0 {
		p.progressTime = g.now
	}
	g.transmitPack(pack.data, pack.sendCount == 0)
	pack.sendCount++
	pack.sendTime, p.lastSendTime = g.now, g.now
	p.inFlightCount++
	p.inFlightSize += pack.rawSize
}

// rewindPacks makes sendPacks send every unanswered pack again, in order.
func (g *Gateway) rewindPacks() {
	p := &g.packer
	p.sentCount, p.inFlightCount, p.inFlightSize = 0, 0, 0
}

// handleResultPack routes the replies of a result pack. The first result for a pack wins.
func (g *Gateway) handleResultPack(resultPack []byte) error {
	p := &g.packer
	header, replies, err := g.decoder.Decode(resultPack)
	if err != nil {
		return err
	}
	if header.ID.Gateway != g.options.GatewayID || header.ID.Sequence >= p.nextSequence {
		return fmt.Errorf("result for pack %+v, which gateway %d has not built", header.ID, g.options.GatewayID)
	}
	firstSequence := p.nextSequence - uint64(p.packs.GetLength())
	if header.ID.Sequence < firstSequence {
		return nil
	}
	index := int(header.ID.Sequence - firstSequence)
	answered := p.packs.GetItems()[index]
	if answered.data == nil {
		return nil
	}
	if answered.sendCount == 0 || len(replies) != len(answered.routes) {
		return fmt.Errorf("result for pack %d has %d replies, but the pack has %d batches and was sent %d times",
			header.ID.Sequence, len(replies), len(answered.routes), answered.sendCount)
	}
	g.retirePack(index)
	g.observeResult(&answered)
	g.statistics.Latency.ObserveMany(g.now-answered.openTime, uint64(len(replies)))
	for replyIndex := range replies {
		prefetch.LoadValue(answered.routes[min(replyIndex+routeLookahead, len(replies)-1)].client)
		route, reply := &answered.routes[replyIndex], &replies[replyIndex]
		g.statistics.countReply(route.kind, reply)
		if route.client != nil {
			g.routeReply(route, reply)
		} else {
			g.routeSubmissionReply(route, reply, answered.sendCount)
		}
	}
	if len(p.spares) < maxSparePackCount {
		clear(answered.routes)
		p.spares = append(p.spares, answered)
	}
	return nil
}

// retirePack marks the pack at index as answered and drops the answered prefix of the queue.
func (g *Gateway) retirePack(index int) {
	p := &g.packer
	retired := &p.packs.GetItems()[index]
	if index < p.sentCount {
		p.inFlightCount--
		p.inFlightSize -= retired.rawSize
		if retired.sendCount == 1 {
			roundTripTime := g.now - retired.sendTime
			p.roundTripTime += (roundTripTime - p.roundTripTime) / roundTripWeight
			p.linkTime += (max(roundTripTime-p.stages.primaryTiming.GetTotal(), 0) - p.linkTime) / roundTripWeight
		}
	}
	*retired = pack{}
	for p.packs.GetLength() > 0 && p.packs.GetItems()[0].data == nil {
		p.packs.Pop()
		p.sentCount = max(p.sentCount-1, 0)
		p.progressTime, p.resendExponent = g.now, 0
	}
}
