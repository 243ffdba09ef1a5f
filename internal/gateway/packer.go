package gateway

import (
	"fmt"
	"math"
	"time"

	"github.com/palomar-seats/packlog/internal/platform/fifo"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const (
	noDeadline = time.Duration(math.MaxInt64)
	// minPackSize holds one batch of one event.
	minPackSize       = multibatch.PackHeaderSize + multibatch.MaxBatchEntrySize + multibatch.EventSize
	maxSparePackCount = 32
)

// pack is a finished pack that is kept until its result arrives.
type pack struct {
	data       []byte // nil once the pack is answered
	groups     []*batchGroup
	batchCount int
	rawSize    int
	// sendTime is when the pack was last sent.
	sendTime  time.Duration
	sendCount int
}

// packer holds the open pack and the finished ones, which have consecutive sequences.
type packer struct {
	builder *multibatch.PackBuilder
	groups  []*batchGroup
	// The groups have the same unreducedDeadline, and deadlineReduction is their largest.
	unreducedDeadline multibatch.Deadline
	deadlineReduction time.Duration
	hasSubmittedWrite bool
	// spares are answered packs whose arrays are reused, so that steady traffic allocates nothing.
	spares []pack

	packs        fifo.Queue[pack]
	nextSequence uint64
	// sentCount packs at the start of the queue were sent to the current primary or are answered.
	sentCount int
	// inFlightCount and inFlightSize describe the unanswered packs among the first sentCount.
	inFlightCount, inFlightSize int

	lastSendTime time.Duration
	// progressTime is when the oldest pack was sent or became the oldest.
	progressTime   time.Duration
	resendExponent int
}

// GetPackCount returns the number of finished packs.
func (u *Uplink) GetPackCount() uint64 { return u.packer.nextSequence }

// packGroup adds group to the open pack, and finishes packs at their limits.
func (u *Uplink) packGroup(group *batchGroup) {
	p := &u.packer
	if group.hasProbe {
		u.sendProbePadding()
	}
	unreducedDeadline := u.computeReducedDeadline(group, 0)
	batchCount := p.builder.GetBatchCount() + len(group.routes)
	if unreducedDeadline != p.unreducedDeadline || !p.canShareDeadline(group) ||
		batchCount > u.options.MaxPackBatchCount || !p.builder.HasRoomFor(group.builder) {
		u.finishPack()
	}
	p.unreducedDeadline, p.deadlineReduction = unreducedDeadline, max(p.deadlineReduction, group.deadlineReduction)
	p.hasSubmittedWrite = p.hasSubmittedWrite || group.hasSubmittedWrite
	p.builder.SetDeadline(u.computeReducedDeadline(group, p.deadlineReduction))
	p.builder.AddAll(group.builder)
	p.groups = append(p.groups, group)
	if p.builder.GetBatchCount() >= u.options.MaxPackBatchCount {
		u.finishPack()
	}
}

// finishPack queues the open pack, unless it is empty.
func (u *Uplink) finishPack() {
	p := &u.packer
	if p.builder.IsEmpty() {
		return
	}
	rawSize, batchCount := p.builder.GetRawSize(), p.builder.GetBatchCount()
	var spare pack
	if lastIndex := len(p.spares) - 1; lastIndex >= 0 {
		spare, p.spares = p.spares[lastIndex], p.spares[:lastIndex]
	}
	id := multibatch.PackID{Gateway: u.options.GatewayID, Sequence: p.nextSequence}
	data := p.builder.FinishInto(spare.data, id, !u.options.DisableCompression)
	p.packs.Push(pack{data: data, groups: p.groups, batchCount: batchCount, rawSize: rawSize})
	p.nextSequence++
	p.groups, p.deadlineReduction, p.hasSubmittedWrite = spare.groups[:0], 0, false
	u.statistics.PackCount++
	u.statistics.PackRawBytes += uint64(rawSize)
	u.statistics.PackEncodedBytes += uint64(len(data))
}

// sendPacks sends the finished packs that the window allows, then the open pack if it is due. It
// returns the time before which no partly filled pack is due, or noDeadline if that time has passed.
func (u *Uplink) sendPacks() (deadline time.Duration) {
	p := &u.packer
	if u.primaryIndex == noPrimary {
		return noDeadline
	}
	for {
		if p.sentCount == p.packs.GetLength() {
			if dueTime := u.getOpenPackDueTime(); dueTime > u.now {
				return dueTime
			}
			if p.builder.IsEmpty() || !u.hasWindowRoom(p.builder.GetRawSize()) {
				return noDeadline
			}
			u.finishPack()
		}
		next := &p.packs.GetItems()[p.sentCount]
		if next.data != nil {
			if !u.hasWindowRoom(next.rawSize) {
				return noDeadline
			}
			u.withdrawExpiredWrites(next)
			u.sendPack(next)
		}
		p.sentCount++
	}
}

func (u *Uplink) hasWindowRoom(size int) bool {
	return u.packer.inFlightCount == 0 || u.packer.inFlightSize+size <= u.getWindowSize()
}

func (u *Uplink) sendPack(pack *pack) {
	p := &u.packer
	if pack.sendCount == 0 {
		for _, group := range pack.groups {
			group.firstSendTime = u.now
			group.core.unsentSize.Add(-int64(group.builder.GetRawSize()))
		}
		u.statistics.QueueDelay.ObserveMany(u.now-pack.groups[0].openTime, uint64(pack.batchCount))
	} else {
		u.statistics.ResentPackCount++
	}
	if p.inFlightCount == 0 {
		p.progressTime = u.now
	}
	mix := wire.TrafficMix{Kind: wire.TrafficNone}
	for _, group := range pack.groups {
		mix = mix.MergeMix(group.mix)
	}
	u.transmitPack(pack.data, mix, pack.sendCount == 0)
	pack.sendCount++
	pack.sendTime, p.lastSendTime = u.now, u.now
	p.inFlightCount++
	p.inFlightSize += pack.rawSize
}

// rewindPacks makes sendPacks send every unanswered pack again, in order.
func (u *Uplink) rewindPacks() {
	p := &u.packer
	p.sentCount, p.inFlightCount, p.inFlightSize = 0, 0, 0
}

// handleResultPack returns the groups of an answered pack to their cores. The first result for a pack wins.
func (u *Uplink) handleResultPack(resultPack []byte) error {
	p := &u.packer
	header, replies, err := u.decoder.Decode(resultPack)
	if err != nil {
		return err
	}
	if header.ID.Gateway != u.options.GatewayID || header.ID.Sequence >= p.nextSequence {
		return fmt.Errorf("result for pack %+v, which gateway %d has not built", header.ID, u.options.GatewayID)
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
	if answered.sendCount == 0 || len(replies) != answered.batchCount {
		return fmt.Errorf("result for pack %d has %d replies, but the pack has %d batches and was sent %d times",
			header.ID.Sequence, len(replies), answered.batchCount, answered.sendCount)
	}
	u.retirePack(index)
	latency := u.now - answered.groups[0].openTime
	u.peakLatency.observeLatency(u.now, latency)
	u.statistics.Latency.ObserveMany(latency, uint64(len(replies)))
	for _, group := range answered.groups {
		group.sendCount, group.primaryTiming = answered.sendCount, u.primaryTiming
		group.copyReplies(replies[:len(group.routes)])
		replies = replies[len(group.routes):]
		group.core.inbox.sendGroup(group)
	}
	for _, core := range u.cores {
		core.inbox.wakeReceiver()
	}
	if len(p.spares) < maxSparePackCount {
		clear(answered.groups)
		p.spares = append(p.spares, answered)
	}
	return nil
}

// retirePack marks the pack at index as answered and drops the answered prefix of the queue.
func (u *Uplink) retirePack(index int) {
	p := &u.packer
	retired := &p.packs.GetItems()[index]
	if index < p.sentCount {
		p.inFlightCount--
		p.inFlightSize -= retired.rawSize
		if retired.sendCount == 1 {
			u.pacer.observeRoundTrip(u.now-retired.sendTime, u.primaryTiming)
		}
	}
	*retired = pack{}
	for p.packs.GetLength() > 0 && p.packs.GetItems()[0].data == nil {
		p.packs.Pop()
		p.sentCount = max(p.sentCount-1, 0)
		p.progressTime, p.resendExponent = u.now, 0
	}
}
