package replica

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/vsr"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const (
	// MaxReadLag bounds the age of the primary's commit that a read of a backup's state includes.
	MaxReadLag = 500 * time.Millisecond
	// stateReadTimeout bounds the wait of a read for a recent state, and separately that for the commit.
	stateReadTimeout = 500 * time.Millisecond
	// readQueueTimeout is the further wait of a read for the end of earlier reads.
	readQueueTimeout = 2500 * time.Millisecond
	// maxReadGroupDuration follows the start of a group's first read. The reads that have not started by then move
	// to the next group. That bounds the wait of a prepare, and so of every request if the majority needs this replica
	// (journal/5180-faults-at-the-peak.md).
	maxReadGroupDuration = time.Millisecond
	// maxBacklogReadGroupDuration replaces it while a backlog of prepares precedes each group, so reads do not starve.
	maxBacklogReadGroupDuration = 20 * time.Millisecond
)

// ErrStateNotCurrent means that the replica cannot show that its state is recent, committed and correct.
var ErrStateNotCurrent = errors.New("this replica has no contact with a primary, or its state lags or has diverged")

var errReadQueueTimeout = errors.New("earlier reads of this replica's state did not end within the timeout")

type readPhase int

const (
	readAwaitingExecution readPhase = iota
	readRunning
	readAwaitingCommit
	readFinished
)

// stateReader schedules the calls of Replica.ReadState between the execution jobs.
type stateReader struct {
	*coreContext
	protocol   *vsr.Replica
	execution  *executionPipeline
	comparison *stateComparison

	reads            []*stateRead
	isGroupSubmitted bool
	// hasGroupStarted is set by WorkerApply, and groupDeadline is 0 before that.
	hasGroupStarted atomic.Bool
	groupDeadline   time.Duration
	// isGroupExpired tells WorkerApply that groupDeadline has passed.
	isGroupExpired atomic.Bool
}

// stateRead is a call of ReadState.
type stateRead struct {
	phase    readPhase
	view     uint64
	deadline time.Duration
	// op is the lowest op that the state must include, and from readRunning on the op of the state.
	op uint64
	// currentTime is the last known time at which the primary's commit was at most op.
	startTime, currentTime time.Duration
	read                   func(head wire.PrepareHeader)
	complete               func(age time.Duration, err error)
}

// ReadState calls read on WorkerApply between two prepares, with the header of the last one. It writes nothing to
// the log, so read must not change the state. complete follows on the replica's thread; after an error, whatever
// read has seen may be uncommitted.
//
// The state includes each op that the primary had committed age before the call. age is negative if the state was
// ahead of the commit, so the wait for that commit does not make a cached state older.
func (r *Replica) ReadState(read func(head wire.PrepareHeader), complete func(age time.Duration, err error)) {
	r.stateReader.addRead(read, complete)
}

func (s *stateReader) addRead(read func(head wire.PrepareHeader), complete func(time.Duration, error)) {
	now := s.getMonotonicTime()
	op, commitTime, isCurrent := s.getRecentCommit(now)
	if !isCurrent || !s.comparison.canServeReads() {
		complete(0, ErrStateNotCurrent)
		return
	}
	s.reads = append(s.reads, &stateRead{
		view: s.protocol.GetView(), deadline: now + stateReadTimeout,
		op: op, startTime: now, currentTime: commitTime, read: read, complete: complete,
	})
}

// getRecentCommit returns a commit op that the primary had after commitTime, which is within MaxReadLag.
func (s *stateReader) getRecentCommit(now time.Duration) (op uint64, commitTime time.Duration, isCurrent bool) {
	view := s.protocol.GetView()
	if s.protocol.GetCommittedHeader().View != view {
		return 0, 0, false
	}
	if s.protocol.IsPrimary() {
		return s.protocol.GetCommit(), now, s.protocol.IsServing() && s.protocol.IsViewCurrent()
	}
	return s.protocol.GetDatedCommit(MaxReadLag)
}

// advanceReads starts the reads in groups, so that execution.jobCount can reach 0 between two groups.
func (s *stateReader) advanceReads() {
	if len(s.reads) == 0 {
		return
	}
	now := s.getMonotonicTime()
	if s.hasGroupStarted.Swap(false) {
		s.groupDeadline = now + maxReadGroupDuration
		if s.execution.isPipelined() {
			s.groupDeadline = now + maxBacklogReadGroupDuration
		}
	}
	if !s.isGroupSubmitted {
		s.groupDeadline = 0
	}
	s.isGroupExpired.Store(s.groupDeadline != 0 && now > s.groupDeadline)
	var group []*stateRead
	commit, commitTime, isCurrent := s.getRecentCommit(now)
	for _, read := range s.reads {
		if isCurrent && commit <= read.op { // A read of another view fails.
			read.currentTime = max(read.currentTime, commitTime)
		}
		isReady := read.phase == readAwaitingExecution && s.execution.submitted.Op >= read.op
		switch {
		case read.phase == readRunning:
		// Only a view change discards an executed prepare.
		case read.view != s.protocol.GetView() || s.execution.isSuspended || !s.comparison.canServeReads():
			read.finishRead(ErrStateNotCurrent)
		case read.phase == readAwaitingCommit && s.execution.publisher.getPublishedOp() >= read.op:
			read.finishRead(nil)
		case !isReady && now > read.deadline:
			read.finishRead(ErrStateNotCurrent)
		case now > read.deadline+readQueueTimeout:
			read.finishRead(errReadQueueTimeout)
		case isReady && !s.isGroupSubmitted:
			group = append(group, read)
		}
	}
	if len(group) > 0 {
		s.startReadGroup(group)
	}
	s.reads = slices.DeleteFunc(s.reads, func(read *stateRead) bool { return read.phase == readFinished })
}

func (r *stateRead) finishRead(err error) {
	r.phase = readFinished
	r.complete(r.startTime-r.currentTime, err)
}

// startReadGroup runs group as one job.
func (s *stateReader) startReadGroup(group []*stateRead) {
	head, runCount := s.execution.submitted, 0
	for _, read := range group {
		read.phase, read.op = readRunning, head.Op
	}
	s.isGroupSubmitted = true
	s.execution.submitRead(func() {
		s.isGroupSubmitted = false
		for _, read := range group[:runCount] {
			read.phase, read.deadline = readAwaitingCommit, s.getMonotonicTime()+stateReadTimeout
		}
		for _, read := range group[runCount:] {
			read.phase = readAwaitingExecution
		}
	}, func() {
		s.hasGroupStarted.Store(true)
		for ; runCount < len(group) && (runCount == 0 || !s.isGroupExpired.Load()); runCount++ {
			group[runCount].read(head)
		}
	})
}
