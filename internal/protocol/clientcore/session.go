// Package clientcore is the retry and connection policy of one client session, without I/O, clock or goroutine.
// docs/internals/client-policy.md explains it.
//
// A driver (the public client, the load generator or the simulator) passes in received bytes and
// the monotonic time, and calls Tick when GetNextDeadline has passed. Any call can move that
// deadline. The session keeps up to 64 requests in order, resends them under their original
// identity after a gap or a change of connection, verifies each reply against its request, and
// allocates nothing per request.
package clientcore

import (
	"time"

	"github.com/palomar-seats/packlog/internal/platform/prefetch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// Session is one client session. Create it with Group.NewSession.
type Session struct {
	group      *Group
	driver     Driver
	id         uint64
	window     window
	congestion congestion

	// active carries the requests, and standby only pings. candidate has no welcome yet. Each may be nil.
	active, standby, candidate *Connection

	// resumeTime is the end of the pause after a gap, or 0 if sending is not paused.
	resumeTime time.Duration
	// progressTime is the start of the retry timeout: the last reply, resend or end of idleness.
	progressTime time.Duration
	// retryEnd was the next sequence at the last retry timeout. Only results from it on reset
	// retryCount: otherwise replies that are further apart than RetryTimeout would each cause a copy.
	retryEnd uint64
	// refreshTime is the last time that the session's idle timeout was restarted.
	refreshTime       time.Duration
	keepAliveInterval time.Duration
	hedging           hedging
	dialer            dialer
	// fallbackEndTime is when TransportAuto tries UDP again.
	fallbackEndTime time.Duration
	// refusal is the last permanent error that a gateway has sent.
	refusal error
	// limitRefusal is the result of GetLimitRefusal.
	limitRefusal *wire.Refusal
	// tickets are those of the last closed connections, newest first.
	tickets []gatewayTicket

	secret [16]byte
	// gatewayIndex is the gateway of the active connection, or else of the last attempt.
	gatewayIndex int32
	// historyChangeCount is the Statistics.HistoryChangeCount at the registration.
	historyChangeCount uint16
	// Backoff exponents.
	retryCount, pauseCount, refusalCount uint8
	// hasSilentShortFlow says that a datagram connection has fallen silent early, and none has lasted since.
	hasSilentShortFlow bool

	isStandbyEnabled bool
	isClosing        bool
	isCloseSent      bool
	isFinished       bool
}

// NewSession returns a session that registers under secret, which must be random and never reused.
// It first tries gatewayIndex (modulo the number of known gateways). Start begins the connection.
func (g *Group) NewSession(driver Driver, secret [16]byte, gatewayIndex int) *Session {
	firstIndex := int32(gatewayIndex % len(g.directory.entries))
	return &Session{
		group: g, driver: driver, secret: secret, gatewayIndex: firstIndex, window: newWindow(),
		congestion: congestion{windowSize: wire.ClientMaxInFlight},
		hedging:    hedging{probeMargin: minProbeMargin + g.drawDelay(minProbeMargin), recheckTime: NoDeadline},
		dialer: dialer{
			checkTime: NoDeadline, preferredIndex: firstIndex,
			knownGatewayCount: max(int32(g.config.GatewayCount), g.directory.entries[firstIndex].additionNumber+1),
		},
	}
}

// EnableStandby makes the session keep a standby connection. It must precede Start.
func (s *Session) EnableStandby() { s.isStandbyEnabled = true }

// Start makes the first connection attempt. Requests may be submitted before it succeeds.
func (s *Session) Start(now time.Duration) {
	if s.GetState() == StateDisconnected {
		s.dialGateway(now, s.gatewayIndex)
	}
}

// PrefetchWindow starts to load the entry and the connections of the next request.
func (s *Session) PrefetchWindow() {
	prefetch.LoadValue(s.active)
	prefetch.LoadValue(s.standby)
	if len(s.window.entries) > 0 {
		prefetch.LoadValue(s.window.getEntry(s.window.next))
	}
}

// PrefetchReplyState starts to load the entry of the next reply, and the standby that its latency is compared with.
func (s *Session) PrefetchReplyState() {
	prefetch.LoadValue(s.standby)
	if s.window.pendingCount > 0 {
		prefetch.LoadValue(s.window.getEntry(s.window.lowest))
	}
}

// GetID returns the session ID, or 0 before the first welcome.
func (s *Session) GetID() uint64 { return s.id }

// GetState returns the state of the connection that carries the requests, or will.
func (s *Session) GetState() State {
	switch {
	case s.active != nil:
		return StateReady
	case s.candidate != nil:
		return s.candidate.state
	case s.isFinished:
		return StateFinished
	default:
		return StateDisconnected
	}
}

// HasStandby reports whether the session has a standby connection.
func (s *Session) HasStandby() bool { return s.standby != nil }

// IsDialing reports whether a connection waits for its welcome.
func (s *Session) IsDialing() bool { return s.candidate != nil }

// GetActiveFailure returns ErrGatewaySilent or ErrNoPrimary while the session tries to replace its active
// connection, and otherwise nil.
func (s *Session) GetActiveFailure() error {
	if s.active == nil {
		return nil
	}
	return healthErrors[s.active.health]
}

// GetGatewayIndex returns the gateway of the active connection, or else of the last attempt.
func (s *Session) GetGatewayIndex() int { return int(s.gatewayIndex) }

// GetPendingCount returns the number of submitted requests that have not completed.
func (s *Session) GetPendingCount() int { return int(s.window.pendingCount) }

// GetNextDeadline returns the time of the next Tick, or NoDeadline. It takes constant time.
func (s *Session) GetNextDeadline() time.Duration {
	deadline := min(s.window.earliestDeadline, s.getDialDeadline())
	if s.active == nil {
		return deadline
	}
	deadline = min(deadline, s.getProbeDeadline(), s.hedging.recheckTime)
	return min(deadline, s.getPongDeadline(), s.getResendDeadline(), s.getRefreshDeadline())
}

// Tick runs the timers that are due. An early call has no effect.
func (s *Session) Tick(now time.Duration) {
	s.group.now = now
	if now >= s.window.earliestDeadline {
		s.abandonOverdueRequests(now)
	}
	if s.active != nil && now >= s.getPongDeadline() {
		s.active.observeSilence(now)
		s.handleUnhealthyActive(now, healthSilent)
	}
	if s.active != nil {
		s.runActiveTimers(now)
	}
	switch {
	case now < s.getDialDeadline():
	case s.candidate == nil:
		s.checkConnections(now)
	case now >= s.candidate.deadline:
		s.candidate.closeWithError(now, s.candidate.getTimeoutError())
	default:
		s.candidate.sendPing(now, wire.ClientPing{})
	}
}

func (s *Session) runActiveTimers(now time.Duration) {
	if now >= s.getResendDeadline() {
		s.resend(now)
	}
	if now >= s.getProbeDeadline() {
		s.sendProbe(now, probeCause{})
	}
	if now >= s.hedging.recheckTime {
		s.recheckStandby(now)
	}
	if now >= s.getRefreshDeadline() {
		s.refreshTime = now
		s.active.sendPing(now, wire.ClientPing{RefreshSession: true})
	}
}

// getDialDeadline returns the time of the next check or, during a dial, of its ping or timeout. The ping, which
// only a session without service sends, tells a gateway that holds the hello from a dead one.
func (s *Session) getDialDeadline() time.Duration {
	switch c := s.candidate; {
	case c == nil:
		return s.dialer.checkTime
	case c.state == StateHandshaking && !s.hasService():
		exponent := min(s.dialer.failureCount, maxConnectTimeoutExponent)
		return min(c.deadline, c.getPingDeadline(s.group.config.PingDelay<<exponent))
	default:
		return c.deadline
	}
}

func (s *Session) getPongDeadline() time.Duration {
	if s.active.health == healthSilent {
		return NoDeadline
	}
	return s.active.deadline
}

// getRefreshDeadline is NoDeadline while a request is pending: that request refreshes the session
// before a ping that follows it on the connection could.
func (s *Session) getRefreshDeadline() time.Duration {
	if s.keepAliveInterval == 0 || s.window.pendingCount > 0 || s.active.pingTime != 0 {
		return NoDeadline
	}
	return s.refreshTime + s.keepAliveInterval
}

// Close waits for the pending requests, deletes the session in the cluster and then reports
// StateFinished. It retries without limit: call Abort to give up.
func (s *Session) Close(now time.Duration) {
	if s.isClosing || s.isFinished {
		return
	}
	s.startWaiting(now)
	s.isClosing = true
	s.transmit()
}

// Abort disconnects at once and completes the pending requests with ErrClosed.
// The session stays in the cluster's table until it expires.
func (s *Session) Abort() { s.finish(ErrClosed) }

// finish ends the session and completes every pending request with reason.
func (s *Session) finish(reason error) {
	if s.isFinished {
		return
	}
	for _, c := range [...]*Connection{s.active, s.standby, s.candidate} {
		c.closeLink()
	}
	s.active, s.standby, s.candidate = nil, nil, nil
	s.isFinished, s.dialer.checkTime = true, NoDeadline
	for s.window.pendingCount > 0 {
		s.failRequest(s.window.lowest, reason)
	}
	s.driver.OnStateChange(StateFinished, reason)
}

// isWaiting reports whether the session expects a reply or a close frame.
func (s *Session) isWaiting() bool { return s.getLoad() > 0 || s.isClosing }

// startWaiting starts the silence and retry timers unless they are running.
func (s *Session) startWaiting(now time.Duration) {
	if s.isWaiting() {
		return
	}
	s.progressTime = now
	if s.active != nil {
		s.active.silenceTime = now
	}
}

func (s *Session) getFrameBuffer() []byte { return s.group.frame[:0] }
