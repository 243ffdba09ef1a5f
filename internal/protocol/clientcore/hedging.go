package clientcore

import (
	"cmp"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// A session compares a late request with the latency that the standby gateway reports for its own clients.
// Only if that is clearly lower does it move, so a slow cluster causes no copies (journal/280-client-policy.md).
const (
	// budgetTokenCount is the size of the token bucket from which each probe takes one token.
	budgetTokenCount = 6
	// reserveTokenCount further tokens are available only after Config.PingDelay of silence, so that the probes of
	// earlier stalls do not delay the move from a failed gateway.
	reserveTokenCount = 2
	// refillFactor times Config.PingDelay is the time in which the bucket gains one token.
	refillFactor = 4
	// A request is late after twice the smoothed latency plus a margin. Each session draws its margin from 1 to 2
	// times minProbeMargin, and each token that the bucket lacks doubles it.
	minProbeMargin = 20 * time.Millisecond
	// minLatencyGain is the least difference of latencies that counts.
	minLatencyGain = time.Millisecond
	// smoothingDivisor is the reciprocal of a sample's weight in the smoothed latency.
	smoothingDivisor = 4
	// lateReplyWindow is the number of replies within which a second late one causes a probe.
	lateReplyWindow = 8
)

// hedging is the latency estimate and the budget of a session.
type hedging struct {
	// smoothedLatency is 0 until the first reply.
	smoothedLatency time.Duration
	probeMargin     time.Duration
	// refillTime is when the token bucket will be full.
	refillTime time.Duration
	// nextProbeTime is the earliest time of a probe after a slow pong.
	nextProbeTime time.Duration
	// holdOffTime is the earliest time of a probe after a move, unless the active connection is silent.
	holdOffTime time.Duration
	// commonLatency is 0 unless, since the last reply, the standby gateway has been about as slow as the active one.
	commonLatency time.Duration
	// recheckTime, unless it is NoDeadline, is when a probe finds out whether only the standby gateway has recovered.
	recheckTime time.Duration
	// latencyBeforeRaise is the estimate whose return cancels that probe.
	latencyBeforeRaise time.Duration
	// lateReplyCountdown is 0 unless one of the last lateReplyWindow replies was late.
	lateReplyCountdown uint8
	// cause belongs to the unanswered ping of the standby.
	cause probeCause
}

// probeCause is what the standby's pong is compared with, besides the age of a late request.
type probeCause struct {
	// latency has been observed on the active connection, or is 0.
	latency time.Duration
	// isRoutine says that latency is no recent sample, but the smoothed latency.
	isRoutine bool
	// shouldReturn makes the session move to its preferred gateway unless that is slower.
	shouldReturn bool
}

func (g *Group) getRefillInterval() time.Duration { return refillFactor * g.config.PingDelay }

// hasSpareBudget reports whether the token bucket is within one token of full, which optional traffic requires.
func (s *Session) hasSpareBudget(now time.Duration) bool {
	return s.hedging.refillTime-now < s.group.getRefillInterval()
}

// getBackoffMargin returns the margin of a request that was submitted at startTime.
func (s *Session) getBackoffMargin(startTime time.Duration) time.Duration {
	h := &s.hedging
	if s.hasSpareBudget(startTime) {
		return h.probeMargin
	}
	return h.probeMargin << min((h.refillTime-startTime)/s.group.getRefillInterval(), budgetTokenCount-1)
}

// getActivePingDeadline is later with a standby, since only the failure of both gateways then depends on that ping.
func (s *Session) getActivePingDeadline() time.Duration {
	if s.standby != nil {
		return s.active.getPingDeadline(s.group.config.PongTimeout)
	}
	return s.active.getPingDeadline(s.group.config.PingDelay)
}

// getProbeDeadline returns when a waiting session sends its next probe.
func (s *Session) getProbeDeadline() time.Duration {
	if !s.isWaiting() {
		return NoDeadline
	}
	h, refillInterval := &s.hedging, s.group.getRefillInterval()
	tokenTime := h.refillTime - (budgetTokenCount-1)*refillInterval
	// From reserveTime on, neither the backoff of the margin nor holdOffTime delays a probe.
	reserveTime := max(s.active.silenceTime+s.group.config.PingDelay, tokenTime-reserveTokenCount*refillInterval)
	deadline := max(s.getActivePingDeadline(), reserveTime)
	startTime := s.window.getOldestStartTime()
	if s.standby != nil && s.standby.pingTime == 0 && startTime != NoDeadline {
		dueTime := startTime + 2*cmp.Or(h.smoothedLatency, minProbeMargin)
		deadline = min(deadline, max(dueTime+h.probeMargin, reserveTime),
			max(dueTime+s.getBackoffMargin(startTime), tokenTime, h.holdOffTime))
	}
	return max(deadline, h.nextProbeTime)
}

// sendProbe consumes one token of the budget. It pings s.standby, and also s.active if that has been silent.
func (s *Session) sendProbe(now time.Duration, cause probeCause) {
	h := &s.hedging
	// Some probes need no token, and each missing token postpones getProbeDeadline, so the deficit has a bound.
	interval := s.group.getRefillInterval()
	h.refillTime = min(max(h.refillTime, now)+interval, now+(budgetTokenCount+reserveTokenCount)*interval)
	if s.standby != nil && s.standby.pingTime == 0 {
		h.cause = cause
		s.standby.sendPing(now, wire.ClientPing{IsStandby: true})
	}
	if now >= s.getActivePingDeadline() {
		s.active.sendPing(now, wire.ClientPing{})
	}
}

// recheckStandby follows a raise of the estimate, after which no request is late any more.
func (s *Session) recheckStandby(now time.Duration) {
	h := &s.hedging
	if !s.hasSpareBudget(now) {
		h.recheckTime = h.refillTime
		return
	}
	h.recheckTime = NoDeadline
	s.sendProbe(now, probeCause{latency: h.smoothedLatency, isRoutine: true})
}

func isLatencyLate(latency, estimate time.Duration) bool { return latency >= 2*estimate+minLatencyGain }

// raiseEstimate returns the estimate with which latency is compared. Probes would prolong the backlog of a common
// stall, so the estimate then rises at once, and the recheck waits while the latency is falling.
func (s *Session) raiseEstimate(now, latency time.Duration) time.Duration {
	h := &s.hedging
	if s.standby != nil && s.standby.pingTime != 0 {
		h.commonLatency = max(h.commonLatency, now-s.standby.pingTime)
	}
	previous, common := h.smoothedLatency, min(h.commonLatency, latency)
	isFalling := latency < previous-previous/(2*smoothingDivisor)
	estimate := cmp.Or(max(previous, common), latency)
	if h.recheckTime == NoDeadline {
		h.latencyBeforeRaise = previous
	}
	if !isLatencyLate(estimate, h.latencyBeforeRaise) {
		h.recheckTime = NoDeadline
	} else if common > previous || isFalling && h.recheckTime != NoDeadline {
		h.recheckTime = now + s.group.addJitter(s.group.getRefillInterval()/2)
	}
	h.commonLatency = 0
	return estimate
}

// observeLatency records the latency of a request that has its results.
func (s *Session) observeLatency(now, latency time.Duration) {
	h := &s.hedging
	smoothed := s.raiseEstimate(now, latency)
	// The cap of 3*latency lowers smoothedLatency immediately after a stall.
	h.smoothedLatency = min(smoothed+(latency-smoothed)/smoothingDivisor, 3*latency)
	if !isLatencyLate(latency, smoothed) {
		h.lateReplyCountdown -= min(h.lateReplyCountdown, 1)
		return
	}
	h.cause.latency = max(h.cause.latency, latency) // The reply may have overtaken the pong of its probe.
	// A short stall of the cluster delays one reply of every client, and must not cause a probe from each.
	needsProbe := h.lateReplyCountdown > 0 && s.active != nil && s.standby != nil
	h.lateReplyCountdown = lateReplyWindow
	if needsProbe && now >= max(h.nextProbeTime, h.holdOffTime) && s.hasSpareBudget(now) {
		s.sendProbe(now, probeCause{latency: latency})
	} else if s.active != nil && s.standby != nil {
		// Restore smoothedLatency, so that replies count as late until a second one and the budget allow a probe.
		h.smoothedLatency = smoothed
	}
}

// compareGateways handles the pong of the standby.
func (s *Session) compareGateways(now, roundTrip time.Duration, pong wire.ClientPong) {
	h, cause := &s.hedging, s.hedging.cause
	activeLatency, standbyLatency := cause.latency, roundTrip+pong.RecentLatency
	if cause.isRoutine && pong.RecentLatency == 0 {
		activeLatency = 0 // An idle gateway has no latency to compare.
	}
	// isLate uses the age of the oldest request when the ping was sent, at now-roundTrip.
	startTime := s.window.getOldestStartTime()
	isLate := startTime != NoDeadline && now-roundTrip-startTime >= 2*h.smoothedLatency+h.probeMargin/2
	if isLate {
		activeLatency = max(activeLatency, now-startTime)
	}
	canMove := pong.PrimaryOutage == 0 && s.active != nil && !s.isCloseSent
	isFaster := activeLatency > standbyLatency+standbyLatency/2+minLatencyGain
	canReturn := cause.shouldReturn && s.standby.gatewayIndex == s.dialer.preferredIndex && !isLate &&
		standbyLatency < 2*cmp.Or(h.smoothedLatency, standbyLatency)+minProbeMargin
	switch {
	case canMove && (isFaster || s.active.health == healthSilent):
		// A random holdOffTime keeps the clients that leave one gateway together from moving again together.
		h.holdOffTime = now + s.group.drawDelay(s.group.getRefillInterval())
		s.moveToStandby(now)
	case canMove && (canReturn || s.active.health == healthNoPrimary && !s.isWaiting()):
		s.moveToStandby(now)
	case isLate:
		// pong.RecentLatency estimates the remaining duration of the stall, and delays nextProbeTime.
		delay := min(pong.RecentLatency, s.group.getRefillInterval())
		h.commonLatency, h.nextProbeTime = standbyLatency, max(h.nextProbeTime, now+delay)
	case activeLatency > h.smoothedLatency:
		h.commonLatency = standbyLatency
	}
}

func (s *Session) moveToStandby(now time.Duration) {
	h := &s.hedging
	h.lateReplyCountdown, h.cause = 0, probeCause{}
	// The ping sets IsStandby at the previous gateway, and its pong shows whether that has recovered.
	s.active.pingTime = 0
	s.active.sendPing(now, wire.ClientPing{IsStandby: true})
	s.activateConnection(now, s.standby)
}
