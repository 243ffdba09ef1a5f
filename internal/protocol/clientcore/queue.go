package clientcore

import (
	"cmp"
	"time"

	"github.com/palomar-seats/packlog/internal/platform/fifo"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// A search for overdue calls takes linear time, so the next one waits for minScanInterval, and for scanIntervalPerCall
// times the length of the queue.
const (
	minScanInterval     = 10 * time.Millisecond
	scanIntervalPerCall = time.Microsecond
)

// shedRefusal ends a call that has waited too long in a Queue during an overload.
var shedRefusal = &wire.Refusal{
	Text: "the cluster is overloaded, so the client has not sent the request", IsOverloaded: true,
	RetryAfter: wire.MaxOverloadRetryAfter,
}

// QueuedCall is a call that has no sequence yet.
type QueuedCall[T any] struct {
	Request Request
	Value   T
	// Err is nil if the call is to be submitted. Otherwise it has failed, and is not applied.
	Err       error
	startTime time.Duration
}

// getMaxWait returns NoDeadline unless an overload sheds the call.
func (c *QueuedCall[T]) getMaxWait() time.Duration {
	if c.Request.Deadline == 0 || !c.Request.Priority.IsSheddable() {
		return NoDeadline
	}
	return c.Request.Priority.GetMaxWait(c.Request.Deadline - c.startTime)
}

func (c *QueuedCall[T]) getSheddingDelay() time.Duration {
	return wire.GetSheddingDelay(c.Request.Deadline - c.startTime)
}

// isAboutToExpire reports whether a sheddable call has less time left than it may wait at an overloaded gateway.
func (c *QueuedCall[T]) isAboutToExpire(now time.Duration) bool {
	maxWait := c.getMaxWait()
	return maxWait != NoDeadline && c.Request.Deadline-now < maxWait
}

// Queue holds the calls of one client until its Session has room for them. It lets urgent calls go first, and sheds
// the others in an overload. It may outlive a Session. The zero value is an empty queue.
type Queue[T any] struct {
	// AreRelated, if not nil, reports whether the events of two calls must keep their order.
	AreRelated func(earlier, later []byte) bool
	// IsCancelled, if not nil, reports whether CountCancellation was called for the call. The queue then forgets it.
	IsCancelled func(value T) bool
	// MaxInFlightCount, if positive, bounds the pending requests of the session.
	MaxInFlightCount int

	calls, failedCalls          fifo.Queue[QueuedCall[T]]
	urgentCount, cancelledCount int
	bounds                      queueBounds
	nextScanTime                time.Duration
}

// queueBounds has lower bounds for the calls of a Queue that is not empty.
type queueBounds struct {
	deadline time.Duration
	// These bound the sums of QueuedCall.getMaxWait with getSheddingDelay and with startTime.
	overloadDuration, waitEndTime time.Duration
}

var emptyQueueBounds = queueBounds{NoDeadline, NoDeadline, NoDeadline}

// GetLength returns the number of calls that Pop has yet to return.
func (q *Queue[T]) GetLength() int {
	return q.calls.GetLength() + q.failedCalls.GetLength() - q.cancelledCount
}

// Push adds a call. An urgent one passes the others, but none that is urgent, ordered or related to it.
func (q *Queue[T]) Push(now time.Duration, request Request, value T) {
	calls := q.calls.GetItems()
	index := len(calls)
	for request.Priority == wire.PriorityUrgent && index > 0 && q.canPass(&calls[index-1], request.Events) {
		index--
	}
	q.insertCall(index, QueuedCall[T]{Request: request, Value: value, startTime: now})
}

// PushFront adds a call before all others.
func (q *Queue[T]) PushFront(now time.Duration, request Request, value T) {
	q.insertCall(0, QueuedCall[T]{Request: request, Value: value, startTime: now})
}

func (q *Queue[T]) canPass(earlier *QueuedCall[T], events []byte) bool {
	if request := &earlier.Request; request.Priority == wire.PriorityUrgent || request.IsOrdered {
		return false
	}
	// The caller of a cancelled call may be reusing its events.
	return q.AreRelated == nil || q.isCancelled(earlier) || !q.AreRelated(earlier.Request.Events, events)
}

func (q *Queue[T]) isCancelled(call *QueuedCall[T]) bool {
	return q.cancelledCount > 0 && q.IsCancelled(call.Value)
}

func (q *Queue[T]) insertCall(index int, call QueuedCall[T]) {
	if q.calls.GetLength() == 0 {
		q.bounds = emptyQueueBounds
	}
	q.includeCall(&call)
	q.calls.InsertAt(index, call)
}

// includeCall adds call to urgentCount and bounds.
func (q *Queue[T]) includeCall(call *QueuedCall[T]) {
	if call.Request.Priority == wire.PriorityUrgent {
		q.urgentCount++
	}
	b := &q.bounds
	b.deadline = min(b.deadline, cmp.Or(call.Request.Deadline, NoDeadline))
	if maxWait := call.getMaxWait(); maxWait != NoDeadline {
		b.overloadDuration = min(b.overloadDuration, call.getSheddingDelay()+maxWait)
		b.waitEndTime = min(b.waitEndTime, call.startTime+maxWait)
	}
}

// CountCancellation reports that IsCancelled has become true for one call that Pop has not returned.
func (q *Queue[T]) CountCancellation() {
	// A removal takes linear time, so it waits until half of the calls are cancelled.
	if q.cancelledCount++; 2*q.cancelledCount > q.calls.GetLength() {
		q.removeCalls(func(*QueuedCall[T]) error { return nil })
	}
}

// FailAll makes Pop return each call with reason.
func (q *Queue[T]) FailAll(reason error) {
	q.removeCalls(func(*QueuedCall[T]) error { return reason })
}

// removeCalls forgets the cancelled calls, and moves those for which findError returns an error to failedCalls.
func (q *Queue[T]) removeCalls(findError func(*QueuedCall[T]) error) {
	q.urgentCount, q.bounds = 0, emptyQueueBounds
	calls, keptCount := q.calls.GetItems(), 0
	for index := range calls {
		call := &calls[index]
		if q.isCancelled(call) {
			q.cancelledCount--
		} else if call.Err = findError(call); call.Err != nil {
			q.failedCalls.Push(*call)
		} else {
			q.includeCall(call)
			calls[keptCount] = *call
			keptCount++
		}
	}
	q.calls.Truncate(keptCount)
}

// Pop removes a call that has failed or that s accepts now. The driver calls it after each event of s, until isFound
// is false, and at GetNextDeadline.
func (q *Queue[T]) Pop(now time.Duration, s *Session) (call QueuedCall[T], isFound bool) {
	for {
		switch {
		case q.failedCalls.GetLength() > 0:
			call = q.failedCalls.Pop()
		case q.calls.GetLength() == 0:
			return QueuedCall[T]{}, false
		case now >= q.getScanTime(&s.congestion):
			q.failOverdueCalls(now, &s.congestion)
			continue
		case q.isCancelled(&q.calls.GetItems()[0]) || q.canSubmitFirst(now, s):
			if call = q.calls.Pop(); call.Request.Priority == wire.PriorityUrgent {
				q.urgentCount--
			}
			if now >= cmp.Or(call.Request.Deadline, NoDeadline) {
				call.Err = ErrDeadline
			} else if now < s.congestion.overloadEndTime && call.isAboutToExpire(now) {
				call.Err = shedRefusal
			}
		default:
			return QueuedCall[T]{}, false
		}
		if !q.isCancelled(&call) {
			return call, true
		}
		q.cancelledCount--
	}
}

// canSubmitFirst ignores the congestion window for the calls that an urgent one must not pass.
func (q *Queue[T]) canSubmitFirst(now time.Duration, s *Session) bool {
	return q.hasSessionRoom(s) &&
		(!q.calls.GetItems()[0].Request.Priority.IsSheddable() || q.urgentCount > 0 || s.canSubmitSheddable(now))
}

func (q *Queue[T]) hasSessionRoom(s *Session) bool {
	return s.CanSubmit() && (q.MaxInFlightCount <= 0 || s.isLoadBelow(float32(q.MaxInFlightCount)))
}

func (q *Queue[T]) failOverdueCalls(now time.Duration, c *congestion) {
	q.removeCalls(func(call *QueuedCall[T]) error {
		waitStartTime := max(call.startTime, c.overloadStartTime+call.getSheddingDelay())
		switch {
		case now >= cmp.Or(call.Request.Deadline, NoDeadline):
			return ErrDeadline
		case now < c.overloadEndTime && now-waitStartTime >= call.getMaxWait():
			return shedRefusal
		default:
			return nil
		}
	})
	q.nextScanTime = now + minScanInterval + time.Duration(q.calls.GetLength())*scanIntervalPerCall
}

// getScanTime returns the earliest time at which a call may be overdue.
func (q *Queue[T]) getScanTime(c *congestion) time.Duration {
	b := &q.bounds
	scanTime := max(b.deadline, q.nextScanTime)
	if b.overloadDuration != NoDeadline {
		shedTime := max(b.waitEndTime, c.overloadStartTime+b.overloadDuration, q.nextScanTime)
		if shedTime < c.overloadEndTime {
			return min(scanTime, shedTime)
		}
	}
	return scanTime
}

// GetNextDeadline returns the time of the next Pop, or NoDeadline. It follows a Pop that has found no call.
func (q *Queue[T]) GetNextDeadline(s *Session) time.Duration {
	c := &s.congestion
	switch {
	case q.calls.GetLength() == 0:
		return NoDeadline
	case q.hasSessionRoom(s) && s.isLoadBelow(c.windowSize):
		return min(q.getScanTime(c), c.resumeTime)
	default:
		return q.getScanTime(c)
	}
}
