package replica

import (
	"errors"
	"slices"
	"time"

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

// ErrStateNotCurrent means that the replica cannot show that its state is recent and committed.
var ErrStateNotCurrent = errors.New("this replica has no contact with a primary, or its execution lags")

type readPhase int

const (
	readAwaitingExecution readPhase = iota
	readRunning
	readAwaitingCommit
	readFinished
)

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
	op, isCurrent := r.getRecentCommit()
	if !isCurrent {
		complete(ErrStateNotCurrent)
		return
	}
	r.stateReads = append(r.stateReads, &stateRead{
		view: r.protocol.GetView(), deadline: r.getMonotonicTime() + stateReadTimeout,
		op: op, read: read, complete: complete,
	})
}

// getRecentCommit returns a commit op that the primary had within MaxReadLag.
func (r *Replica) getRecentCommit() (op uint64, isCurrent bool) {
	view := r.protocol.GetView()
	if r.protocol.GetCommittedHeader().View != view {
		return 0, false
	}
	if r.protocol.IsPrimary() {
		return r.protocol.GetCommit(), r.protocol.IsServing() && r.protocol.IsViewCurrent()
	}
	return r.protocol.GetPrimaryCommit(MaxReadLag)
}

// advanceStateReads starts the reads in groups, so that execution.jobCount can reach 0 between two groups.
func (r *Replica) advanceStateReads() {
	canStartGroup := r.runningReadCount == 0
	for _, read := range r.stateReads {
		switch {
		case read.phase == readRunning:
		// Only a view change discards an executed prepare.
		case read.view != r.protocol.GetView() || r.execution.isSuspended || r.getMonotonicTime() > read.deadline:
			read.phase = readFinished
			read.complete(ErrStateNotCurrent)
		case read.phase == readAwaitingCommit && r.execution.applied.Op >= read.op:
			read.phase = readFinished
			read.complete(nil)
		case read.phase == readAwaitingExecution && r.execution.submitted.Op >= read.op &&
			canStartGroup && r.runningReadCount < maxRunningReadCount:
			r.startStateRead(read)
		}
	}
	r.stateReads = slices.DeleteFunc(r.stateReads, func(read *stateRead) bool { return read.phase == readFinished })
}

// startStateRead submits the read like an execution job, so that it follows those in flight.
func (r *Replica) startStateRead(read *stateRead) {
	execution := &r.execution
	head := execution.submitted
	read.phase, read.op, read.deadline = readRunning, head.Op, r.getMonotonicTime()+stateReadTimeout
	stages := []Stage{{WorkerApply, func() { read.read(head) }}}
	if execution.workerCount > 1 {
		stages = slices.Insert(stages, 0, Stage{WorkerDecode, func() {}})
	}
	execution.jobCount++
	r.runningReadCount++
	r.submit(func() {
		execution.jobCount--
		r.runningReadCount--
		read.phase = readAwaitingCommit
	}, stages...)
}
