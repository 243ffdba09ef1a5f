package changefeed

import (
	"math"
	"sync"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const (
	// encoderWakeCost is the backlog at which the encoder goroutine starts. A stream encodes it sooner.
	encoderWakeCost = 2048
	// maxBacklogCost, about 64 MiB, is the backlog at which PublishChanges encodes it, which bounds the
	// memory if the encoder gets no CPU time.
	maxBacklogCost = 512 << 10
	// prepareCost is the cost of a prepare, in addition to 1 for each of its changes.
	prepareCost = 8
	// maxIdlePrepareCount buffers of up to maxIdleChangeCount changes are reused.
	maxIdlePrepareCount = 32
	maxIdleChangeCount  = 16 << 10
)

// recordedPrepare holds the changes of one execution of a prepare.
type recordedPrepare struct {
	header  wire.PrepareHeader
	changes executor.Changes
}

// recorder takes the changes of the replica's execution. The apply thread and the event loop only pass
// their buffer on; another goroutine encodes it. See journal/177-delivery-at-commit.md.
type recorder struct {
	options     *Options
	pages       *pageCache
	emptyRanges emptyRangeTable
	encoderWake chan struct{}
	// idlePrepares is not a sync.Pool, which would keep the whole replica reachable for two collections.
	idlePrepares chan *recordedPrepare

	// The executing goroutine owns isRecordingPrepare.
	isRecordingPrepare bool

	// encoderMutex guards the next fields, and is taken before mutex.
	encoderMutex sync.Mutex
	encoder      changestream.Encoder
	scratch      []byte
	spareBacklog []*recordedPrepare

	// mutex is held only for a few instructions.
	mutex sync.Mutex
	// unrecordedOp is the latest op whose execution began without recording. It may be uncommitted.
	unrecordedOp uint64
	// completed is the latest prepare that is executed and committed. A rollback does not lower it.
	completed wire.PrepareHeader
	// limit and limitDigest are the highest arguments of LimitChanges, if hasLimit.
	limit       wire.PrepareHeader
	limitDigest uint64
	hasLimit    bool
	// progress, if not nil, is closed by the next PublishChanges or LimitChanges.
	progress    chan struct{}
	isRecording bool
	// recordedOp is the last recorded op. A restart or a rollback executes some ops again.
	recordedOp uint64
	// excludedOp is the argument of excludeOpsUpTo, or 0.
	excludedOp uint64
	// backlog holds the published prepares that are not in pages yet.
	backlog     []*recordedPrepare
	backlogCost int
	// lastConsumerTime and unconsumedBytes describe the time since a consumer last called.
	lastConsumerTime time.Time
	unconsumedBytes  int64
}

// newRecorder takes the op after the stored changes, or 0.
func newRecorder(options *Options, nextOp uint64) *recorder {
	return &recorder{
		options:          options,
		pages:            newPageCache(options.PageSize),
		encoderWake:      make(chan struct{}, 1),
		idlePrepares:     make(chan *recordedPrepare, maxIdlePrepareCount),
		recordedOp:       max(nextOp, 1) - 1,
		lastConsumerTime: options.GetTime(),
	}
}

// BeginApply implements replica.ChangeRecorder.
func (r *recorder) BeginApply(header *wire.PrepareHeader) {
	r.mutex.Lock()
	r.isRecordingPrepare = r.isRecording && header.Op > max(r.recordedOp, r.excludedOp)
	if r.isRecordingPrepare {
		// After a rollback, unrecordedOp can be at or above header.Op.
		r.unrecordedOp = min(r.unrecordedOp, header.Op-1)
	} else {
		r.unrecordedOp = header.Op
	}
	r.mutex.Unlock()
	r.options.Executor.SetChangeRecording(r.isRecordingPrepare)
}

// FinishApply implements replica.ChangeRecorder.
func (r *recorder) FinishApply(header *wire.PrepareHeader) (changes any) {
	if !r.isRecordingPrepare {
		return nil
	}
	prepare := r.acquirePrepare()
	prepare.header, prepare.changes = *header, r.options.Executor.SwapChanges(prepare.changes)
	return prepare
}

func (r *recorder) acquirePrepare() *recordedPrepare {
	select {
	case prepare := <-r.idlePrepares:
		return prepare
	default:
		return &recordedPrepare{}
	}
}

func (r *recorder) releasePrepare(prepare *recordedPrepare) {
	if cap(prepare.changes.Records)/packlog.EventSize > maxIdleChangeCount {
		return
	}
	select {
	case r.idlePrepares <- prepare:
	default:
	}
}

// PublishChanges implements replica.ChangeRecorder.
func (r *recorder) PublishChanges(header *wire.PrepareHeader, changes any) {
	r.mutex.Lock()
	if prepare, isRecorded := changes.(*recordedPrepare); isRecorded && r.isRecording && header.Op > r.excludedOp {
		r.backlog, r.recordedOp = append(r.backlog, prepare), header.Op
		r.backlogCost += prepareCost + prepare.changes.GetCount()
	}
	if header.Op > r.completed.Op {
		r.completed = *header
	}
	progress, backlogCost := r.progress, r.backlogCost
	r.progress = nil
	r.mutex.Unlock()
	if progress != nil {
		close(progress)
	}
	switch {
	case backlogCost >= maxBacklogCost:
		r.encodePublished()
	case backlogCost >= encoderWakeCost:
		signal(r.encoderWake)
	}
}

// LimitChanges implements replica.ChangeRecorder.
func (r *recorder) LimitChanges(head *wire.PrepareHeader, digest uint64) {
	r.mutex.Lock()
	if head.Op >= r.limit.Op {
		r.limit, r.limitDigest, r.hasLimit = *head, digest, true
	}
	progress := r.progress
	r.progress = nil
	r.mutex.Unlock()
	if progress != nil {
		close(progress)
	}
}

// excludeOpsUpTo keeps an execution or a replay in progress from adding lastOp or an earlier op.
func (r *recorder) excludeOpsUpTo(lastOp uint64) {
	r.mutex.Lock()
	r.excludedOp = lastOp
	r.mutex.Unlock()
	r.emptyRanges.mutex.Lock()
	defer r.emptyRanges.mutex.Unlock()
	r.emptyRanges.excludedOp = lastOp
}

// removeChangesFrom removes firstOp and the later ops from memory, so that their next execution is recorded.
func (r *recorder) removeChangesFrom(firstOp uint64) {
	r.mutex.Lock()
	isRecorded := r.recordedOp >= firstOp
	r.recordedOp = min(r.recordedOp, firstOp-1)
	r.mutex.Unlock()
	if isRecorded {
		r.encodePublished()
		r.pages.removeFrom(firstOp)
		r.emptyRanges.removeFrom(firstOp)
	}
}

// encodePublished returns when pages holds every prepare that was recorded and published before the call.
func (r *recorder) encodePublished() {
	r.encoderMutex.Lock()
	defer r.encoderMutex.Unlock()
	r.mutex.Lock()
	backlog := r.backlog
	r.backlog, r.backlogCost = r.spareBacklog, 0
	r.mutex.Unlock()
	byteCount, clusterID := 0, r.options.Source.ClusterID
	for _, prepare := range backlog {
		r.scratch = appendChanges(r.scratch[:0], &r.encoder, clusterID, &prepare.header, prepare.changes)
		r.pages.addBlocks(prepare.header.Op, r.scratch)
		r.emptyRanges.addOp(prepare.header.Op, prepare.changes.GetCount())
		if prepare.changes.GetCount() > 0 {
			byteCount += len(r.scratch) // byteCount omits ops without changes, because a consumer can skip those.
		}
		r.releasePrepare(prepare)
	}
	clear(backlog)
	r.spareBacklog = backlog[:0]
	r.mutex.Lock()
	r.unconsumedBytes += int64(byteCount)
	r.mutex.Unlock()
}

// appendChanges appends the blocks of one prepare to output.
func appendChanges(
	output []byte, encoder *changestream.Encoder, clusterID wire.ClusterID, header *wire.PrepareHeader,
	changes executor.Changes,
) []byte {
	encoder.Begin(changestream.Header{ClusterID: clusterID, Op: header.Op, Timestamp: header.GetCalendarTime()})
	return encoder.Finish(encoder.AppendRecords(output, changes.Records, changes.Results))
}

// ProlongRecording starts or prolongs the recording, and returns the last op that it misses.
func (r *recorder) ProlongRecording() (unrecordedOp uint64) {
	now := r.options.GetTime()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isRecording, r.lastConsumerTime, r.unconsumedBytes = true, now, 0
	return r.unrecordedOp
}

// HasActiveConsumer reports whether a consumer has called within consumerIdleTimeout.
func (r *recorder) HasActiveConsumer() bool {
	now := r.options.GetTime()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.isRecording && now.Sub(r.lastConsumerTime) <= consumerIdleTimeout
}

// tryStopRecording stops the recording if more than byteCount bytes follow the last call of a consumer.
func (r *recorder) tryStopRecording(byteCount int64) (hasStopped bool) {
	if r.HasActiveConsumer() {
		return false
	}
	r.encoderMutex.Lock()
	defer r.encoderMutex.Unlock()
	r.mutex.Lock()
	hasStopped = r.isRecording && r.unconsumedBytes > byteCount
	if hasStopped {
		r.isRecording, r.backlog, r.backlogCost = false, nil, 0
	}
	r.mutex.Unlock()
	if hasStopped {
		r.pages.removeAll()
	}
	return hasStopped
}

// getCompleted returns the last prepare that is executed, committed and within limit. The checkpoint covers the ops
// that a restart or a state transfer has skipped.
func (r *recorder) getCompleted() wire.PrepareHeader {
	manifest := r.options.Source.Storage.Checkpoints.GetLatest()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if manifest != nil && manifest.Head.Op > r.completed.Op {
		return *r.applyLimit(&manifest.Head)
	}
	return *r.applyLimit(&r.completed)
}

// getLimitOp returns the last op that LimitChanges does not withhold.
func (r *recorder) getLimitOp() uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.applyLimit(&wire.PrepareHeader{Op: math.MaxInt64}).Op
}

// applyLimit returns the earlier of head and limit. It requires mutex.
func (r *recorder) applyLimit(head *wire.PrepareHeader) *wire.PrepareHeader {
	if r.hasLimit && r.limit.Op < head.Op {
		return &r.limit
	}
	return head
}

func (r *recorder) getCompletedOp() uint64 { return r.getCompleted().Op }

// getProgressChannel returns a channel that the next PublishChanges closes, or nil if op is completed.
func (r *recorder) getProgressChannel(op uint64) <-chan struct{} {
	if op <= r.getCompletedOp() {
		return nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if op <= r.applyLimit(&r.completed).Op {
		return nil
	}
	if r.progress == nil {
		r.progress = make(chan struct{})
	}
	return r.progress
}
