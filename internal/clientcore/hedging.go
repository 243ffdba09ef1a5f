package clientcore

import (
	"cmp"
	"time"

	"github.com/palomar-seats/packlog/internal/wire"
)

// A session compares a late request with the latency that the standby gateway reports for its own clients.
// Only if that is clearly lower does it move, so a slow cluster causes no copies (journal/200-hedging.md).
const (
	// A request is late after twice the usual latency. Most late replies still arrive within probeMargin,
	// and need no ping.
	probeMargin = 12 * time.Millisecond
	// minLatencyGain is the least gain for which a session moves.
	minLatencyGain = time.Millisecond
	// probeBackoffFactor is the growth of a request's age from one ping to the next.
	probeBackoffFactor = 3
	// minSilenceForConnect is the wait after which a session without a standby connection opens one.
	minSilenceForConnect = 50 * time.Millisecond
	// usualLatencyWeight is the reciprocal of a sample's weight in the usual latency.
	usualLatencyWeight = 4
	// lateReplyMemory is the number of replies within which a second late one causes a ping.
	lateReplyMemory = 8
	// Each reply earns one unit of credit, and each copy costs copyCost, which bounds the copies to 4%.
	copyCost      = 25
	maxCopyCredit = 8 * copyCost
	// Likewise a late request whose ping has found no faster gateway costs pingCost. Without credit, only a
	// request that exceeds sparingProbeMargin causes a ping, so pings add little to a cluster near saturation.
	pingCost           = 25
	maxPingCredit      = 2 * pingCost
	sparingProbeMargin = 72 * time.Millisecond
	// initialLatency stands for the usual latency until the first reply.
	initialLatency = 20 * time.Millisecond
)

// hedging is what a session knows about its latency.
type hedging struct {
	usualLatency time.Duration
	// nextProbeTime is the earliest time of the next ping for a late request.
	nextProbeTime time.Duration
	// lateReplyLatency is the latency of the reply that caused the unanswered ping, or 0.
	lateReplyLatency time.Duration
	// copyDebt and pingDebt are the credit that has been spent and not yet earned again.
	copyDebt, pingDebt int32
	// hasPaidForPing is set from a ping that has found no faster gateway until the next reply.
	hasPaidForPing bool
	// isRoutinePing says that the standby timer has caused the unanswered ping.
	isRoutinePing bool
	// lateReplyCountdown is 0 unless one of the last lateReplyMemory replies was late.
	lateReplyCountdown uint8
}

func (h *hedging) hasPingCredit() bool { return h.pingDebt <= maxPingCredit-pingCost }

// getLateAge returns the age from which an unanswered request is late.
func (h *hedging) getLateAge() time.Duration {
	age := 2 * cmp.Or(h.usualLatency, initialLatency)
	if h.hasPingCredit() {
		return age + probeMargin
	}
	return age + sparingProbeMargin
}

// recordSlowStandby follows a ping for a late request or reply, when the standby gateway is about as slow.
func (h *hedging) recordSlowStandby(latency time.Duration) {
	// Pings add to an overload, so the estimate rises at once and not over many replies.
	h.usualLatency = max(h.usualLatency, latency)
	if !h.hasPaidForPing {
		h.pingDebt, h.hasPaidForPing = min(h.pingDebt+pingCost, maxPingCredit), true
	}
}

// getProbeDeadline returns when the lowest unanswered request causes the next ping.
func (s *Session) getProbeDeadline() time.Duration {
	if !s.standby.isSupported || s.window.pendingCount == 0 {
		return NoDeadline
	}
	return max(s.window.lowestStartTime+s.hedging.getLateAge(), s.hedging.nextProbeTime)
}

// getLateness returns the age of the lowest unanswered request if it is late, and otherwise 0.
func (s *Session) getLateness(now time.Duration) time.Duration {
	if age := now - s.window.lowestStartTime; s.window.pendingCount > 0 && age >= s.hedging.getLateAge() {
		return age
	}
	return 0
}

// probeForLateRequest handles the probe timer.
func (s *Session) probeForLateRequest(now time.Duration) {
	standby, lateness := &s.standby, s.getLateness(now)
	s.hedging.nextProbeTime = now + min((probeBackoffFactor-1)*lateness, s.group.config.PongTimeout)
	connectTime := s.silenceTime + minSilenceForConnect + 4*s.hedging.usualLatency
	switch {
	case standby.state == StateReady:
		s.pingStandby(now)
	case !s.canOpenStandby():
	case s.pongDeadline == 0:
		// A handshake is expensive, so it needs evidence that the gateway is at fault.
		s.checkLiveness(now)
	case now >= connectTime:
		s.replaceStandby(now)
	default:
		s.hedging.nextProbeTime = min(s.hedging.nextProbeTime, connectTime)
	}
}

// observeLatency records the latency of a request that has its results.
func (s *Session) observeLatency(now, latency time.Duration) {
	h := &s.hedging
	h.copyDebt, h.pingDebt, h.hasPaidForPing = max(h.copyDebt-1, 0), max(h.pingDebt-1, 0), false
	usual := h.usualLatency
	if usual == 0 {
		h.usualLatency = latency
		return
	}
	// The bounds keep one stall from hiding the next, and let the estimate fall at once after an overload.
	h.usualLatency = min(usual+(min(latency, 2*usual)-usual)/usualLatencyWeight, 3*latency)
	if latency < 2*usual+minLatencyGain {
		h.lateReplyCountdown -= min(h.lateReplyCountdown, 1)
		h.nextProbeTime = min(h.nextProbeTime, now+probeMargin)
		return
	}
	// A short stall of the cluster delays one reply of every client, and must not cause a ping from each.
	shouldPing := h.lateReplyCountdown > 0 && now >= h.nextProbeTime && h.hasPingCredit()
	if shouldPing && s.standby.state == StateReady && s.standby.pingTime == 0 {
		h.lateReplyLatency, h.nextProbeTime = latency, now+max(latency, probeMargin)
		s.pingStandby(now)
	}
	h.lateReplyCountdown = lateReplyMemory
}

// compareGateways handles the answer to a ping on the standby connection.
func (s *Session) compareGateways(now time.Duration, pong wire.ClientPong) {
	standby, h := &s.standby, &s.hedging
	standbyLatency := now - standby.pingTime + pong.RecentLatency
	// The answer to a ping from before the late request may have waited for a fault that has ended.
	isStale := s.getLateness(now) > 0 && standby.pingTime < s.window.lowestStartTime
	activeLatency := max(s.getLateness(now), h.lateReplyLatency)
	if h.isRoutinePing && pong.RecentLatency > 0 {
		// This finds a gateway that has been slow from the start. An idle gateway has no latency to compare.
		activeLatency = max(activeLatency, h.usualLatency)
	}
	standby.pingTime, standby.hasOutage, h.lateReplyLatency, h.isRoutinePing = 0, pong.PrimaryOutage > 0, 0, false
	if standby.hasOutage {
		s.scheduleStandby(now, recheckDelay)
	}
	if s.state != StateReady || standby.hasOutage || s.isCloseSent {
		return
	}
	isFaster := activeLatency > standbyLatency+standbyLatency/2+minLatencyGain
	canReturn := s.shouldReturn(now) && standby.gatewayIndex == standby.preferredIndex && h.copyDebt == 0 &&
		s.getLateness(now) == 0 && (h.usualLatency == 0 || standbyLatency < 2*h.usualLatency+minLatencyGain)
	if !isFaster && activeLatency > h.usualLatency {
		if isStale {
			s.pingStandby(now)
			return
		}
		h.recordSlowStandby(min(activeLatency, standbyLatency))
		// With the raised estimate nothing is late, also if only the standby gateway recovers.
		s.standbyDeadline = min(s.standbyDeadline, now+s.group.drawStandbyDelay(recheckDelay))
	}
	if !isFaster && !canReturn || s.window.pendingCount > 0 && h.copyDebt >= maxCopyCredit {
		return
	}
	h.copyDebt += s.window.pendingCount * copyCost
	h.lateReplyCountdown, h.usualLatency = 0, min(h.usualLatency, 2*standbyLatency+probeMargin)
	s.swapConnections(now)
	s.transmit()
	s.pingStandby(now) // It tells the previous gateway its new role, and shows later whether it has recovered.
}
