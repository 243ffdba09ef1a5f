package replica

import (
	"fmt"
	"math"
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/vsr"
	"github.com/palomar-seats/packlog/internal/node/metrics"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// prepareBuilder queues the packs that the primary accepts, and decides when they become a prepare.
type prepareBuilder struct {
	*coreContext
	protocol    *vsr.Replica
	systemOps   *systemOpQueue
	coordinator *checkpointCoordinator
	// progress, executionJobCount and publisher are only read.
	progress          *executionProgress
	executionJobCount *int
	publisher         *resultPublisher
	// timingReporter may be nil.
	timingReporter TimingReporter
	// logsResults sets wire.PrepareHeader.Results from wire.RulesVersion4 on. logsAllResults starts that at
	// wire.RulesVersion3, and adds a prepare for the last results of an idle log.
	logsResults, logsAllResults bool

	queue packQueue
	// fanOutMasks holds the wire.PackMessage.FanOutMask of each pack of the prepare that is being sent.
	fanOutMasks []wire.MemberSet

	queueDelay, commitLatency metrics.Histogram
}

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
	// uncommittedBytes is the sum of their storedSize.
	uncommittedBytes int

	isCheckpointRequested, hasProposedForks bool
}

type queuedPack struct {
	bytes      []byte
	rawSize    int
	fanOutMask wire.MemberSet
	id         multibatch.PackID
}

// verifyPack checks the checksum of pack, and that it fits a prepare of prepareBytes.
func verifyPack(pack []byte, prepareBytes int) (multibatch.PackHeader, error) {
	if err := multibatch.VerifyPack(pack); err != nil {
		return multibatch.PackHeader{}, err
	}
	header, err := multibatch.ParsePackHeader(pack)
	if limit := prepareBytes - wire.PrepareHeaderSize; err == nil && header.RawSize > limit {
		err = fmt.Errorf("pack has raw size %d, expected at most %d", header.RawSize, limit)
	}
	return header, err
}

// queuePack takes a verified pack on the serving primary.
func (b *prepareBuilder) queuePack(header multibatch.PackHeader, message wire.PackMessage) {
	b.resetQueueOfOldView()
	queue := &b.queue
	// Only gateways that are many or exceed their windows fill the queue. They resend after a timeout.
	_, isDuplicate := queue.unanswered[header.ID]
	if isDuplicate || queue.rawSize > 2*b.limits.WindowBytes || b.publisher.isFull() {
		return
	}
	queue.unanswered[header.ID] = b.newUnansweredPack()
	queue.packs = append(queue.packs,
		queuedPack{b.buffers.Clone(message.Pack), header.RawSize, message.FanOutMask, header.ID})
	queue.rawSize += header.RawSize
}

// requestCheckpoint sets wire.PrepareCheckpoint in one of the next prepares. It reports false on a backup.
func (b *prepareBuilder) requestCheckpoint() bool {
	b.resetQueueOfOldView()
	b.queue.isCheckpointRequested = b.protocol.IsServing()
	return b.queue.isCheckpointRequested
}

// prepareCheckpoint logs wire.PrepareCheckpoint without a pack, for a primary that must execute no request.
func (b *prepareBuilder) prepareCheckpoint() (isLogged bool) {
	if !b.requestCheckpoint() || !b.isCheckpointDue(0) || !b.protocol.CanPrepare() {
		return false
	}
	packs := b.queue.packs
	b.queue.packs = nil
	b.prepareNext(b.getMonotonicTime())
	b.queue.packs = packs
	return true
}

func (b *prepareBuilder) resetQueueOfOldView() {
	if view := b.protocol.GetView(); b.queue.view != view || b.queue.unanswered == nil {
		b.queue = packQueue{view: view, unanswered: map[multibatch.PackID]unansweredPack{}}
	}
}

// preparePacks turns queued packs into prepares. Packing is self-clocked: a pack goes out at once
// while the pipeline has room, and packs accumulate only while it is busy.
func (b *prepareBuilder) preparePacks() {
	b.resetQueueOfOldView()
	if !b.protocol.IsPrimary() {
		return
	}
	now := b.getMonotonicTime()
	b.observeCommitLatency(now)
	if isDone := b.prepareForks(); !isDone {
		return
	}
	for b.protocol.CanPrepare() && !b.isPipelineFull() && b.isPrepareDue(now) {
		b.prepareNext(now)
	}
}

// prepareSystemOps gives each proposal a prepare of its own. Their number is bounded, so a full pipeline delays none.
// Neither does a disagreement, which a confirmation may have to end.
func (b *prepareBuilder) prepareSystemOps() {
	b.resetQueueOfOldView()
	for body := b.systemOps.getNextBody(); body != nil && b.protocol.CanPrepare(); body = b.systemOps.getNextBody() {
		b.queue.prepareTimes = append(b.queue.prepareTimes, &prepareTimes{creationTime: b.getMonotonicTime()})
		b.protocol.Prepare([][]byte{body}, len(body), wire.PrepareSystemOp, b.getLoggedResults())
		b.systemOps.markPrepared()
	}
}

// isPipelineFull bounds the lead of the log over the execution of a majority. If the results wait for a logged digest,
// that lead must also fit wire.LoggedResults.Distance.
func (b *prepareBuilder) isPipelineFull() bool {
	head, agreed := b.protocol.GetHead(), &b.publisher.agreement.agreed.header
	return head.Offset-agreed.Offset >= b.limits.PipelineBytes ||
		b.queue.uncommittedBytes >= b.limits.UncommittedBytes || b.logsAllResults && head.Op >= agreed.Op+math.MaxUint8
}

func (b *prepareBuilder) observeCommitLatency(now time.Duration) {
	queue := &b.queue
	for uint64(len(queue.prepareTimes)) > b.protocol.GetHead().Op-b.protocol.GetCommit() {
		queue.prepareTimes[0].commitTime = now
		b.commitLatency.Observe(now - queue.prepareTimes[0].creationTime)
		queue.uncommittedBytes -= queue.prepareTimes[0].storedSize
		queue.prepareTimes = queue.prepareTimes[1:]
	}
}

func (b *prepareBuilder) isPrepareDue(now time.Duration) bool {
	queue := &b.queue
	if len(queue.packs) == 0 {
		return b.isCheckpointDue(0) || b.isExpiryDue() || b.protocol.IsRulesChangeDue() ||
			b.protocol.IsTimeCorrectionDue() || b.isLoggedResultsDue()
	}
	if *b.executionJobCount > 1 && queue.rawSize < b.limits.BusyPrepareBytes {
		return false // See journal/4070-prepares-paced-by-execution.md.
	}
	depth := len(queue.prepareTimes)
	return depth < b.limits.PipelineDepth ||
		now-queue.prepareTimes[depth-1].creationTime >= b.limits.PipelineInterval ||
		wire.PrepareHeaderSize+queue.rawSize >= b.limits.PrepareBytes
}

// isCheckpointDue reports whether a prepare that adds byteCount to the log's offset gets wire.PrepareCheckpoint.
func (b *prepareBuilder) isCheckpointDue(byteCount uint64) bool {
	return b.coordinator.isMarkDue(b.protocol.GetHead().Offset+byteCount, b.queue.isCheckpointRequested)
}

// maxIdleInterval bounds the time without an op while a timeout is pending. After a reboot of all machines, the time
// since the last op counts as a part of the outage. It also holds for an archived log, whose last op is the only proof
// of how recent the archive is.
const maxIdleInterval = 10 * time.Second

// isExpiryDue reports whether an idle log needs an empty prepare to advance logged time.
func (b *prepareBuilder) isExpiryDue() bool {
	head, deadline := b.protocol.GetHead(), b.progress.deadline
	if deadline == 0 && len(b.systemOps.state.Catalog.Stores) > 0 {
		deadline = math.MaxInt64
	}
	return deadline != 0 && head.Op == b.progress.applied.Op &&
		max(b.protocol.GetLoggedTime(), head.Timestamp) >= min(deadline, head.Timestamp+int64(maxIdleInterval))
}

// getLoggedResults returns the wire.PrepareHeader.Results of the next prepare.
func (b *prepareBuilder) getLoggedResults() wire.LoggedResults {
	head, agreed := b.protocol.GetHead(), &b.publisher.agreement.agreed
	version := head.RulesVersion.GetLogPart()
	if !b.logsResults || version < wire.RulesVersion3 || version < wire.RulesVersion4 && !b.logsAllResults ||
		agreed.header.Op > head.Op || head.Op-agreed.header.Op >= math.MaxUint8 {
		return wire.LoggedResults{}
	}
	return wire.LoggedResults{Digest: uint32(agreed.record.Digest), Distance: uint8(head.Op + 1 - agreed.header.Op)}
}

// loggedResultsDelay is the idle time after which an empty prepare logs the digest of the last results, unless a reply
// waits for it. A state machine may record a change in each prepare, so no delay would mean no idle time.
const loggedResultsDelay = 100 * time.Millisecond

func (b *prepareBuilder) isLoggedResultsDue() bool {
	head, next := b.protocol.GetHead(), b.getLoggedResults()
	return b.logsAllResults && next.Distance == 1 && (b.publisher.withheld.GetLength() > 0 ||
		next.Digest != head.Results.Digest && b.protocol.GetLoggedTime() >= head.Timestamp+int64(loggedResultsDelay))
}

// prepareNext prepares as many queued packs as fit.
func (b *prepareBuilder) prepareNext(now time.Duration) {
	queue := &b.queue
	packs, rawSize := make([][]byte, 0, min(len(queue.packs), 64)), 0
	b.fanOutMasks = b.fanOutMasks[:0]
	times := &prepareTimes{creationTime: now}
	for _, pack := range queue.packs {
		if wire.PrepareHeaderSize+rawSize+pack.rawSize > b.limits.PrepareBytes {
			break
		}
		packs, rawSize = append(packs, pack.bytes), rawSize+pack.rawSize
		times.storedSize += len(pack.bytes)
		b.fanOutMasks = append(b.fanOutMasks, pack.fanOutMask)
		// The entry is gone if an earlier view has logged the same pack and its result has been sent.
		if unanswered, exists := queue.unanswered[pack.id]; exists {
			unanswered.prepare = times
			queue.unanswered[pack.id] = unanswered
			b.queueDelay.Observe(now - unanswered.arrivalTime)
		}
	}
	clear(queue.packs[:len(packs)])
	queue.packs, queue.rawSize = queue.packs[len(packs):], queue.rawSize-rawSize
	queue.prepareTimes = append(queue.prepareTimes, times)
	queue.uncommittedBytes += times.storedSize
	var flags wire.PrepareFlags
	if b.isCheckpointDue(b.limits.Protocol.GetOffsetStep(rawSize)) {
		flags, queue.isCheckpointRequested = wire.PrepareCheckpoint, false
	}
	b.protocol.Prepare(packs, rawSize, flags, b.getLoggedResults())
	if flags&wire.PrepareCheckpoint != 0 {
		b.coordinator.recordMark(b.protocol.GetHead())
	}
	for _, pack := range packs {
		b.buffers.Release(pack)
	}
	b.fanOutMasks = b.fanOutMasks[:0]
}
