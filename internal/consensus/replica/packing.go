package replica

import (
	"fmt"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// packQueue holds the packs that the primary of one view has accepted and not yet answered.
type packQueue struct {
	view uint64
	// packs wait for a prepare. Their decoded size is rawSize.
	packs   []queuedPack
	rawSize int
	// unanswered holds the queued and the prepared packs, so that a resent one is not logged twice.
	unanswered map[multibatch.PackID]unansweredPack
	// prepareTimes describes the uncommitted prepares, the head last.
	prepareTimes []*prepareTimes

	isCheckpointRequested bool
}

type queuedPack struct {
	bytes      []byte
	rawSize    int
	fanOutMask uint8
	id         multibatch.PackID
}

// HandlePack takes a pack from a gateway, and does not keep message.Pack. It returns an error for a
// malformed pack, after which the link should be closed.
func (r *Replica) HandlePack(message wire.PackMessage) error {
	header, err := r.verifyPack(message.Pack)
	if err != nil {
		return err
	}
	isConnected := r.gateways.countPack(header.ID.Gateway)
	if message.IsFanOut {
		r.copies.add(header.ID, message.Pack, r.Limits.PackCacheBytes, r.Buffers)
		if isConnected {
			r.copies.recordArrival(header.ID, r.getMonotonicTime())
		}
		return nil
	}
	delete(r.forwarding.routes, header.ID.Gateway)
	if r.protocol.IsServing() {
		r.queuePack(header, message)
	} else if message.ShouldForward {
		r.forwardPack(message.Pack, 0)
	}
	return nil
}

func (r *Replica) verifyPack(pack []byte) (multibatch.PackHeader, error) {
	if err := multibatch.VerifyPack(pack); err != nil {
		return multibatch.PackHeader{}, err
	}
	header, err := multibatch.ParsePackHeader(pack)
	if limit := r.Limits.PrepareBytes - wire.PrepareHeaderSize; err == nil && header.RawSize > limit {
		err = fmt.Errorf("pack has raw size %d, expected at most %d", header.RawSize, limit)
	}
	return header, err
}

// queuePack takes a verified pack on the serving primary.
func (r *Replica) queuePack(header multibatch.PackHeader, message wire.PackMessage) {
	r.resetQueueOfOldView()
	queue := &r.queue
	// Only gateways that are many or exceed their windows fill the queue. They resend after a timeout.
	_, isDuplicate := queue.unanswered[header.ID]
	if isDuplicate || queue.rawSize > 2*r.Limits.WindowBytes {
		return
	}
	queue.unanswered[header.ID] = r.newUnansweredPack()
	queue.packs = append(queue.packs,
		queuedPack{r.Buffers.Clone(message.Pack), header.RawSize, message.FanOutMask, header.ID})
	queue.rawSize += header.RawSize
}

// RequestCheckpoint makes all replicas checkpoint at one of the next ops. It reports false, and has
// no effect, on a backup.
func (r *Replica) RequestCheckpoint() bool {
	r.resetQueueOfOldView()
	r.queue.isCheckpointRequested = r.protocol.IsServing()
	return r.queue.isCheckpointRequested
}

func (r *Replica) resetQueueOfOldView() {
	if view := r.protocol.GetView(); r.queue.view != view || r.queue.unanswered == nil {
		r.queue = packQueue{view: view, unanswered: map[multibatch.PackID]unansweredPack{}}
	}
}

// preparePacks turns queued packs into prepares. Packing is self-clocked: a pack goes out at once
// while the pipeline has room, and packs accumulate only while it is busy.
func (r *Replica) preparePacks() {
	r.resetQueueOfOldView()
	if !r.protocol.IsPrimary() {
		return
	}
	now := r.getMonotonicTime()
	r.observeCommitLatency(now)
	for r.protocol.CanPrepare() && r.protocol.GetHead().Offset-r.execution.applied.Offset < r.Limits.PipelineBytes &&
		r.isPrepareDue(now) {
		r.prepareNext(now)
	}
}

func (r *Replica) observeCommitLatency(now time.Duration) {
	queue := &r.queue
	for uint64(len(queue.prepareTimes)) > r.protocol.GetHead().Op-r.protocol.GetCommit() {
		queue.prepareTimes[0].commitTime = now
		r.status.CommitLatency.Observe(now - queue.prepareTimes[0].creationTime)
		queue.prepareTimes = queue.prepareTimes[1:]
	}
}

func (r *Replica) isPrepareDue(now time.Duration) bool {
	queue := &r.queue
	if len(queue.packs) == 0 {
		return r.isCheckpointDue() || r.isExpiryDue() || r.protocol.IsRulesChangeDue() ||
			r.protocol.IsTimeCorrectionDue()
	}
	depth := len(queue.prepareTimes)
	return depth < r.Limits.PipelineDepth ||
		now-queue.prepareTimes[depth-1].creationTime >= r.Limits.PipelineInterval ||
		wire.PrepareHeaderSize+queue.rawSize >= r.Limits.PrepareBytes
}

// isCheckpointDue holds a requested checkpoint back while the replica would have to skip it.
func (r *Replica) isCheckpointDue() bool {
	return r.queue.isCheckpointRequested && !r.checkpoints.isBusy
}

// isExpiryDue reports whether an idle log needs an empty prepare to advance logged time.
func (r *Replica) isExpiryDue() bool {
	head, deadline := r.protocol.GetHead(), r.execution.deadline
	return deadline != 0 && head.Op == r.execution.applied.Op &&
		max(r.protocol.GetLoggedTime(), head.Timestamp) >= deadline
}

// prepareNext prepares as many queued packs as fit.
func (r *Replica) prepareNext(now time.Duration) {
	queue := &r.queue
	packs, rawSize := make([][]byte, 0, min(len(queue.packs), 64)), 0
	r.fanOutMasks = r.fanOutMasks[:0]
	times := &prepareTimes{creationTime: now}
	for _, pack := range queue.packs {
		if wire.PrepareHeaderSize+rawSize+pack.rawSize > r.Limits.PrepareBytes {
			break
		}
		packs, rawSize = append(packs, pack.bytes), rawSize+pack.rawSize
		r.fanOutMasks = append(r.fanOutMasks, pack.fanOutMask)
		// The result of a copy that an earlier view has logged may have removed the entry.
		if unanswered, exists := queue.unanswered[pack.id]; exists {
			unanswered.prepare = times
			queue.unanswered[pack.id] = unanswered
			r.status.QueueDelay.Observe(now - unanswered.arrivalTime)
		}
	}
	clear(queue.packs[:len(packs)])
	queue.packs, queue.rawSize = queue.packs[len(packs):], queue.rawSize-rawSize
	queue.prepareTimes = append(queue.prepareTimes, times)
	var flags wire.PrepareFlags
	if r.isCheckpointDue() {
		flags, queue.isCheckpointRequested = wire.PrepareCheckpoint, false
	}
	r.protocol.Prepare(packs, rawSize, flags)
	for _, pack := range packs {
		r.Buffers.Release(pack)
	}
	r.fanOutMasks = r.fanOutMasks[:0]
}
