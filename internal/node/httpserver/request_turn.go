package httpserver

import (
	"bytes"
	"cmp"
	"time"

	"github.com/palomar-seats/packlog/internal/network/eventloop"
	"github.com/palomar-seats/packlog/internal/node/credentials"
)

var anonymousPrincipal credentials.Principal

// requestTurn starts the request at the start of input, or queues it in the pacer. It is charged to the credential of
// the previous request. All connections without a valid previous token have one share.
func (c *httpConnection) requestTurn(input []byte) {
	pacer := c.server.pacer
	if pacer == nil {
		c.startRequest(nil)
		return
	}
	if c.conn.HasPeerClosed() {
		c.markAbandoned()
	}
	if c.isWaitingInVain() {
		c.startRequest(errAbandoned)
		return
	}
	start := input[:min(len(input), readBufferSize)]
	if c.loop.GetTime() < c.staleEndTime { // The handshakes have paced these requests.
		c.exchange.mayBeStale = !pacer.isUrgentRequest(start)
		c.startRequest(nil)
		return
	}
	principal := &anonymousPrincipal
	if previous := c.socket.bearer.Load(); previous != nil {
		principal = &previous.principal
	}
	if c.pacing == nil {
		c.pacing = c.newPacedConnection()
	}
	if !pacer.enqueueRequest(c.pacing, principal, start) {
		c.startRequest(nil)
		return
	}
	c.state = stateAwaitingTurn
	if delay, exists := findRefusalDelay(input[:c.exchange.headSize]); exists {
		c.exchange.refusalTime = c.arrivalTime + delay
	}
}

func (c *httpConnection) newPacedConnection() *pacedConnection {
	pacing, loop := &pacedConnection{}, c.loop
	takeTurn := func() {
		if !pacing.isWithdrawn.Load() && c.conn.IsOpen() {
			c.startRequest(nil)
			c.advance()
		}
	}
	pacing.grantTurn = func() { loop.Post(takeTurn) }
	return pacing
}

func (c *httpConnection) isWaitingInVain() bool {
	return c.conn.HasPeerClosed() && c.loop.GetTime() >= c.getDropTime()
}

func (c *httpConnection) getDropTime() time.Duration {
	return c.arrivalTime + c.server.collapse.getHalfClosedWait(c.loop.GetTime())
}

// checkWaitingRequest refuses the request if its caller waits no longer, and reports whether it did.
func (c *httpConnection) checkWaitingRequest() (isRefused bool) {
	dueTime, refusal := cmp.Or(c.exchange.refusalTime, eventloop.NoDeadline), errTimeoutTooShort
	if dropTime := c.getDropTime(); c.conn.HasPeerClosed() && dropTime < dueTime {
		dueTime, refusal = dropTime, errAbandoned
	}
	if c.loop.GetTime() < dueTime {
		c.setDueTime(dueTime)
		return false
	}
	c.withdrawRequest()
	c.startRequest(refusal)
	return true
}

// withdrawRequest makes the pacer skip the request, if one is waiting.
func (c *httpConnection) withdrawRequest() {
	if c.state == stateAwaitingTurn {
		c.pacing.isWithdrawn.Store(true)
		c.pacing = nil
	}
}

// isRead reports whether the request that begins with start changes nothing.
func isRead(start []byte) bool { return bytes.HasPrefix(start, []byte("GET ")) }
