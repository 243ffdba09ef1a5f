package httpserver

import (
	"sync"
	"sync/atomic"
	"time"
)

// A caller can cancel a request only by closing its connection, and its pool gives the next connection to the call that
// has waited longest. That call times out too, so all CPU time goes to handshakes. During such a collapse the server
// completes handshakes in groups, which reach beyond the oldest calls, and refuses their first requests at once, which
// empties the caller's queue (journal/10061-http-collapse.md).
const (
	// A collapse begins once minAbandonedCount new connections, and half of all, are abandoned within collapseWindow.
	// It ends collapseWindow after that has last been true.
	minAbandonedCount = 32
	collapseWindow    = 500 * time.Millisecond
	// handshakeGroupInterval is below the shortest usual timeout of a caller.
	handshakeGroupInterval = 200 * time.Millisecond
	// staleRequestDuration is the time after its handshake in which a connection gets refusals.
	staleRequestDuration = 100 * time.Millisecond
)

// collapseDetector is safe for concurrent use. Its times are those of eventloop.ReadClock.
type collapseDetector struct {
	endTime atomic.Int64

	mutex                       sync.Mutex
	windowStartTime             time.Duration
	openedCount, abandonedCount int
	// abandonTimes has the time of the last abandoned connection, by credentials.Principal.ID.
	abandonTimes map[uint32]time.Duration
}

// advanceWindow needs mutex.
func (d *collapseDetector) advanceWindow(now time.Duration) {
	if now-d.windowStartTime > collapseWindow {
		d.windowStartTime, d.openedCount, d.abandonedCount = now, 0, 0
	}
}

func (d *collapseDetector) countOpenedConnection(now time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.advanceWindow(now)
	d.openedCount++
}

// countAbandonedConnection follows the close of a connection before its first response from a handler.
func (d *collapseDetector) countAbandonedConnection(now time.Duration, credentialID uint32) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.advanceWindow(now); d.abandonTimes == nil {
		d.abandonTimes = map[uint32]time.Duration{}
	}
	d.abandonTimes[credentialID] = now
	if d.abandonedCount++; d.abandonedCount >= max(minAbandonedCount, d.openedCount/2) {
		d.endTime.Store(int64(now + collapseWindow))
	}
}

func (d *collapseDetector) getEndTime() time.Duration { return time.Duration(d.endTime.Load()) }

// involvesCredential reports whether a caller with credentialID has recently abandoned a connection.
func (d *collapseDetector) involvesCredential(now time.Duration, credentialID uint32) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	abandonTime, exists := d.abandonTimes[credentialID]
	return exists && now-abandonTime <= collapseWindow
}

// getHalfClosedWait returns the wait after which a request is dropped if its caller has ended its output.
func (d *collapseDetector) getHalfClosedWait(now time.Duration) time.Duration {
	if now < d.getEndTime() {
		return 0
	}
	return maxHalfClosedWait
}

func (c *httpConnection) hasUnansweredRequest() bool {
	return c.state == stateAwaitingTurn || c.state == stateServing && c.socket.phase.Load() != phaseAnswered
}

func (c *httpConnection) markAbandoned() {
	if !c.isAbandoned {
		c.isAbandoned = true
		c.server.counters.abandonedCount.Add(1)
	}
}

// countAbandonment counts only authenticated callers, so that no other can cause refusals.
func (c *httpConnection) countAbandonment() {
	if current := c.socket.bearer.Load(); current != nil && c.isNew && c.isAbandoned {
		c.isNew = false
		c.server.collapse.countAbandonedConnection(c.loop.GetTime(), current.principal.ID)
	}
}

// isStale reports whether the parsed request probably has too little time left. It needs exchange.mayBeStale.
func (c *httpConnection) isStale() bool {
	return c.exchange.refusalTime == 0 && c.socket.hasValidBearer(c.server.credentials, &c.exchange.parsed.request) &&
		c.server.collapse.involvesCredential(c.loop.GetTime(), c.socket.bearer.Load().principal.ID)
}
