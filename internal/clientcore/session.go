// Package clientcore is the retry logic of one client session, without I/O, clock or goroutine.
//
// A driver (the public client, the load generator or the simulator) passes in received bytes and
// the monotonic time, and calls Tick when GetNextDeadline has passed. Any call can move that
// deadline. The session keeps up to 64 requests in order, resends them under their original
// identity after a refusal, a gap or a reconnection, verifies each reply against its request, and
// allocates nothing per request. With a StandbyDriver it keeps a connection to a second gateway, and
// moves there when that gateway is clearly faster.
package clientcore

import (
	"time"

	"github.com/palomar-seats/packlog/internal/prefetch"
	"github.com/palomar-seats/packlog/internal/wire"
)

// Session is one client session. Create it with Group.NewSession.
type Session struct {
	group  *Group
	driver Driver
	id     uint64
	window window

	// resumeTime is the end of the pause after a refusal or a gap, or 0 if sending is not paused.
	resumeTime time.Duration
	// progressTime is the start of the retry timeout: the last reply, resend or end of idleness.
	progressTime time.Duration
	// retryEnd was the next sequence at the last retry timeout. Only results from it on reset
	// retryCount: otherwise replies that are further apart than RetryTimeout would each cause a copy.
	retryEnd uint64
	// silenceTime is when the last frame arrived or the wait for one began.
	silenceTime time.Duration
	// pongDeadline is 0 unless a ping is unanswered.
	pongDeadline time.Duration
	// stateDeadline ends the reconnection delay, the dial or the handshake.
	stateDeadline time.Duration
	// refreshTime is the last time that the session's idle timeout was restarted.
	refreshTime       time.Duration
	keepAliveInterval time.Duration
	// outageDeadline is when the session leaves a gateway that reports no primary, or 0.
	outageDeadline time.Duration
	// fallbackEndTime is when TransportAuto tries UDP again.
	fallbackEndTime time.Duration
	// standbyDeadline is when the standby connection is opened, checked or given up.
	standbyDeadline time.Duration
	hedging         hedging
	standby         standby

	secret       [16]byte
	gatewayIndex int32
	// connectionNumber changes whenever a connection ends, so that Receive can stop in the middle.
	connectionNumber uint32
	epoch            uint16
	state            State

	// Backoff exponents.
	failureCount, outageCount, retryCount, pauseCount uint8

	// hasEpochDuplicate is set if the frames of this epoch are not in sequence order.
	hasEpochDuplicate bool
	isClosing         bool
	isCloseSent       bool
	usesDatagrams     bool
}

// NewSession returns a session that registers under secret, which must be random and never reused.
// It first tries gatewayIndex (modulo the number of known gateways). Start begins the connection.
func (g *Group) NewSession(driver Driver, secret [16]byte, gatewayIndex int) *Session {
	firstIndex := int32(gatewayIndex % len(g.directory.entries))
	return &Session{
		group: g, driver: driver, secret: secret,
		gatewayIndex:  firstIndex,
		window:        newWindow(),
		stateDeadline: NoDeadline,

		standbyDeadline: NoDeadline,
		standby: standby{
			gatewayIndex: noGateway, preferredIndex: firstIndex,
			knownGatewayCount: max(int32(g.config.GatewayCount), firstIndex+1),
		},
	}
}

// Start makes the first connection attempt. Requests may be submitted before it succeeds.
func (s *Session) Start(now time.Duration) {
	if s.state == StateDisconnected {
		s.connect(now)
	}
}

// PrefetchWindow starts to load the entry of the next request.
func (s *Session) PrefetchWindow() {
	if len(s.window.entries) > 0 {
		prefetch.LoadValue(s.window.getEntry(s.window.next))
	}
}

// GetID returns the session ID, or 0 before the first welcome.
func (s *Session) GetID() uint64 { return s.id }

// GetState returns the connection state.
func (s *Session) GetState() State { return s.state }

// GetGatewayIndex returns the gateway of the current or next connection.
func (s *Session) GetGatewayIndex() int { return int(s.gatewayIndex) }

// GetPendingCount returns the number of submitted requests that have not completed.
func (s *Session) GetPendingCount() int { return int(s.window.pendingCount) }

// GetNextDeadline returns the time of the next Tick, or NoDeadline. It takes constant time.
func (s *Session) GetNextDeadline() time.Duration {
	deadline := s.window.earliestDeadline
	switch s.state {
	case StateFinished:
		return NoDeadline
	case StateReady:
		return min(deadline, s.getLivenessDeadline(), s.getResendDeadline(), s.getProbeDeadline(), s.standbyDeadline)
	case StateHandshaking:
		return min(deadline, s.getLivenessDeadline(), s.stateDeadline)
	default:
		return min(deadline, s.stateDeadline)
	}
}

// Tick runs the timers that are due. An early call has no effect.
func (s *Session) Tick(now time.Duration) {
	if now >= s.window.earliestDeadline {
		s.abandonOverdueRequests(now)
	}
	switch s.state {
	case StateDisconnected:
		if now >= s.stateDeadline {
			s.connect(now)
		}
	case StateConnecting, StateHandshaking:
		if now >= s.stateDeadline {
			s.leaveGateway(now, ErrConnectTimeout)
		}
	case StateReady:
		if now >= s.getResendDeadline() {
			s.resend(now)
		}
		if now >= s.standbyDeadline {
			s.maintainStandby(now)
		}
		if now >= s.getProbeDeadline() {
			s.probeForLateRequest(now)
		}
	case StateFinished:
	}
	if s.isConnected() && now >= s.getLivenessDeadline() {
		s.checkLiveness(now)
	}
}

// Close waits for the pending requests, deletes the session in the cluster and then reports
// StateFinished. It retries without limit: call Abort to give up.
func (s *Session) Close(now time.Duration) {
	if s.isClosing || s.state == StateFinished {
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
	if s.state == StateFinished {
		return
	}
	if s.state != StateDisconnected {
		s.driver.Disconnect()
	}
	s.closeStandby()
	s.connectionNumber++
	s.state = StateFinished
	for s.window.pendingCount > 0 {
		s.failRequest(s.window.lowest, reason)
	}
	s.driver.OnStateChange(StateFinished, reason)
}

func (s *Session) isConnected() bool { return s.state == StateHandshaking || s.state == StateReady }

// IsWaiting reports whether the session expects a frame from its gateway.
func (s *Session) IsWaiting() bool {
	return s.window.pendingCount > 0 || s.isClosing || s.state == StateHandshaking
}

// startWaiting starts the silence and retry timers unless they are running.
func (s *Session) startWaiting(now time.Duration) {
	if !s.IsWaiting() {
		s.silenceTime, s.progressTime = now, now
	}
}

// send passes a frame that was appended to getFrameBuffer to the driver.
func (s *Session) send(frame []byte) {
	s.group.frame = frame
	s.driver.Send(frame)
}

func (s *Session) getFrameBuffer() []byte { return s.group.frame[:0] }

func (s *Session) sendRequest(sequence uint64, events []byte) {
	s.send(wire.AppendClientRequest(s.getFrameBuffer(), wire.ClientRequest{
		Epoch: s.epoch, Sequence: sequence, LowestUnanswered: min(s.window.lowest, sequence), Events: events,
	}))
}
