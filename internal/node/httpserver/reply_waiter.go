package httpserver

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
)

// usualReplyTimeout covers nearly all commits. For that time, and at most twice as long, a request waits for nothing
// else, because that takes a timer for its context and the locks of channels that all connections share.
const usualReplyTimeout = 50 * time.Millisecond

type completion struct {
	reply multibatch.Reply
	err   error
	// isOverdue marks a notice of replyWatchdog, which is no completion.
	isOverdue bool
}

// replyWaiter receives the reply of one batch at a time.
type replyWaiter struct {
	completions chan completion
	complete    func(multibatch.Reply, error)
	// waitNumber increases at the end of each usual wait, by its reply or by replyWatchdog.
	waitNumber atomic.Uint64
}

var replyWaiters = sync.Pool{New: func() any { return newReplyWaiter() }}

func newReplyWaiter() *replyWaiter {
	waiter := &replyWaiter{completions: make(chan completion, 2)}
	waiter.complete = func(reply multibatch.Reply, err error) {
		waiter.completions <- completion{reply: reply, err: err}
	}
	return waiter
}

// acquireReplyWaiter uses replyWaiters only for a request with a connection, since no other returns its waiter. A
// channel from outside a synctest bubble would stop that bubble's clock.
func acquireReplyWaiter(connection *budgetConnection) *replyWaiter {
	if connection == nil {
		return newReplyWaiter()
	}
	return replyWaiters.Get().(*replyWaiter)
}

// awaitUsualReply returns w to replyWaiters, unless watchdog sends a notice. The reply then follows a returned notice.
func (w *replyWaiter) awaitUsualReply(watchdog *replyWatchdog) completion {
	wait := usualWait{w, w.waitNumber.Load()}
	watchdog.addWait(wait)
	result := <-w.completions
	if wait.tryEnd() {
		replyWaiters.Put(w)
	}
	return result
}

type usualWait struct {
	waiter *replyWaiter
	number uint64
}

func (w usualWait) tryEnd() bool { return w.waiter.waitNumber.CompareAndSwap(w.number, w.number+1) }

// replyWatchdog ends the usual waits of all requests with one timer.
type replyWatchdog struct {
	mutex sync.Mutex
	// recent began after the last call of endOverdueWaits, and earlier before it. A timer runs unless both are empty.
	recent, earlier []usualWait
}

func (d *replyWatchdog) addWait(wait usualWait) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(d.recent)+len(d.earlier) == 0 {
		time.AfterFunc(usualReplyTimeout, d.endOverdueWaits)
	}
	d.recent = append(d.recent, wait)
}

func (d *replyWatchdog) endOverdueWaits() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, wait := range d.earlier {
		if wait.tryEnd() {
			wait.waiter.completions <- completion{isOverdue: true}
		}
	}
	clear(d.earlier)
	if d.recent, d.earlier = d.earlier[:0], d.recent; len(d.earlier) > 0 {
		time.AfterFunc(usualReplyTimeout, d.endOverdueWaits)
	}
}
