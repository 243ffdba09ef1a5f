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

	// minBulkTimeout is the timeout from which an overload does not shed a call of SubmitAsync. The later calls of a
	// pipeline often depend on it.
	minBulkTimeout        = 10 * time.Second
	contextDeadlineMargin = 2 * time.Millisecond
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
	client *Client
	// request has no Events once the call is done.
	request   clientcore.Request
	startTime time.Duration
	// slots is Client.pendingSlots or Client.urgentSlots.
	slots chan struct{}
	// sequence is 0 unless the session holds the request.
	sequence    uint64
	stopContext func() bool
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
	call := &Call{done: make(chan struct{}), client: c, startTime: c.getTime(), slots: c.pendingSlots}
	call.request = clientcore.Request{
		Events: sliceview.Convert[byte](events), Deadline: call.startTime + c.config.RequestTimeout, IsOrdered: isAsync,
	}
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		// The margin lets ctx end first, so that the caller sees its error.
		timeout := min(time.Until(deadline), c.config.RequestTimeout) + contextDeadlineMargin
		call.request.Deadline = min(call.request.Deadline, call.startTime+timeout)
	}
	call.request.Priority = c.selectPriority(call, events)
	if call.request.Priority == wire.PriorityUrgent {
		call.slots = c.urgentSlots
	}
	if err := c.acquireSlot(ctx, call, len(events)); err != nil {
		c.failedCallCount.Add(1)
		call.err, call.request.Events = &RequestError{Cause: err}, nil
		close(call.done)
		return call
	}
	c.mutex.Lock()
	defer c.unlock()
	if c.stopReason != nil {
		call.fail(false, c.stopReason)
		return call
	}
	c.queue.Push(call.startTime, call.request, call)
	if isAsync && ctx.Done() != nil {
		call.stopContext = context.AfterFunc(ctx, func() { call.cancel(ctx.Err()) })
	}
	return call
}

func (c *Client) selectPriority(call *Call, events []Event) wire.Priority {
	switch {
	case c.config.IsUrgent != nil && c.config.IsUrgent(events):
		return wire.PriorityUrgent
	case call.request.IsOrdered && call.request.Deadline-call.startTime >= minBulkTimeout:
		return wire.PriorityBulk
	case c.config.IsLookup != nil && c.config.IsLookup(events):
		return wire.PriorityLow
	default:
		return wire.PriorityNormal
	}
}

func (c *Client) acquireSlot(ctx context.Context, call *Call, eventCount int) error {
	if eventCount < 1 || eventCount > MaxEventCount {
		return fmt.Errorf("%w, got %d events", ErrInvalidRequest, eventCount)
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	select {
	case call.slots <- struct{}{}:
		return nil
	default:
	}
	timeout := time.NewTimer(call.startTime + c.config.RequestTimeout - c.getTime())
	defer timeout.Stop()
	select {
	case call.slots <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-timeout.C:
		return convertCoreError(clientcore.ErrDeadline)
	}
}

// admitQueuedCalls moves calls from the queue into the session's window, and ends those that have failed there.
func (c *Client) admitQueuedCalls() {
	now := c.getTime()
	for {
		queued, isFound := c.queue.Pop(now, c.session)
		if !isFound {
			return
		}
		call, err := queued.Value, queued.Err
		if err == nil {
			call.sequence, err = c.session.Submit(now, call.request)
		}
		if err != nil {
			call.fail(false, err)
		} else {
			c.inFlight[call.sequence%wire.ClientMaxInFlight] = call
		}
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
		c.queue.CountCancellation()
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

func (call *Call) fail(isOutcomeUnknown bool, cause error) {
	hasContextDeadline := call.request.Deadline < call.startTime+call.client.config.RequestTimeout
	if hasContextDeadline && errors.Is(cause, clientcore.ErrDeadline) {
		cause = context.DeadlineExceeded
	}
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
	call.err, call.request.Events = err, nil
	if call.stopContext != nil {
		call.stopContext()
	}
	<-call.slots
	close(call.done)
}
