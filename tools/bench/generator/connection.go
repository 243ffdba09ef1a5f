package generator

import (
	"errors"
	"fmt"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/clientcore"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/tools/checker/history"
)

// reconnectDelay precedes the reconnection of a client that is not normal, and the replacement of
// a session that the cluster has ended.
const reconnectDelay = time.Second

// maxStandbyAttemptCount bounds the dials for a client's standby connection during setup.
const maxStandbyAttemptCount = 3

// openSession starts a new session. The previous one, if any, has finished.
func (c *client) openSession() {
	if c.stream.packer != nil {
		c.openPackChannel()
		return
	}
	if c.group.usesHTTP {
		c.openHTTPChannel()
		return
	}
	// Consecutive clients of a stream use consecutive gateways, so every stream uses all of them.
	gatewayIndex := (int(c.localIndex) + c.stream.index) % len(c.stream.assignment.Addresses)
	if c.session != nil {
		gatewayIndex = c.session.GetGatewayIndex()
	}
	c.session = c.group.sessions.NewSession(c, reservation.NewID(), gatewayIndex)
	if c.misbehavior == nil && c.localIndex < c.stream.maxStandbyCount {
		c.session.EnableStandby()
	}
	clear(c.recentReplies)
	c.highestSentSequence = 0
	if c.misbehavior != nil {
		c.misbehavior.lastSequence = 0
	}
	c.session.Start(c.stream.now)
	c.armTimer()
}

func (c *client) getSessionDeadline() time.Duration {
	if c.channel != nil {
		return c.channel.getCallDeadline()
	}
	deadline := min(c.session.GetNextDeadline(), c.getQueueDeadline())
	if c.misbehavior != nil {
		deadline = max(deadline, c.misbehavior.reconnectTime)
	}
	return deadline
}

// armTimer makes sure that the session gets a Tick by its deadline. A timer that has become too
// early is left in place, so a busy client touches the heap once per timeout, not once per request.
func (c *client) armTimer() {
	deadline := c.getSessionDeadline()
	switch {
	case deadline >= c.timerDeadline-timerResolution:
	case c.spareDeadline-timerResolution <= deadline:
		c.timerDeadline, c.spareDeadline = c.spareDeadline, c.timerDeadline
	default:
		if c.timerDeadline != never {
			c.spareDeadline = c.timerDeadline
		}
		c.timerDeadline = deadline.Truncate(timerResolution) + timerResolution
		c.stream.timers.push(sessionTimer{c.timerDeadline, c.localIndex})
	}
}

// disarmTimer follows the removal of a timer from the heap, and reports whether it was the valid one.
func (c *client) disarmTimer(timer sessionTimer) (wasValid bool) {
	wasValid = c.timerDeadline == timer.deadline
	if wasValid {
		c.timerDeadline = never
	} else if c.spareDeadline == timer.deadline {
		c.spareDeadline = never
	}
	return wasValid
}

func (c *client) tickSession(dueTime time.Duration) {
	switch {
	case c.getSessionDeadline() > dueTime:
	case c.channel != nil:
		c.channel.handleCallTimeout()
	default:
		c.session.Tick(c.stream.now)
	}
	c.continueSending()
}

func (c *client) resetConnection() {
	if c.channel != nil {
		c.channel.resetConnection()
	} else if c.session != nil {
		c.session.ResetConnection(c.stream.now)
		c.armTimer()
	}
}

// countCopy records an incident if frame is a request that the session has transmitted before.
func (c *client) countCopy(frame wire.ClientFrame) {
	if frame.GetType() != wire.ClientFrameRequest {
		return
	}
	request, _ := wire.ParseClientRequest(frame) // The session has just encoded it.
	if request.Sequence <= c.highestSentSequence {
		c.stream.recordIncident(c, history.IncidentExtraCopy, c.stream.now)
	}
	c.highestSentSequence = max(c.highestSentSequence, request.Sequence)
}

// OnStateChange implements clientcore.Driver.
func (c *client) OnStateChange(state clientcore.State, reason error) {
	s := c.stream
	if s.isFinished || errors.Is(reason, clientcore.ErrClosed) {
		return
	}
	if _, isErrorFrame := errors.AsType[wire.ClientError](reason); isErrorFrame {
		s.recordIncident(c, history.IncidentForcedDisconnect, s.now)
	}
	switch state {
	case clientcore.StateReady:
		c.handleReady()
	case clientcore.StateFinished:
		c.handleSessionEnd(reason)
	default:
		s.setup.lastError = reason
		if c.misbehavior != nil && c.hasBeenReady {
			c.misbehavior.reconnectTime = s.now + reconnectDelay
		}
	}
}

func (c *client) handleReady() {
	if c.misbehavior != nil {
		c.startMisbehaving()
	}
	if !c.hasBeenReady {
		c.hasBeenReady = true
		c.continueSetup()
	}
}

func (c *client) handleSessionEnd(reason error) {
	s := c.stream
	if !c.hasBeenReady {
		s.fail(fmt.Errorf("client %d was refused: %w", c.index, reason))
		return
	}
	if c.group.isNormal {
		s.recordIncident(c, history.IncidentSessionLost, s.now)
	}
	s.scheduleAfter(reconnectDelay, func() {
		if !s.isFinished {
			c.openSession()
		}
	})
}

// continueSetup counts the client as ready once it has a standby connection or cannot get one, so
// that the load starts with clients that have been running for a while.
func (c *client) continueSetup() {
	if c.isSetUp || !c.hasBeenReady {
		return
	}
	if !c.session.IsDialing() && c.standbyAttemptCount < maxStandbyAttemptCount {
		c.standbyAttemptCount++
		c.session.OpenStandby(c.stream.now)
	}
	if c.session.IsDialing() {
		return
	}
	if c.group.isNormal && !c.session.HasStandby() {
		c.stream.setup.missingStandbyCount++
	}
	c.finishSetup()
}

func (c *client) finishSetup() {
	if !c.isSetUp {
		c.isSetUp = true
		c.stream.setup.readyCount++
		c.stream.continueConnecting()
	}
}
