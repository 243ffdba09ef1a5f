package clientcore

import (
	"errors"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// refusedRoundCount is the number of rounds after which refusals end a session that has been registered.
const refusedRoundCount = 2

// hasService reports whether the active connection is expected to answer requests.
func (s *Session) hasService() bool { return s.active != nil && s.active.health == healthGood }

// getStandbyPenalty rates c, which may be nil, as the standby of the active connection.
func (s *Session) getStandbyPenalty(now time.Duration, c *Connection) penalty {
	switch {
	case c == nil || !c.supportsStandby || !s.active.supportsStandby || c.sharesGateway(s.active):
		return penaltyExcluded
	case !c.isResponsive(now) || c.health == healthNoPrimary:
		return penaltyRecentFailure
	case s.group.directory.hasSeveralZones && c.gateway.Zone != "" && c.gateway.Zone == s.active.gateway.Zone:
		return penaltySameZone
	default:
		return 0
	}
}

func (s *Session) needsStandby(now time.Duration) bool {
	return s.active.supportsStandby && s.getStandbyPenalty(now, s.standby) != 0
}

// promoteCandidate runs when s.candidate receives its welcome, and only then closes the connection that it replaces.
func (s *Session) promoteCandidate(now time.Duration) {
	c, d := s.candidate, &s.dialer
	s.candidate = nil
	canBeStandby := s.active != nil && s.getStandbyPenalty(now, c) != penaltyExcluded
	shouldReturn := c.gatewayIndex == d.preferredIndex && c.gatewayIndex != s.gatewayIndex
	switch {
	case canBeStandby && (s.active.health == healthNoPrimary || s.hasService() && shouldReturn):
		// c becomes active only after a probe, because s.active also recovers when a cluster-wide outage ends.
		s.standby.closeLink()
		s.standby = c
		s.sendProbe(now, probeCause{shouldReturn: shouldReturn})
	case !s.hasService():
		s.activateConnection(now, c)
		return
	case shouldReturn:
		d.preferredIndex = s.gatewayIndex // Both addresses lead to one gateway, or c cannot be probed.
		c.closeLink()
	default:
		s.keepBetterStandby(now, c)
	}
	if s.needsStandby(now) {
		incrementUpTo(&d.standbyFailureCount, maxBackoffExponent)
	} else {
		d.forgetFailures()
	}
	s.scheduleCheck(now)
}

// keepBetterStandby closes c or the standby, or both if neither can be a standby. Each may be nil.
func (s *Session) keepBetterStandby(now time.Duration, c *Connection) {
	if s.getStandbyPenalty(now, c) < s.getStandbyPenalty(now, s.standby) {
		c, s.standby = s.standby, c
	}
	c.closeLink()
	if s.getStandbyPenalty(now, s.standby) == penaltyExcluded {
		s.standby.closeLink()
		s.standby = nil
	}
}

// activateConnection resends the pending requests on c, in order. The cluster applies whichever copy of each it
// logs first.
func (s *Session) activateConnection(now time.Duration, c *Connection) {
	previous := s.active
	if previous != nil || c == s.standby {
		s.group.statistics.MoveCount++
	}
	if c == s.standby {
		s.standby = nil
	}
	if s.gatewayIndex == s.dialer.preferredIndex && c.gatewayIndex != s.gatewayIndex {
		incrementUpTo(&s.dialer.failbackExponent, maxFailbackExponent)
	}
	s.active, s.gatewayIndex, c.health = c, c.gatewayIndex, healthGood
	s.keepBetterStandby(now, previous)
	s.scheduleCheck(now)
	s.driver.OnActivate(c.link)
	s.restartTransmission(now)
	s.driver.OnStateChange(StateReady, nil)
}

// handleUnhealthyActive looks for a replacement of s.active, which stays open meanwhile because it may recover.
func (s *Session) handleUnhealthyActive(now time.Duration, newHealth health) {
	c := s.active
	if c.health == newHealth {
		return
	}
	c.health = newHealth
	s.recordActiveFailure()
	s.recordFailure(c.gatewayIndex)
	if s.hasReadyStandby() {
		s.activateConnection(now, s.standby)
	} else {
		s.scheduleCheck(now)
	}
}

func (s *Session) hasReadyStandby() bool {
	return s.standby != nil && s.standby.pingTime == 0 && s.standby.outageDeadline == 0
}

func (s *Session) canLeaveWhileIdle() bool {
	return s.hasReadyStandby() || s.standby == nil && s.group.directory.countChoices() > 1
}

// recordActiveFailure resets the backoff, unless the gateway has accepted the connection only to fail it.
func (s *Session) recordActiveFailure() {
	if s.active.hasServed {
		s.active.hasServed = false
		s.dialer.forgetFailures()
	}
}

// handleLostConnection follows the unintended end of a connection in any role.
func (s *Session) handleLostConnection(now time.Duration, c *Connection, reason error) {
	d := &s.dialer
	// The gateway has answered with a reset, for example after a restart, or the ticket is outdated.
	isTicketRefused := c.isResumed && c.frameCount == 0 && !errors.Is(reason, ErrConnectTimeout)
	switch c {
	case s.active:
		s.recordActiveFailure()
		s.active = nil
	case s.standby:
		s.standby = nil
	case s.candidate:
		s.candidate = nil
	}
	if c.IsFallback(reason) {
		s.fallbackEndTime = now + FallbackDuration
	}
	if c.IsFallback(reason) || isTicketRefused {
		s.dialGateway(now, c.gatewayIndex)
		return
	}
	clientError, isErrorFrame := errors.AsType[wire.ClientError](reason)
	if isErrorFrame && !clientError.Code.IsTransient() && !s.hasService() {
		s.handleRefusal(c, clientError)
	}
	isRoundComplete := s.recordFailure(c.gatewayIndex)
	s.checkRestore(c)
	switch {
	case s.isFinished:
	case s.active != nil:
		wasRefused := !c.hasServed || clientError.Code == wire.ClientErrorTooManyConnections
		if wasRefused && (s.needsStandby(now) || !s.hasService()) {
			incrementUpTo(&d.standbyFailureCount, maxBackoffExponent)
		}
		// A dial without an answer says nothing about the gateway after its recovery.
		if c.gatewayIndex == d.preferredIndex && (c.hasServed || isErrorFrame) {
			incrementUpTo(&d.failbackExponent, maxFailbackExponent)
		}
		s.scheduleCheck(now)
		if c.gatewayIndex == d.preferredIndex && !isErrorFrame {
			// The backoff of a missing standby must not delay the return to a recovered gateway.
			d.checkTime = min(d.checkTime, now+s.group.drawSpreadDelay(2*s.group.config.CheckInterval))
		}
	case s.standby != nil:
		s.activateConnection(now, s.standby)
	case isRoundComplete && s.isRefusedByCluster():
		s.finish(s.refusal)
	default:
		s.gatewayIndex = c.gatewayIndex
		s.scheduleCheck(now)
		s.driver.OnStateChange(StateDisconnected, reason)
	}
}

// handleRefusal handles a permanent error code. A refused credential, cluster ID, version or frame may come from one
// misconfigured or outdated gateway.
func (s *Session) handleRefusal(c *Connection, refusal wire.ClientError) {
	switch {
	case refusal.Code == wire.ClientErrorWrongCluster &&
		(s.group.isLearned(c.gatewayIndex) || c.mayBeRestoredGateway()):
	case refusal.Code != wire.ClientErrorSessionExpired:
		s.refusal = refusal
		s.dialer.refusalCount++
	case s.isClosing && s.window.pendingCount == 0:
		s.finish(nil) // The close frame of an earlier connection was committed.
	default:
		s.finish(ErrSessionExpired)
	}
}

// isRefusedByCluster is evaluated after a round in which no gateway has served.
func (s *Session) isRefusedByCluster() bool {
	d := &s.dialer
	if !s.group.directory.hasSeenWelcome {
		refusalCount := int(d.refusalCount)
		d.refusalCount = 0 // Each round counts alone.
		return refusalCount >= min(s.group.directory.countChoices(), maxRoundSize) ||
			refusalCount > 0 && !s.group.config.NeedsUnanimousRefusal
	}
	return d.roundCount >= refusedRoundCount && 2*d.refusalCount > d.failureCount
}

// ResetConnection drops the active connection, even with requests in flight, and at once resumes the
// session on a new connection to the same gateway. It has no effect without an active connection.
func (s *Session) ResetConnection(now time.Duration) {
	if s.active != nil {
		s.active.closeLink()
		s.active = nil
		s.dialGateway(now, s.gatewayIndex)
	}
}
