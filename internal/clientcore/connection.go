package clientcore

import (
	"fmt"
	"time"

	"github.com/palomar-seats/packlog/internal/wire"
)

const (
	maxFailureExponent        = 10
	maxConnectTimeoutExponent = 2
	maxOutageExponent         = 3
)

// OnConnected reports that the attempt that Driver.Connect started has succeeded.
func (s *Session) OnConnected(now time.Duration) {
	if s.state != StateConnecting {
		return
	}
	s.state = StateHandshaking
	s.silenceTime, s.stateDeadline = now, now+s.getConnectTimeout()
	s.send(wire.AppendClientHello(s.getFrameBuffer(), s.buildHello(false)))
}

func (s *Session) buildHello(isStandby bool) wire.ClientHello {
	config := &s.group.config
	hello := wire.ClientHello{
		ClusterID: config.ClusterID, Session: s.id, Secret: s.secret, Token: config.Token,
		AcceptsGateways: s.standby.driver != nil, IsStandby: isStandby,
	}
	if isStandby || s.group.isLearned(s.gatewayIndex) {
		hello.ClusterID = s.group.directory.clusterID
	}
	return hello
}

// OnDisconnected reports that the connection or the attempt has failed and is closed.
// The session continues on its standby connection, or tries another gateway after a random delay.
func (s *Session) OnDisconnected(now time.Duration, reason error) {
	if s.state == StateDisconnected || s.state == StateFinished {
		return
	}
	s.forgetConnection()
	if s.IsFallback(reason) {
		s.fallbackEndTime = now + FallbackDuration
		s.connect(now)
		return
	}
	if s.replaceLostConnection(now) {
		return
	}
	config := &s.group.config
	s.gatewayIndex = s.selectNextGateway()
	// Trying each gateway once costs no backoff.
	exponent := max(0, int(s.failureCount)+1-min(config.GatewayCount, maxFailureExponent/2))
	s.stateDeadline = now + s.group.drawDelay(min(config.ReconnectDelay<<exponent, config.MaxReconnectDelay))
	incrementUpTo(&s.failureCount, maxFailureExponent)
	s.driver.OnStateChange(StateDisconnected, reason)
}

// selectNextGateway spreads the clients of a failed gateway over all others. Later attempts visit each in turn.
func (s *Session) selectNextGateway() int32 {
	if s.failureCount == 0 {
		gatewayIndex := s.group.drawGateway(func(index int32, entry gatewayEntry) bool {
			return index != s.gatewayIndex && entry.isReachable
		})
		if gatewayIndex != noGateway {
			return gatewayIndex
		}
	}
	return s.group.directory.getNextGateway(s.gatewayIndex)
}

// ResetConnection drops the connection, even with requests in flight, and at once resumes the
// session on a new connection to the same gateway. It has no effect without a connection.
func (s *Session) ResetConnection(now time.Duration) {
	if !s.isConnected() {
		return
	}
	s.driver.Disconnect()
	s.forgetConnection()
	s.connect(now)
}

// Receive processes the whole frames at the start of data and returns their size in bytes.
// The driver passes the remainder again when more has arrived. If the connection ends during the
// call, the result is len(data).
func (s *Session) Receive(now time.Duration, data []byte) int {
	consumed := 0
	for connectionNumber := s.connectionNumber; s.isConnected() && s.connectionNumber == connectionNumber; {
		frame, err := wire.SplitClientFrame(data[consumed:])
		if err == nil {
			if frame == nil {
				return consumed
			}
			consumed += len(frame)
			s.silenceTime, s.pongDeadline = now, 0
			err = s.handleFrame(now, frame)
		}
		if err != nil {
			s.leaveGateway(now, err)
		}
	}
	return len(data)
}

// handleFrame returns an error if the session must leave the gateway.
func (s *Session) handleFrame(now time.Duration, frame wire.ClientFrame) error {
	isReady := s.state == StateReady
	switch frameType := frame.GetType(); {
	case frameType == wire.ClientFrameReply && isReady:
		reply, err := wire.ParseClientReply(frame)
		if err == nil {
			s.handleReply(now, reply)
		}
		return err
	case frameType == wire.ClientFrameRefusal && isReady:
		refusal, err := wire.ParseClientRefusal(frame)
		if err == nil {
			s.handleRefusal(now, refusal)
		}
		return err
	case frameType == wire.ClientFrameWelcome:
		return s.handleWelcome(now, frame)
	case frameType == wire.ClientFramePong:
		return s.handlePong(now, frame)
	case frameType == wire.ClientFrameGateways:
		return s.handleGateways(frame)
	case frameType == wire.ClientFrameError:
		return s.handleError(frame)
	case frameType == wire.ClientFrameClose && s.isClosing && s.window.pendingCount == 0:
		s.finish(nil)
		return nil
	default:
		return fmt.Errorf("%w: unexpected %s from the gateway", wire.ErrClientFrame, frameType)
	}
}

func (s *Session) parseWelcome(frame wire.ClientFrame) (wire.ClientWelcome, error) {
	welcome, err := wire.ParseClientWelcome(frame)
	if err == nil && s.id != 0 && welcome.Session != s.id {
		err = fmt.Errorf("%w: welcome names session %d, expected %d", wire.ErrClientFrame, welcome.Session, s.id)
	}
	return welcome, err
}

// restartTimeouts begins the timeouts of the requests on a connection that has become active.
func (s *Session) restartTimeouts(now time.Duration) {
	s.progressTime, s.outageDeadline, s.hedging.nextProbeTime, s.retryCount = now, 0, 0, 0
	s.window.restartClocks(now)
}

func (s *Session) handleWelcome(now time.Duration, frame wire.ClientFrame) error {
	welcome, err := s.parseWelcome(frame)
	if err != nil || s.state == StateReady {
		return err
	}
	s.id, s.state, s.group.directory.clusterID = welcome.Session, StateReady, welcome.ClusterID
	// The jitter keeps clients that connected together from refreshing together.
	s.keepAliveInterval = welcome.KeepAliveInterval - s.group.drawDelay(welcome.KeepAliveInterval/4)
	s.refreshTime, s.outageCount = now, 0
	s.restartTimeouts(now)
	s.scheduleFirstStandby(now)
	if s.window.pendingCount == 0 {
		s.failureCount = 0 // Otherwise the first reply resets it.
	}
	s.transmit()
	s.driver.OnStateChange(StateReady, nil)
	return nil
}

func (s *Session) handlePong(now time.Duration, frame wire.ClientFrame) error {
	pong, err := wire.ParseClientPong(frame)
	if err != nil {
		return err
	}
	if pong.PrimaryOutage == 0 || !s.IsWaiting() {
		s.outageDeadline = 0
		return nil
	}
	// The gateway holds the hello until it has a primary again.
	s.stateDeadline = now + s.getConnectTimeout()
	config := &s.group.config
	if s.outageDeadline == 0 {
		timeout := s.group.addJitter(config.PrimaryOutageTimeout << s.outageCount)
		if s.outageCount == 0 {
			// After a first move the outage is probably cluster-wide, and its age is no reason to move.
			timeout -= pong.PrimaryOutage
		}
		s.outageDeadline = max(now+timeout, 1)
	}
	if now < s.outageDeadline || s.group.directory.getNextGateway(s.gatewayIndex) == s.gatewayIndex {
		return nil
	}
	incrementUpTo(&s.outageCount, maxOutageExponent)
	if s.state == StateReady && s.stayThroughOutage(now) {
		return nil
	}
	return ErrNoPrimary
}

func (s *Session) handleError(frame wire.ClientFrame) error {
	clientError, err := wire.ParseClientError(frame)
	switch {
	case err != nil:
		return err
	case clientError.Code.IsTransient(),
		clientError.Code == wire.ClientErrorWrongCluster && s.group.isLearned(s.gatewayIndex):
		return clientError
	case clientError.Code != wire.ClientErrorSessionExpired:
		s.finish(clientError)
	case s.isClosing && s.window.pendingCount == 0:
		s.finish(nil) // The close frame of an earlier connection was committed.
	default:
		s.finish(ErrSessionExpired)
	}
	return nil
}

func (s *Session) connect(now time.Duration) {
	s.state, s.stateDeadline = StateConnecting, now+s.getConnectTimeout()
	s.usesDatagrams, s.standby.isSupported = s.canUseDatagrams(now), false
	s.driver.Connect(int(s.gatewayIndex))
}

func (s *Session) getConnectTimeout() time.Duration {
	return s.group.config.ConnectTimeout << min(int(s.failureCount)/s.group.config.GatewayCount, maxConnectTimeoutExponent)
}

func (s *Session) leaveGateway(now time.Duration, reason error) {
	s.driver.Disconnect()
	s.OnDisconnected(now, reason)
}

func (s *Session) forgetConnection() {
	s.state = StateDisconnected
	s.connectionNumber++
	s.resumeTime, s.pongDeadline, s.outageDeadline = 0, 0, 0
	s.startEpoch(s.window.lowest, false)
	s.window.forgetCopies(s.window.lowest)
}

// getRefreshDeadline is NoDeadline while a request is pending: that request refreshes the session
// before a ping that follows it on the connection could.
func (s *Session) getRefreshDeadline() time.Duration {
	if s.state != StateReady || s.keepAliveInterval == 0 || s.window.pendingCount > 0 {
		return NoDeadline
	}
	return s.refreshTime + s.keepAliveInterval
}

// getLivenessDeadline returns when the next ping or its timeout is due.
func (s *Session) getLivenessDeadline() time.Duration {
	switch {
	case s.pongDeadline != 0:
		return s.pongDeadline
	case s.IsWaiting():
		return min(s.silenceTime+s.group.config.PingDelay, s.getRefreshDeadline())
	default:
		return s.getRefreshDeadline()
	}
}

func (s *Session) checkLiveness(now time.Duration) {
	if s.pongDeadline != 0 {
		s.leaveGateway(now, ErrGatewaySilent)
		return
	}
	ping := wire.ClientPing{RefreshSession: now >= s.getRefreshDeadline()}
	if ping.RefreshSession {
		s.refreshTime = now
	}
	s.pongDeadline = now + s.group.addJitter(s.group.config.PongTimeout)
	s.send(wire.AppendClientPing(s.getFrameBuffer(), ping))
}
