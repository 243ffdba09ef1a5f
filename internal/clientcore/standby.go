package clientcore

import (
	"errors"
	"fmt"
	"time"

	"github.com/palomar-seats/packlog/internal/multibatch"
	"github.com/palomar-seats/packlog/internal/wire"
)

const (
	noGateway int32 = -1
	// The delays of a standby connection, in units of Config.StandbyInterval. Each is drawn from a range,
	// so that the clients of one gateway never make their handshakes together.
	firstConnectDelay = 0.05
	replacementDelay  = 2.0
	checkDelay        = 2.0
	recheckDelay      = 0.1
	returnDelay       = 2.0
	// The exponents bound the backoff of replacementDelay and of returnDelay.
	maxStandbyFailureExponent = 6
	maxDepartureExponent      = 4
	// maxEarlyAttemptCount is the number of consecutive failures after which only the timer opens a connection.
	maxEarlyAttemptCount = 3
)

// StandbyDriver is a Driver that can hold a second connection, the standby. Its methods must not call
// the Session. The driver reports the events of whichever connection is the standby at that time to
// the result of Session.GetConnectionEvents.
type StandbyDriver interface {
	Driver
	// ConnectStandby, SendStandby and DisconnectStandby are like the methods of Driver.
	ConnectStandby(gatewayIndex int, shouldUseDatagrams bool)
	SendStandby(frame []byte)
	DisconnectStandby()
	// SwapConnections exchanges the roles of the two connections. The new standby may be closed.
	SwapConnections()
}

// standby is the connection to a second gateway. It has resumed the session, and carries only pings.
type standby struct {
	// driver is nil if the session keeps no standby connection.
	driver StandbyDriver
	// pingTime is when the unanswered ping was sent, or 0.
	pingTime time.Duration
	// returnTime is the earliest time of a move to preferredIndex.
	returnTime   time.Duration
	gatewayIndex int32
	// preferredIndex is the gateway that the session uses while all are healthy. It keeps the load even.
	preferredIndex    int32
	knownGatewayCount int32
	// closeCount and swapCount let Receive notice a change in the middle of its input.
	closeCount, swapCount uint32
	state                 State

	// Backoff exponents.
	failureCount, departureCount uint8

	usesDatagrams bool
	// hasOutage says that the last pong reported no primary.
	hasOutage bool
	// isSupported is set once a gateway has shown that it tells standby connections from working ones.
	isSupported bool
}

// EnableStandby makes the session keep a standby connection. It must precede Start.
func (s *Session) EnableStandby(driver StandbyDriver) { s.standby.driver = driver }

// GetStandbyState returns the state of the standby connection.
func (s *Session) GetStandbyState() State { return s.standby.state }

// standbyEvents is the ConnectionEvents of the standby connection.
type standbyEvents Session

// GetConnectionEvents returns the receiver for one event of the active or the standby connection.
func (s *Session) GetConnectionEvents(isStandby bool) ConnectionEvents {
	if isStandby {
		return (*standbyEvents)(s)
	}
	return s
}

func (events *standbyEvents) IsWaiting() bool {
	return events.standby.state == StateHandshaking || events.standby.pingTime != 0
}

// OpenStandby starts the standby connection without the usual delay, if the session can have one.
func (s *Session) OpenStandby(now time.Duration) {
	if s.canOpenStandby() {
		s.replaceStandby(now)
	}
}

func (s *Session) canOpenStandby() bool {
	standby := &s.standby
	return s.state == StateReady && standby.isSupported && standby.state == StateDisconnected &&
		standby.failureCount < maxEarlyAttemptCount
}

// scheduleReplacement backs off from the second consecutive failure on.
func (s *Session) scheduleReplacement(now time.Duration) {
	s.scheduleStandby(now, replacementDelay*float64(int(1)<<(max(s.standby.failureCount, 1)-1)))
}

func (events *standbyEvents) OnConnected(now time.Duration) {
	s := (*Session)(events)
	if s.standby.state != StateConnecting {
		return
	}
	s.standby.state, s.standbyDeadline = StateHandshaking, now+s.group.config.ConnectTimeout
	s.sendStandby(wire.AppendClientHello(s.getFrameBuffer(), s.buildHello(true)))
}

func (events *standbyEvents) OnDisconnected(now time.Duration, reason error) {
	s := (*Session)(events)
	standby := &s.standby
	if standby.state == StateDisconnected {
		return
	}
	wasReady := standby.state == StateReady
	s.forgetStandby()
	if s.isFallback(standby.usesDatagrams, reason) {
		s.fallbackEndTime = now + FallbackDuration
		s.connectStandby(now, standby.gatewayIndex)
		return
	}
	if !wasReady {
		s.recordStandbyFailure(now)
	}
	clientError, isErrorFrame := errors.AsType[wire.ClientError](reason)
	if isErrorFrame && clientError.Code == wire.ClientErrorTooManyConnections {
		standby.failureCount = maxStandbyFailureExponent
	}
	s.scheduleReplacement(now)
}

func (s *Session) recordStandbyFailure(now time.Duration) {
	standby := &s.standby
	incrementUpTo(&standby.failureCount, maxStandbyFailureExponent)
	if standby.gatewayIndex != standby.preferredIndex {
		return
	}
	s.postponeReturn(now)
	if !s.group.directory.entries[standby.gatewayIndex].isReachable && standby.departureCount == maxDepartureExponent {
		standby.preferredIndex = s.gatewayIndex
	}
}

func (events *standbyEvents) Receive(now time.Duration, data []byte) int {
	s := (*Session)(events)
	standby, consumed := &s.standby, 0
	closeCount, swapCount := standby.closeCount, standby.swapCount
	for standby.state >= StateHandshaking && standby.closeCount == closeCount && standby.swapCount == swapCount {
		frame, err := wire.SplitClientFrame(data[consumed:])
		if err == nil {
			if frame == nil {
				return consumed
			}
			consumed += len(frame)
			err = s.handleStandbyFrame(now, frame)
		}
		if err != nil {
			s.failStandby(now, err)
		}
	}
	if standby.swapCount != swapCount {
		return consumed + s.Receive(now, data[consumed:])
	}
	return len(data)
}

// handleStandbyFrame returns an error if the standby connection must close. No error ends the session:
// the active connection reports those that concern it.
func (s *Session) handleStandbyFrame(now time.Duration, frame wire.ClientFrame) error {
	switch frameType := frame.GetType(); frameType {
	case wire.ClientFrameWelcome:
		_, err := s.parseWelcome(frame)
		if err == nil && s.standby.state == StateHandshaking {
			s.handleStandbyWelcome(now)
		}
		return err
	case wire.ClientFramePong:
		pong, err := wire.ParseClientPong(frame)
		if err == nil && pong.HasLatency && s.standby.pingTime != 0 {
			s.compareGateways(now, pong)
		}
		return err
	case wire.ClientFrameReply:
		// It answers a copy from the time when this connection was active. Only results matter.
		reply, err := wire.ParseClientReply(frame)
		if err == nil && multibatch.Status(reply.Status).HasResults() {
			s.handleReply(now, reply)
		}
		return err
	case wire.ClientFrameError:
		clientError, err := wire.ParseClientError(frame)
		if err != nil {
			return err
		}
		return clientError
	case wire.ClientFrameRefusal, wire.ClientFrameGateways:
		return nil
	default:
		return fmt.Errorf("%w: unexpected %s on the standby connection", wire.ErrClientFrame, frameType)
	}
}

func (s *Session) handleStandbyWelcome(now time.Duration) {
	standby := &s.standby
	standby.state, standby.failureCount = StateReady, 0
	s.group.directory.entries[standby.gatewayIndex].isReachable = true
	s.scheduleStandby(now, checkDelay)
	if s.getLateness(now) > 0 || standby.gatewayIndex == standby.preferredIndex {
		s.pingStandby(now)
	}
}

// scheduleStandby sets the standby timer to a random time from 0.25 to 1.25 times intervalCount intervals.
func (s *Session) scheduleStandby(now time.Duration, intervalCount float64) {
	s.standbyDeadline = now + s.group.drawStandbyDelay(intervalCount)
}

func (g *Group) drawStandbyDelay(intervalCount float64) time.Duration {
	delay := time.Duration(intervalCount * float64(g.config.StandbyInterval))
	return delay/4 + g.drawDelay(delay)
}

// maintainStandby handles the standby timer.
func (s *Session) maintainStandby(now time.Duration) {
	standby := &s.standby
	s.updatePreferredGateway()
	if s.gatewayIndex == standby.preferredIndex {
		standby.departureCount -= min(standby.departureCount, 1)
	}
	switch {
	case !standby.isSupported:
		s.closeStandby()
		s.standbyDeadline = NoDeadline
	case s.outageDeadline != 0 || s.isClosing:
		// A welcome needs a primary.
		s.scheduleStandby(now, replacementDelay)
	case standby.state == StateConnecting || standby.state == StateHandshaking:
		s.failStandby(now, ErrConnectTimeout)
	case s.getLateness(now) > 0:
		// A handshake would add to an overload.
		s.scheduleStandby(now, replacementDelay)
	case standby.state == StateDisconnected, s.isStandbySilent(now),
		s.shouldReturn(now) && standby.gatewayIndex != standby.preferredIndex:
		s.replaceStandby(now)
	default:
		s.scheduleStandby(now, checkDelay)
		s.hedging.isRoutinePing = true
		s.pingStandby(now)
	}
}

func (s *Session) isStandbySilent(now time.Duration) bool {
	return s.standby.pingTime != 0 && now-s.standby.pingTime >= s.group.config.PongTimeout+2*s.hedging.usualLatency
}

func (s *Session) shouldReturn(now time.Duration) bool {
	return s.gatewayIndex != s.standby.preferredIndex && now >= s.standby.returnTime
}

func (s *Session) postponeReturn(now time.Duration) {
	standby := &s.standby
	standby.returnTime = now + s.group.drawStandbyDelay(returnDelay*float64(int(1)<<standby.departureCount))
	incrementUpTo(&standby.departureCount, maxDepartureExponent)
}

// replaceStandby closes the standby connection, if any, and opens one to the best other gateway.
func (s *Session) replaceStandby(now time.Duration) {
	gatewayIndex := s.selectStandbyGateway(now)
	s.closeStandby()
	if gatewayIndex == noGateway {
		s.scheduleStandby(now, checkDelay)
	} else {
		s.connectStandby(now, gatewayIndex)
	}
}

func (s *Session) selectStandbyGateway(now time.Duration) int32 {
	standby := &s.standby
	if s.shouldReturn(now) && s.getLateness(now) == 0 && s.group.directory.entries[standby.preferredIndex].isCurrent {
		return standby.preferredIndex
	}
	// Every second attempt avoids the learned gateways that have never answered.
	gatewayIndex := s.group.drawGateway(func(index int32, entry gatewayEntry) bool {
		isOther := index != s.gatewayIndex && index != standby.gatewayIndex
		return isOther && (entry.isReachable || standby.failureCount%2 == 0)
	})
	if gatewayIndex != noGateway {
		return gatewayIndex
	}
	return s.group.drawGateway(func(index int32, _ gatewayEntry) bool { return index != s.gatewayIndex })
}

func (s *Session) connectStandby(now time.Duration, gatewayIndex int32) {
	standby := &s.standby
	standby.state, standby.gatewayIndex, standby.usesDatagrams = StateConnecting, gatewayIndex, s.canUseDatagrams(now)
	s.standbyDeadline = now + s.group.config.ConnectTimeout
	standby.driver.ConnectStandby(int(gatewayIndex), standby.usesDatagrams)
}

func (s *Session) failStandby(now time.Duration, reason error) {
	s.standby.driver.DisconnectStandby()
	(*standbyEvents)(s).OnDisconnected(now, reason)
}

func (s *Session) closeStandby() {
	if s.standby.state != StateDisconnected {
		s.standby.driver.DisconnectStandby()
		s.forgetStandby()
	}
}

func (s *Session) forgetStandby() {
	standby := &s.standby
	standby.state, standby.pingTime, standby.hasOutage = StateDisconnected, 0, false
	standby.closeCount++
	s.hedging.lateReplyLatency, s.hedging.isRoutinePing = 0, false
}

func (s *Session) pingStandby(now time.Duration) {
	if s.standby.pingTime == 0 {
		s.standby.pingTime = max(now, 1)
		s.sendStandby(wire.AppendClientPing(s.getFrameBuffer(), wire.ClientPing{IsStandby: true}))
	}
}

func (s *Session) sendStandby(frame []byte) {
	s.group.frame = frame
	s.standby.driver.SendStandby(frame)
}

// handleGateways handles the list that precedes a welcome or follows a change of the cluster file.
func (s *Session) handleGateways(frame wire.ClientFrame) error {
	s.standby.isSupported = s.standby.driver != nil
	return s.group.learnGateways(frame, s.gatewayIndex)
}

// scheduleFirstStandby follows a welcome on the active connection.
func (s *Session) scheduleFirstStandby(now time.Duration) {
	switch {
	case !s.standby.isSupported || s.standby.state != StateDisconnected:
	case s.standbyDeadline == NoDeadline:
		s.scheduleStandby(now, firstConnectDelay)
	default:
		s.scheduleReplacement(now)
	}
}

// replaceLostConnection continues on the standby connection, and reports whether that was possible.
func (s *Session) replaceLostConnection(now time.Duration) bool {
	if s.standby.state != StateReady || s.standby.hasOutage || s.isStandbySilent(now) {
		s.closeStandby()
		return false
	}
	s.swapConnections(now)
	s.forgetStandby()
	s.transmit()
	return true
}

// swapConnections makes the ready standby connection the active one. The next transmission resends the
// pending requests in order, and the cluster applies whichever copy of each it logs first.
func (s *Session) swapConnections(now time.Duration) {
	standby := &s.standby
	if s.gatewayIndex == standby.preferredIndex {
		s.postponeReturn(now)
	}
	s.gatewayIndex, standby.gatewayIndex = standby.gatewayIndex, s.gatewayIndex
	s.usesDatagrams, standby.usesDatagrams = standby.usesDatagrams, s.usesDatagrams
	standby.pingTime = 0
	standby.swapCount++
	standby.driver.SwapConnections()
	s.forgetConnection()
	s.state, s.silenceTime = StateReady, now
	s.restartTimeouts(now)
	s.scheduleStandby(now, replacementDelay)
}

// stayThroughOutage follows a long outage of the active gateway. It reports true, and tries a third gateway
// instead of moving, if the standby gateway has no primary either: the whole cluster is probably down.
func (s *Session) stayThroughOutage(now time.Duration) bool {
	standby := &s.standby
	if !standby.hasOutage && standby.state != StateHandshaking {
		return false
	}
	s.outageDeadline = 0
	if s.outageCount > 1 && len(s.group.directory.entries) > 2 {
		s.replaceStandby(now)
	}
	return true
}
