package eventloop

import (
	"cmp"
	"container/list"
	"time"
)

const (
	// maxOrderedWait is the wait of the oldest new handshake from which the newest one starts first. In arrival
	// order, an overload would spend all time on connections that are about to time out or be evicted, and
	// complete none (journal/144-handshake-overload.md).
	maxOrderedWait = time.Second
	// Handshakes get one in handshakeShareDivisor of a busy loop's time, but at most maxHandshakeBudget per
	// iteration. If the established clients need more, the iterations lengthen, and that share falls.
	handshakeShareDivisor = 2
	maxHandshakeBudget    = time.Millisecond
)

// handshakePriority is the index of a queue. The lowest one that is not empty is served.
type handshakePriority int

const (
	priorityResuming handshakePriority = iota // The handshake has already computed.
	priorityDialing
	priorityAccepting
	priorityBackground
	priorityCount
)

// handshakeScheduler holds the handshakes of one loop that can compute their next step. One that waits for its
// peer is in no queue, so silent peers delay nobody.
type handshakeScheduler struct {
	// The queues hold *tlsHandshake, oldest first.
	queues      [priorityCount]list.List
	queuedCount int
	// budgetTime is the time up to which the handshakes have used their share.
	budgetTime    time.Duration
	totalDuration time.Duration
	// group has the handshakes that GroupHandshakes delays.
	group                          []*tlsHandshake
	groupInterval, groupingEndTime time.Duration
	// maxOrderedWait is LoopOptions.MaxOrderedHandshakeWait.
	maxOrderedWait time.Duration
}

func (s *handshakeScheduler) addHandshake(now time.Duration, h *tlsHandshake) {
	if h.queueElement == nil {
		h.queueElement, h.queueTime = s.queues[h.priority].PushBack(h), now
		s.queuedCount++
	}
}

func (s *handshakeScheduler) removeHandshake(h *tlsHandshake) {
	if h.queueElement != nil {
		s.queues[h.priority].Remove(h.queueElement)
		h.queueElement = nil
		s.queuedCount--
	}
}

// takeNextHandshake requires a positive queuedCount.
func (s *handshakeScheduler) takeNextHandshake(now time.Duration) *tlsHandshake {
	priority := priorityResuming
	for s.queues[priority].Len() == 0 {
		priority++
	}
	next := s.queues[priority].Front().Value.(*tlsHandshake)
	if priority != priorityResuming && now-next.queueTime >= cmp.Or(s.maxOrderedWait, maxOrderedWait) {
		next = s.queues[priority].Back().Value.(*tlsHandshake)
	}
	s.removeHandshake(next)
	return next
}

// runHandshakes ends an iteration. A step takes up to 0.5 ms. A loop without a backlog runs one regardless of the
// budget, and only that one may start a background handshake (journal/292-handshakes-on-the-loop.md).
func (l *Loop) runHandshakes() {
	s := &l.handshakes
	if s.getNextStepTime(l.now) > l.now {
		s.budgetTime = l.now
		return
	}
	s.budgetTime = max(s.budgetTime, l.now-handshakeShareDivisor*maxHandshakeBudget)
	if !l.poller.isSaturated && l.flushQueue.isEmpty() {
		s.budgetTime = min(s.budgetTime, l.now)
		s.runNextStep()
	}
	for s.budgetTime < l.now && s.queuedCount > s.queues[priorityBackground].Len() &&
		s.getNextStepTime(l.now) <= l.now {
		s.runNextStep()
	}
}

func (s *handshakeScheduler) runNextStep() {
	startTime := ReadClock()
	s.takeNextHandshake(startTime).runStep()
	duration := min(ReadClock()-startTime, maxHandshakeBudget)
	s.budgetTime += handshakeShareDivisor * duration
	s.totalDuration += duration
}

// TakeHandshakeDuration returns the time for which handshakes have computed since the last call.
func (l *Loop) TakeHandshakeDuration() (duration time.Duration) {
	duration, l.handshakes.totalDuration = l.handshakes.totalDuration, 0
	return duration
}
