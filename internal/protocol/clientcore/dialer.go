package clientcore

import (
	"slices"
	"time"
)

const (
	// maxRoundSize bounds a round: the attempts, each at another gateway, after which the backoff grows.
	maxRoundSize = 8
	// maxBackoffExponent bounds the doublings of the delay before a dial.
	maxBackoffExponent = 10
	// maxFailbackExponent bounds the halvings of the probability that a check returns to the preferred gateway.
	maxFailbackExponent = 4
	// The handshake spread grows with a gateway's connections. It is Config.CheckInterval from
	// maxSpreadConnectionCount on, which by default allows 200 optional handshakes per second and event loop.
	minSpreadConnectionCount, maxSpreadConnectionCount = 100, 4000
	// maxStandbyBackoff is the longest delay before a dial for a standby, in units of Config.CheckInterval.
	maxStandbyBackoff = 32
)

// dialer is the state that decides when and where a session opens its next connection.
type dialer struct {
	// checkTime is when checkConnections runs next.
	checkTime time.Duration
	// failedIndexes lists the gateways that have failed in the current round.
	failedIndexes []int32
	// restoreCheck is nil unless one is in progress.
	restoreCheck *restoreCheck
	// preferredIndex is the gateway that the session uses while all are healthy. It keeps the load even.
	preferredIndex    int32
	knownGatewayCount int32
	// These count from the loss of the last connection that has served.
	failureCount, refusalCount, roundCount uint32
	// Backoff exponents.
	standbyFailureCount, failbackExponent uint8
}

func (g *Group) getHandshakeSpread(connectionCount uint32) time.Duration {
	connectionCount = min(max(connectionCount, minSpreadConnectionCount), maxSpreadConnectionCount)
	return g.config.CheckInterval * time.Duration(connectionCount) / maxSpreadConnectionCount
}

func (s *Session) getConnectTimeout() time.Duration {
	return s.group.config.ConnectTimeout << min(s.dialer.roundCount, maxConnectTimeoutExponent)
}

// dialGateway replaces the candidate, if any.
func (s *Session) dialGateway(now time.Duration, gatewayIndex int32) {
	s.candidate.closeLink()
	if s.active == nil {
		s.gatewayIndex = gatewayIndex
	}
	s.candidate = &Connection{
		session: s, gatewayIndex: gatewayIndex, state: StateConnecting,
		usesDatagrams: s.canUseDatagrams(now), deadline: now + s.getConnectTimeout(),
		followsSilentShortFlow: s.hasSilentShortFlow,
	}
	if s.candidate.usesDatagrams {
		s.candidate.ticket = s.takeTicket(gatewayIndex)
		s.candidate.isResumed = s.candidate.ticket != nil
	}
	s.group.statistics.DialCount++
	s.candidate.link = s.driver.Dial(s.candidate)
}

// recordFailure adds a failed attempt to the current round, and reports whether it has completed the round.
func (s *Session) recordFailure(gatewayIndex int32) (isRoundComplete bool) {
	d := &s.dialer
	d.failedIndexes = append(d.failedIndexes, gatewayIndex)
	isRoundComplete = len(d.failedIndexes) >= min(s.group.directory.countChoices(), maxRoundSize)
	d.failureCount++
	if isRoundComplete {
		d.failedIndexes = d.failedIndexes[:0]
		d.roundCount++
	}
	return isRoundComplete
}

func (d *dialer) forgetFailures() {
	d.failedIndexes = d.failedIndexes[:0]
	d.failureCount, d.refusalCount, d.roundCount, d.standbyFailureCount = 0, 0, 0, 0
}

// scheduleCheck sets the time of checkConnections by how urgently the session needs another connection.
func (s *Session) scheduleCheck(now time.Duration) {
	d, config := &s.dialer, &s.group.config
	// With isClusterDown no third gateway is dialed: a probe selects the standby if that has a primary.
	isClusterDown := s.active != nil && s.active.health == healthNoPrimary && s.standby.isResponsive(now)
	switch {
	case !s.hasService() && !isClusterDown:
		limit := min(config.ReconnectDelay<<min(2*d.roundCount, maxBackoffExponent), config.MaxReconnectDelay)
		d.checkTime = now + s.group.drawDelay(limit)
	case isClusterDown || s.needsStandby(now):
		spread := min(s.active.handshakeSpread<<d.standbyFailureCount, maxStandbyBackoff*config.CheckInterval)
		d.checkTime = now + s.group.drawSpreadDelay(spread)
	case s.active.supportsStandby:
		d.checkTime = now + s.group.drawSpreadDelay(config.CheckInterval)
	default:
		d.checkTime = NoDeadline
	}
}

// checkConnections opens the connection that the session lacks, or else pings those that it has.
func (s *Session) checkConnections(now time.Duration) {
	d, group := &s.dialer, s.group
	if !s.hasService() {
		d.checkTime = now + group.addJitter(group.config.MaxReconnectDelay)
		s.dialBestGateway(now)
		return
	}
	if !s.active.supportsStandby {
		d.checkTime = NoDeadline
		return
	}
	s.updatePreferredGateway()
	isAtPreferred := s.gatewayIndex == d.preferredIndex
	if isAtPreferred {
		d.failbackExponent -= min(d.failbackExponent, 1)
	}
	d.checkTime = now + group.drawSpreadDelay(group.config.CheckInterval)
	shouldReturn := !isAtPreferred && group.drawOneIn(1<<(max(d.failbackExponent, 1)-1))
	switch {
	case s.needsStandby(now):
		if s.dialBestGateway(now); s.candidate != nil {
			return
		}
	case shouldReturn && s.standby != nil && s.standby.gatewayIndex != d.preferredIndex:
		s.dialGateway(now, d.preferredIndex)
	}
	if s.hedging.recheckTime == NoDeadline {
		s.sendProbe(now, probeCause{latency: s.hedging.smoothedLatency, isRoutine: true, shouldReturn: shouldReturn})
	}
}

// OpenStandby starts the standby connection without the usual delay, if the session needs one.
func (s *Session) OpenStandby(now time.Duration) {
	if s.hasService() && s.candidate == nil && s.needsStandby(now) {
		s.dialBestGateway(now)
	}
}

func (s *Session) dialBestGateway(now time.Duration) {
	gatewayIndex := s.group.drawGateway(func(index int32) penalty { return s.getDialPenalty(now, index) })
	if gatewayIndex != noGateway {
		s.dialGateway(now, gatewayIndex)
	}
}

func (s *Session) getDialPenalty(now time.Duration, gatewayIndex int32) (total penalty) {
	d, entries := &s.dialer, s.group.directory.entries
	entry, total := &entries[gatewayIndex], s.group.directory.getListingPenalty(gatewayIndex)
	for _, c := range [...]*Connection{s.active, s.standby} {
		if c == nil || c.gatewayIndex != gatewayIndex {
			continue
		}
		total |= penaltyConnected
		canReachOtherGateway := s.group.directory.mayBeBalanced() && c.gateway.Address != ""
		if c.isResponsive(now) && !canReachOtherGateway {
			total |= penaltyExcluded
		}
	}
	if slices.Contains(d.failedIndexes, gatewayIndex) {
		total |= penaltyRecentFailure
	}
	if d.restoreCheck != nil && slices.Contains(d.restoreCheck.checkedIndexes, gatewayIndex) {
		total |= penaltyRestoreChecked
	}
	if entry.Zone != "" && entry.Zone == entries[s.gatewayIndex].Zone {
		total |= penaltySameZone
	}
	if !entry.isVerified && !s.hasService() {
		total |= penaltyUnverified
	}
	if gatewayIndex != d.preferredIndex || d.failbackExponent > 0 {
		total |= penaltyNotPreferred
	}
	return total
}

// updatePreferredGateway gives each gateway that is new or has returned an equal share of the sessions.
func (s *Session) updatePreferredGateway() {
	d, entries := &s.dialer, s.group.directory.entries
	isRemoved := !entries[d.preferredIndex].isCurrent || entries[d.preferredIndex].isUnlisted
	if d.knownGatewayCount == s.group.directory.additionCount && !isRemoved {
		return
	}
	drawn := s.group.drawGateway(s.group.directory.getListingPenalty)
	if entries[drawn].additionNumber >= d.knownGatewayCount || isRemoved {
		d.preferredIndex, d.failbackExponent = drawn, 0
	}
	d.knownGatewayCount = s.group.directory.additionCount
}
