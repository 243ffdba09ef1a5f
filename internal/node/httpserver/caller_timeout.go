package httpserver

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/palomar-seats/packlog/internal/gateway"
	"github.com/palomar-seats/packlog/internal/network/eventloop"
	"github.com/palomar-seats/packlog/internal/node/httpjson"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const (
	// timeoutHeader has the milliseconds for which the caller still waits for the response.
	timeoutHeader = "Packlog-Timeout-Ms"
	// A refusal precedes the end of that timeout by one in timeoutMarginDivisor of it, but at most maxTimeoutMargin.
	timeoutMarginDivisor = 8
	maxTimeoutMargin     = 100 * time.Millisecond
	// maxCallerTimeout exceeds the duration of every request.
	maxCallerTimeout = 24 * time.Hour

	// maxHalfClosedWait is the wait after which a request is dropped if its caller has ended its output. No server
	// can tell a close from a half-close, but a caller that half-closes does so at once.
	maxHalfClosedWait = 200 * time.Millisecond
)

var (
	errTimeoutTooShort = httpjson.NewError(http.StatusServiceUnavailable, "overloaded",
		"the node could not start the request within the caller's timeout")
	errAbandoned = httpjson.NewError(http.StatusServiceUnavailable, "overloaded",
		"the caller has closed the connection while the request was waiting")
	errCollapsed = httpjson.NewError(http.StatusServiceUnavailable, "overloaded",
		"most new connections of this credential time out; keep the connection open and repeat the request")
	errCallerClosed = fmt.Errorf("%w: the caller has closed the connection", gateway.ErrNotAccepted)
)

// computeRefusalDelay returns the time after its arrival at which a request with the timeoutHeader text is refused.
func computeRefusalDelay(text string) (delay time.Duration, isValid bool) {
	if strings.TrimLeft(text, "0123456789") != "" { // ParseUint stops at an overflow.
		return 0, false
	}
	milliseconds, _ := strconv.ParseUint(text, 10, 64) // It is the largest value after an overflow.
	timeout := time.Duration(min(milliseconds, uint64(maxCallerTimeout.Milliseconds()))) * time.Millisecond
	return timeout - min(timeout/timeoutMarginDivisor, maxTimeoutMargin), timeout > 0
}

// applyCallerTimeout returns the refusal of a request whose timeout is malformed or nearly over.
func (c *httpConnection) applyCallerTimeout(values []string) error {
	delay, isValid := computeRefusalDelay(values[0])
	if !isValid || len(values) > 1 {
		return httpjson.NewInputError("%s is %.40q, expected one positive integer", timeoutHeader, values)
	}
	if c.exchange.refusalTime = c.arrivalTime + delay; c.exchange.refusalTime <= c.loop.GetTime() {
		return errTimeoutTooShort
	}
	return nil
}

// findRefusalDelay is computeRefusalDelay for a head that is not parsed yet.
func findRefusalDelay(head []byte) (delay time.Duration, exists bool) {
	const prefix = timeoutHeader + ":"
	for line := range bytes.Lines(head) {
		if len(line) > len(prefix) && strings.EqualFold(string(line[:len(prefix)]), prefix) {
			return computeRefusalDelay(string(bytes.TrimSpace(line[len(prefix):])))
		}
	}
	return 0, false
}

// isAbandoned reports whether the caller has gone. Any goroutine may call it.
func (s *loopStream) isAbandoned() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed || !s.hasInputEnded {
		return s.isClosed
	}
	now := eventloop.ReadClock()
	return now-s.inputTime >= s.owner.server.collapse.getHalfClosedWait(now)
}

// applyOverloadRules tells the gateway how long submission may wait. It fails if the caller waits no longer. A read
// that has begun continues after a half-close. r may be nil.
func (r *requestContext) applyOverloadRules(submission *pendingSubmission) error {
	if r == nil || r.requiresCaller {
		return nil
	}
	sender, isQuery, isFirst := &submission.sender, submission.batch.Kind == multibatch.KindQuery, !r.hasReply.Load()
	if isFirst {
		if sender.Priority = wire.PriorityNormal; isQuery && (!r.isWrite || r.isLookup) {
			sender.Priority = wire.PriorityLow
		}
	}
	if !r.isDroppable.Load() {
		return nil
	}
	if stream := &r.connection.stream; r.connection.server.pacer != nil && (isFirst || !isQuery) {
		if sender.IsWithdrawn = stream.isAbandonedFunc; stream.isAbandoned() {
			return errCallerClosed
		}
	}
	if r.refusalTime != 0 {
		// The gateway's refusal proves that the batch is not applied, so it should come first.
		remainingTime := r.refusalTime - eventloop.ReadClock()
		sender.Timeout = remainingTime - min(remainingTime/timeoutMarginDivisor, maxTimeoutMargin)
		if submission.refusalTime = r.refusalTime; remainingTime <= 0 {
			return fmt.Errorf("%w: %w", gateway.ErrNotAccepted, httpjson.ErrCallerTimeout)
		}
	}
	return nil
}

// WaitWithinCallerTimeout leaves the loop and calls wait, whose context also ends shortly before the timeout that the
// caller of the request with ctx has stated. A failure is then httpjson.ErrCallerTimeout. wait must apply nothing.
func WaitWithinCallerTimeout[T any](ctx context.Context, wait func(context.Context) (T, error)) (T, error) {
	LeaveLoop(ctx)
	r := getRequestContext(ctx)
	if r == nil || r.refusalTime == 0 || r.requiresCaller || !r.isDroppable.Load() {
		return wait(ctx)
	}
	ctx, cancel := context.WithTimeout(ctx, r.refusalTime-eventloop.ReadClock())
	defer cancel()
	value, err := wait(ctx)
	if err != nil && eventloop.ReadClock() >= r.refusalTime {
		err = httpjson.ErrCallerTimeout
	}
	return value, err
}

// MarkAsLookup gives the POST request with ctx the priority of a GET request, because it has no write.
func MarkAsLookup(ctx context.Context) {
	if request := getRequestContext(ctx); request != nil {
		request.isLookup = true
	}
}

// EnableDropping implements httpjson.Exchange.
func (r *requestContext) EnableDropping() { r.isDroppable.Store(true) }
