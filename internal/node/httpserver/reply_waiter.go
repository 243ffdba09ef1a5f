package httpserver

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"github.com/palomar-seats/packlog/internal/gateway"
	"github.com/palomar-seats/packlog/internal/network/eventloop"
	"github.com/palomar-seats/packlog/internal/node/httpjson"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
)

type completion struct {
	reply multibatch.Reply
	err   error
}

// replyWaiter receives the reply of one batch at a time, for a coroutine. It belongs to the loop of that.
type replyWaiter struct {
	completions chan completion
	complete    func(multibatch.Reply, error)
	// connection is nil unless the coroutine waits on the loop.
	connection *httpConnection
	isComplete bool
}

func newReplyWaiter(loop *httpLoop) *replyWaiter {
	waiter := &replyWaiter{completions: make(chan completion, 1)}
	resumeHandler := func() {
		if waiter.isComplete = true; waiter.connection != nil {
			waiter.connection.advance()
		}
	}
	waiter.complete = func(reply multibatch.Reply, err error) {
		waiter.completions <- completion{reply, err}
		loop.Post(resumeHandler)
	}
	return waiter
}

// awaitOnLoop submits a batch, and reports whether its completion has arrived. It gives up at endTime, and when the
// server stops.
func (c *httpConnection) awaitOnLoop(
	submission *pendingSubmission, endTime time.Duration,
) (completions <-chan completion, isComplete bool) {
	running, loop := c.stream.coroutine, c.loop
	waiter := running.waiter
	if waiter == nil {
		waiter = newReplyWaiter(loop)
	}
	running.waiter, waiter.connection, waiter.isComplete, submission.complete = nil, c, false, waiter.complete
	loop.submissions = append(loop.submissions, *submission)
	for !waiter.isComplete && loop.GetTime() < endTime && !loop.isStopping {
		running.awaitEvent(endTime)
	}
	if waiter.connection = nil; waiter.isComplete {
		running.waiter = waiter
	}
	return waiter.completions, waiter.isComplete
}

func awaitReply(ctx context.Context, request *requestContext, submission *pendingSubmission) (multibatch.Reply, error) {
	refusalTime := cmp.Or(submission.refusalTime, eventloop.NoDeadline)
	var completions <-chan completion
	if request != nil && request.isOnLoop.Load() {
		deadline, _ := ctx.Deadline()
		var isComplete bool
		endTime := min(refusalTime, convertDeadline(deadline))
		completions, isComplete = request.connection.awaitOnLoop(submission, endTime)
		if isComplete {
			result := <-completions
			return result.reply, result.err
		}
		if request.connection.loop.GetTime() >= refusalTime && len(completions) == 0 {
			return multibatch.Reply{}, httpjson.ErrCallerTimeout
		}
		request.LeaveLoop()
	} else {
		channel := make(chan completion, 1)
		completions = channel
		var hasReturned atomic.Bool // The caller then treats the outcome as unknown.
		defer hasReturned.Store(true)
		isAbandoned := submission.sender.IsWithdrawn
		submission.sender.IsWithdrawn = func() bool { return hasReturned.Load() || isAbandoned != nil && isAbandoned() }
		submission.backend.Submit(submission.sender, submission.batch,
			func(reply multibatch.Reply, err error) { channel <- completion{reply, err} })
	}
	result := blockUntilCompletion(ctx, completions, refusalTime)
	return result.reply, result.err
}

func blockUntilCompletion(ctx context.Context, completions <-chan completion, refusalTime time.Duration) completion {
	if len(completions) > 0 {
		return <-completions
	}
	var stopping, aborted <-chan struct{}
	var timedOut, refused <-chan time.Time
	if connection := getConnection(ctx); connection != nil {
		stopping, aborted = connection.listenerCtx.Done(), connection.aborted
	}
	if refusalTime != eventloop.NoDeadline {
		refused = time.After(refusalTime - eventloop.ReadClock())
	}
	for {
		select {
		case result := <-completions:
			return result
		case <-ctx.Done():
			return completion{err: ctx.Err()}
		case <-refused:
			return completion{err: httpjson.ErrCallerTimeout}
		case <-stopping:
			stopping, timedOut = nil, time.After(drainCommitTimeout)
		case <-timedOut:
			return completion{err: errStopping}
		case <-aborted:
			return completion{err: errStopping}
		}
	}
}

// pendingSubmission has the arguments of Backend.Submit.
type pendingSubmission struct {
	backend  Backend
	sender   gateway.Sender
	batch    multibatch.Batch
	complete func(multibatch.Reply, error)
	// refusalTime is that of the exchange, or 0 to wait regardless of the caller's timeout.
	refusalTime time.Duration
}
