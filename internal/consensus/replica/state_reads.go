package replica

import (
	"errors"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/vsr"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const (
	// MaxReadLag bounds the age of the primary's commit that a read of a backup's state includes.
	MaxReadLag = 500 * time.Millisecond
	// stateReadTimeout bounds the wait of a read for its start, and separately that for the commit.
	stateReadTimeout = 500 * time.Millisecond
	// maxRunningReadCount bounds the reads for which a prepare may wait.
	maxRunningReadCount = 8
)

// ErrStateNotCurrent means that the replica cannot show that its state is recent, committed and correct.
var ErrStateNotCurrent = errors.New("this replica has no contact with a primary, or its state lags or has diverged")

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
	runningReadCount int
}

// stateRead is a call of ReadState.
type stateRead struct {
	phase    readPhase
	view     uint64
	deadline time.Duration
	// op is the lowest op that the state must include, and from readRunning on the op of the state.
	op       uint64
	read     func(head wire.PrepareHeader)
	complete func(error)
}

// ReadState calls read on WorkerApply between two prepares, with the header of the last one. It writes nothing to
// the log, so read must not change the state. complete follows on the replica's thread; after an error, whatever
// read has seen may be uncommitted.
func (r *Replica) ReadState(read func(head wire.PrepareHeader), complete func(error)) {
	r.stateReader.addRead(read, complete)
}

func (s *stateReader) addRead(read func(head wire.PrepareHeader), complete func(error)) {
	op, isCurrent := s.getRecentCommit()
	if !isCurrent || !s.comparison.canAnswer() {
		complete(ErrStateNotCurrent)
		return
	}
	s.reads = append(s.reads, &stateRead{
		view: s.protocol.GetView(), deadline: s.getMonotonicTime() + stateReadTimeout,
		op: op, read: read, complete: complete,
	})
}

// getRecentCommit returns a commit op that the primary had within MaxReadLag.
func (s *stateReader) getRecentCommit() (op uint64, isCurrent bool) {
	view := s.protocol.GetView()
	if s.protocol.GetCommittedHeader().View != view {
		return 0, false
	}
	if s.protocol.IsPrimary() {
		return s.protocol.GetCommit(), s.protocol.IsServing() && s.protocol.IsViewCurrent()
	}
	return s.protocol.GetPrimaryCommit(MaxReadLag)
}

// advanceReads starts the reads in groups, so that execution.jobCount can reach 0 between two groups.
func (s *stateReader) advanceReads() {
	canStartGroup := s.runningReadCount == 0
	for _, read := range s.reads {
		switch {
		case read.phase == readRunning:
		// Only a view change discards an executed prepare.
		case read.view != s.protocol.GetView() || s.execution.isSuspended || s.getMonotonicTime() > read.deadline:
			read.phase = readFinished
			read.complete(ErrStateNotCurrent)
		case read.phase == readAwaitingCommit && s.execution.applied.Op >= read.op:
			read.phase = readFinished
			read.complete(nil)
		case read.phase == readAwaitingExecution && s.execution.submitted.Op >= read.op &&
			canStartGroup && s.runningReadCount < maxRunningReadCount:
			s.startStateRead(read)
		}
	}
	s.reads = slices.DeleteFunc(s.reads, func(read *stateRead) bool { return read.phase == readFinished })
}

func (s *stateReader) startStateRead(read *stateRead) {
	head := s.execution.submitted
	read.phase, read.op, read.deadline = readRunning, head.Op, s.getMonotonicTime()+stateReadTimeout
	s.runningReadCount++
	s.execution.submitRead(func() {
		s.runningReadCount--
		read.phase = readAwaitingCommit
	}, func() { read.read(head) })
}
