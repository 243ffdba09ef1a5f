package httpserver

import (
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
)

// usualReplyTimeout covers nearly all commits. Until then a request waits for nothing else, because that takes a timer
// for its context and the locks of channels that all connections share.
const usualReplyTimeout = 50 * time.Millisecond

type completion struct {
	reply multibatch.Reply
	err   error
}

// replyWaiter receives the reply of one batch at a time.
type replyWaiter struct {
	completions chan completion
	complete    func(multibatch.Reply, error)
	timer       *time.Timer
}

// takeReplyWaiter accepts a nil connection.
func takeReplyWaiter(connection *budgetConnection) *replyWaiter {
	if connection != nil {
		if waiter := connection.unusedWaiter.Swap(nil); waiter != nil {
			return waiter
		}
	}
	waiter := &replyWaiter{completions: make(chan completion, 1), timer: time.NewTimer(usualReplyTimeout)}
	waiter.complete = func(reply multibatch.Reply, err error) { waiter.completions <- completion{reply, err} }
	return waiter
}

// awaitUsualReply returns w to connection if the reply arrives within usualReplyTimeout.
func (w *replyWaiter) awaitUsualReply(connection *budgetConnection) (result completion, hasArrived bool) {
	w.timer.Reset(usualReplyTimeout)
	select {
	case result = <-w.completions:
		connection.unusedWaiter.Store(w)
		return result, true
	case <-w.timer.C:
		return result, false
	}
}
