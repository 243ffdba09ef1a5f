package logclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/platform/sliceview"
	"github.com/palomar-seats/packlog/internal/protocol/clientcore"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const (
	// EventSize is the size of an Event in bytes.
	EventSize = 128
	// ResultSize is the size of a Result in bytes.
	ResultSize = 32
	// MaxEventCount is the largest number of events in one request.
	MaxEventCount = 64
)

// Event is one input of the cluster's state machine, which defines its content.
type Event = [EventSize]byte

// Result is the state machine's output for one Event.
type Result = [ResultSize]byte

// Call is a submitted request.
type Call struct {
	done    chan struct{}
	results []Result
	err     error
	// history is the Offset.Cluster of the session that has applied the request.
	history [4]byte

	// The client's mutex guards the remaining fields.
	client   *Client
	events   []Event
	deadline time.Duration
	// slots is Client.pendingSlots or Client.urgentSlots.
	slots   chan struct{}
	isAsync bool
	// sequence is 0 unless the session holds the request.
	sequence    uint64
	stopContext func() bool
	// deadlineTimer is nil unless the call has waited for a slot or was overtaken.
	deadlineTimer *time.Timer
}

// Done returns a channel that is closed when the call has its results or its error.
func (call *Call) Done() <-chan struct{} { return call.done }

// Wait blocks until the call is done and returns what Submit would have returned.
func (call *Call) Wait() ([]Result, error) {
	<-call.done
	return call.results, call.err
}

// BuildOffset returns the offset of the change at index among those of op, in the history that has applied the call.
// It is for a state machine whose results name the op and the index. Call it after Wait has returned results.
func (call *Call) BuildOffset(op uint64, index uint32) Offset {
	return Offset{Cluster: call.history, Op: op, Index: index}
}

// Submit sends 1 to MaxEventCount events as one request and returns one result per event, in order,
// once a majority of the replicas has synced it. A rejected event is a result, not an error.
// An error is a *RequestError.
func (c *Client) Submit(ctx context.Context, events ...Event) ([]Result, error) {
	call := c.startCall(ctx, events, false)
	select {
	case <-call.done:
	case <-ctx.Done():
		call.cancel(ctx.Err())
	}
	return call.Wait()
}

// SubmitAsync is Submit without the wait. It copies events. Requests are applied in the order of
// the SubmitAsync calls. It blocks only while Config.MaxPendingCount requests are pending.
// ctx governs the request until it is done.
func (c *Client) SubmitAsync(ctx context.Context, events ...Event) *Call {
	return c.startCall(ctx, slices.Clone(events), true)
}

func (c *Client) startCall(ctx context.Context, events []Event, isAsync bool) *Call {
	call := &Call{done: make(chan struct{}), client: c, events: events, deadline: c.getTime() + c.config.RequestTimeout}
	call.slots, call.isAsync = c.pendingSlots, isAsync
	if c.config.IsUrgent != nil && c.config.IsUrgent(events) {
		call.slots = c.urgentSlots
	}
	hasWaited, err := c.acquireSlot(ctx, call)
	if err != nil {
		c.failedCallCount.Add(1)
		call.err = &RequestError{Cause: err}
		close(call.done)
		return call
	}
	c.mutex.Lock()
	defer c.unlock()
	if c.stopReason != nil {
		call.fail(false, c.stopReason)
		return call
	}
	// The session expires the calls in flight, which admits and expires the queued ones in order. Only
	// a call that has waited for a slot, or was overtaken, can be due before those ahead of it.
	if hasWaited {
		call.startDeadlineTimer()
	}
	c.enqueueCall(call)
	if isAsync && ctx.Done() != nil {
		call.stopContext = context.AfterFunc(ctx, func() { call.cancel(ctx.Err()) })
	}
	return call
}

// enqueueCall lets an urgent call overtake the blocking calls at the end of the queue. Those are concurrent
// with it, so no caller can rely on their order.
func (c *Client) enqueueCall(call *Call) {
	calls := c.queue.GetItems()
	index := len(calls)
	if call.slots == c.urgentSlots {
		for ; index > 0 && !calls[index-1].isAsync && calls[index-1].slots != c.urgentSlots; index-- {
			calls[index-1].startDeadlineTimer()
		}
	}
	c.queue.InsertAt(index, call)
}

func (call *Call) startDeadlineTimer() {
	if call.deadlineTimer == nil && !call.isDone() {
		timeout := call.deadline - call.client.getTime()
		call.deadlineTimer = time.AfterFunc(timeout, func() { call.cancel(clientcore.ErrDeadline) })
	}
}

func (c *Client) acquireSlot(ctx context.Context, call *Call) (hasWaited bool, err error) {
	if eventCount := len(call.events); eventCount < 1 || eventCount > MaxEventCount {
		return false, fmt.Errorf("%w, got %d events", ErrInvalidRequest, eventCount)
	}
	if err := ctx.Err(); err != nil {
		return false, err
	}
	select {
	case call.slots <- struct{}{}:
		return false, nil
	default:
	}
	timeout := time.NewTimer(call.deadline - c.getTime())
	defer timeout.Stop()
	select {
	case call.slots <- struct{}{}:
		return true, nil
	case <-ctx.Done():
		return true, ctx.Err()
	case <-timeout.C:
		return true, convertCoreError(clientcore.ErrDeadline)
	}
}

// admitQueuedCalls moves calls from the queue into the session's window.
func (c *Client) admitQueuedCalls() {
	now := c.getTime()
	for c.hasQueuedCall() && c.session.CanSubmit() {
		call := c.queue.Pop()
		if now >= call.deadline {
			call.fail(false, clientcore.ErrDeadline)
			continue
		}
		sequence, err := c.session.Submit(now, clientcore.Request{
			Events: sliceview.Convert[byte](call.events), Deadline: call.deadline,
		})
		if err != nil {
			call.fail(false, err)
			continue
		}
		call.sequence = sequence
		c.inFlight[sequence%wire.ClientMaxInFlight] = call
	}
}

// cancel fails the call with reason unless it is done.
func (call *Call) cancel(reason error) {
	c := call.client
	c.mutex.Lock()
	defer c.unlock()
	if call.sequence != 0 {
		c.session.Abandon(call.sequence, reason)
	} else if !call.isDone() {
		call.fail(false, reason)
		// A removal takes linear time, so it waits until half of the queue is done.
		if c.cancelledCount++; 2*c.cancelledCount > c.queue.GetLength() {
			c.queue.RemoveIf((*Call).isDone)
			c.cancelledCount = 0
		}
	}
}

func (call *Call) isDone() bool {
	select {
	case <-call.done:
		return true
	default:
		return false
	}
}

// hasQueuedCall removes the cancelled calls at the front of the queue, and reports whether a call remains.
func (c *Client) hasQueuedCall() bool {
	for c.queue.GetLength() > 0 && c.queue.GetItems()[0].isDone() {
		c.queue.Pop()
		c.cancelledCount--
	}
	return c.queue.GetLength() > 0
}

func (call *Call) fail(isOutcomeUnknown bool, cause error) {
	cause = convertCoreError(cause)
	if errors.Is(cause, context.DeadlineExceeded) {
		cause = call.client.addConnectionState(cause)
	}
	if errors.Is(cause, context.DeadlineExceeded) || errors.Is(cause, context.Canceled) {
		if refusal := call.client.session.GetLimitRefusal(); refusal != nil {
			cause = fmt.Errorf("%w: %w", refusal, cause)
		}
	}
	call.client.failedCallCount.Add(1)
	call.finish(&RequestError{IsOutcomeUnknown: isOutcomeUnknown, Cause: cause})
}

func (call *Call) finish(err error) {
	call.err, call.events = err, nil
	if call.stopContext != nil {
		call.stopContext()
	}
	if call.deadlineTimer != nil {
		call.deadlineTimer.Stop()
	}
	<-call.slots
	close(call.done)
}
