package httpserver

import (
	"context"
	"iter"
	"time"
)

// maxIdleCoroutineCount bounds the stacks that a loop keeps for later requests.
const maxIdleCoroutineCount = 512

// suspension is the reason for which a coroutine has returned control.
type suspension int

const (
	suspensionFinished suspension = iota
	suspensionWaiting
	suspensionLeaving
)

// coroutine runs one handler at a time on the thread of a loop. A switch takes no scheduler and no wake-up.
type coroutine struct {
	connection *httpConnection
	request    *requestContext
	// wakeTime is the eventloop.ReadClock time at which a waiting coroutine continues at the latest.
	wakeTime time.Duration
	// waiter is nil, or has no outstanding submission.
	waiter *replyWaiter

	resume func() (suspension, bool)
	yield  func(suspension) bool
	stop   func()
}

func (l *httpLoop) takeCoroutine() *coroutine {
	if count := len(l.idleCoroutines); count > 0 {
		taken := l.idleCoroutines[count-1]
		l.idleCoroutines[count-1], l.idleCoroutines = nil, l.idleCoroutines[:count-1]
		return taken
	}
	created := &coroutine{}
	created.resume, created.stop = iter.Pull(func(yield func(suspension) bool) {
		created.yield = yield
		callWithStackPadding(func() {
			for isResumed := true; isResumed; isResumed = yield(suspensionFinished) {
				created.connection.serveRequest()
			}
		})
	})
	return created
}

func (l *httpLoop) releaseCoroutine(finished *coroutine) {
	finished.connection, finished.request = nil, nil
	if len(l.idleCoroutines) < maxIdleCoroutineCount && !l.isStopping {
		l.idleCoroutines = append(l.idleCoroutines, finished)
	} else {
		finished.stop()
	}
}

// resumeCoroutine runs the handler until it waits, leaves the loop or returns.
func (c *httpConnection) resumeCoroutine(running *coroutine) {
	c.waitingCoroutine = nil
	switch reason, _ := running.resume(); reason {
	case suspensionWaiting:
		c.waitingCoroutine = running
		c.setDueTime(running.wakeTime)
	case suspensionLeaving:
		go func() {
			running.resume()
			if !c.loop.Post(func() { c.loop.releaseCoroutine(running) }) {
				running.stop()
			}
			c.postFinish()
		}()
	case suspensionFinished:
		c.loop.releaseCoroutine(running)
		c.finishRequest()
	}
}

// awaitEvent returns after the next event of the connection, or at wakeTime. The caller checks its condition again.
func (r *coroutine) awaitEvent(wakeTime time.Duration) {
	r.wakeTime = wakeTime
	r.yield(suspensionWaiting)
}

// LeaveLoop continues the handler of the request with ctx on a goroutine of its own, where it may block. A handler for
// which Options.IsNonBlocking is true calls it before it waits, computes for long or shares ctx with a goroutine. The
// functions of this package, the body, the response writer and the first observation of ctx do so themselves.
func LeaveLoop(ctx context.Context) {
	if request := getRequestContext(ctx); request != nil {
		request.LeaveLoop()
	}
}

// LeaveLoop implements httpjson.Exchange.
func (r *requestContext) LeaveLoop() {
	if r.isOnLoop.Load() {
		r.connection.stream.leaveLoop()
	}
}

func (s *loopStream) leaveLoop() {
	if running := s.coroutine; running != nil {
		s.coroutine = nil
		running.request.isOnLoop.Store(false)
		running.yield(suspensionLeaving)
	}
}
