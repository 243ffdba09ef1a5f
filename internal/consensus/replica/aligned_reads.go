package replica

import (
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const (
	// readAlignment divides logged time into intervals. An aligned read follows the last op of an interval.
	readAlignment = 20 * time.Millisecond
	// alignmentTimeout is the wait for the end of an interval, after which the read takes the state of an idle log.
	alignmentTimeout = 2 * readAlignment
)

// ReadAlignedState is ReadState at an op that other replicas select too if they get the call at about the same time.
func (r *Replica) ReadAlignedState(read func(wire.PrepareHeader), complete func(time.Duration, error)) {
	s := &r.stateReader
	count := len(s.reads)
	if s.addRead(read, complete); len(s.reads) > count {
		s.reads[count].isAligned = true
	}
}

// startAlignedReads precedes the execution of next. All reads run, since a later group would have another op.
func (s *stateReader) startAlignedReads(next *wire.Prepare) {
	head := s.execution.submitted
	if next.Timestamp/int64(readAlignment) == head.Timestamp/int64(readAlignment) {
		return
	}
	for _, read := range s.reads {
		if read.isAligned && read.phase == readAwaitingExecution && head.Op >= read.op {
			read.phase, read.op = readRunning, head.Op
			s.execution.submitRead(func() {
				read.phase, read.deadline = readAwaitingCommit, s.getMonotonicTime()+stateReadTimeout
			}, func() { read.read(head) })
		}
	}
}

// awaitsAlignment reports whether read must not join the next group.
func (s *stateReader) awaitsAlignment(read *stateRead, now time.Duration) bool {
	return read.isAligned && (now < read.startTime+alignmentTimeout || s.execution.submitted.Op < s.protocol.GetCommit())
}
