package datagram

import "time"

// The probe timeout is that of RFC 9002, section 6.2. Only a client has this timer.
const (
	timerGranularity = time.Millisecond
	// maxAcknowledgementDelay allows for a short stall of the cluster, since the reply is the acknowledgement.
	// It is omitted while the server reports a lossy path, unless the client has had repeated losses itself
	// (journal/290-datagram-loss-recovery.md).
	maxAcknowledgementDelay = 100 * time.Millisecond
	// maxProbeTimeout ends the doubling.
	maxProbeTimeout = time.Second
	// maxProbeCount doublings take timerGranularity beyond maxProbeTimeout.
	maxProbeCount = 10
)

// roundTripEstimator smooths the time from output to its acknowledgement (RFC 9002, section 5.3).
type roundTripEstimator struct {
	smoothed, deviation, minimum time.Duration
	// While isSampling, the output before sampleOffset has been in flight since sampleTime.
	sampleTime   time.Duration
	sampleOffset uint32
	isSampling   bool
	hasSample    bool
}

func (e *roundTripEstimator) setInitialValue(roundTrip time.Duration) {
	e.smoothed, e.deviation, e.minimum = roundTrip, roundTrip/2, roundTrip
}

func (e *roundTripEstimator) startSample(now time.Duration, offset uint32) {
	if !e.isSampling {
		e.isSampling, e.sampleTime, e.sampleOffset = true, now, offset
	}
}

func (e *roundTripEstimator) handleAcknowledgement(now time.Duration, offset uint32) {
	if !e.isSampling || isBefore(offset, e.sampleOffset) {
		return
	}
	sample := now - e.sampleTime
	if e.hasSample {
		e.deviation += ((e.smoothed - sample).Abs() - e.deviation) / 4
		e.smoothed += (sample - e.smoothed) / 8
		e.minimum = min(e.minimum, sample)
	} else {
		e.setInitialValue(sample)
	}
	e.isSampling, e.hasSample = false, true
}

func (s *Stream) getProbeTimeout() time.Duration {
	timeout := s.roundTrip.smoothed + max(4*s.roundTrip.deviation, timerGranularity)
	isCongested := s.sender.congestionWindow < initialCongestionWindow/2
	isEarly := s.serverFlags&flagLossyPath != 0 && !isCongested
	if !isEarly {
		timeout += maxAcknowledgementDelay
	}
	timeout = min(timeout<<s.probeCount, maxProbeTimeout)
	// The jitter of up to a quarter is a Fibonacci hash of the connection ID, which is random, and the timer's start.
	hash := (s.codec.connectionID + uint64(s.timerStartTime)) * 0x9e3779b97f4a7c15
	timeout += timeout / 4 * time.Duration(hash>>56) >> 8
	if isEarly && s.probeCount == 0 {
		// With 1% loss each way this timeout is part of the p99. A margin below lagDelay would let a server's own
		// delay cause probes before the server clears flagLossyPath (journal/460-loss-between-machines.md).
		return min(timeout, s.roundTrip.smoothed+max(2*s.roundTrip.deviation, lagDelay))
	}
	return timeout
}

// GetProbeDeadline returns the time at which a client calls CheckTimeout at the latest, or false
// if the timer is not running. Write and HandlePacket can start it or move it forward.
func (s *Stream) GetProbeDeadline() (time.Duration, bool) {
	if s.reset != nil {
		return s.reset.deadline, true
	}
	if s.isAwaitingCoalescingDeadline() {
		return s.getCoalescingDeadline(), true
	}
	return s.timerStartTime + s.getProbeTimeout(), s.isTimerRunning
}

// StopIdleTimer stops the timer of a client that awaits neither input nor an acknowledgement.
func (s *Stream) StopIdleTimer(isAwaitingInput bool) {
	if !isAwaitingInput && s.sender.isEmpty() && !s.isCheckingPath {
		s.isTimerRunning = false
	}
}

// CheckTimeout is the client's timer. The caller has handled all packets that arrived before now. The server has
// no timer, so the client also probes for the input that its application awaits. An expiry declares no loss: the
// probe retransmits nothing, and the answer says what is missing. An error ends the connection.
func (s *Stream) CheckTimeout(now time.Duration, isAwaitingInput bool) error {
	if s.reset != nil {
		return s.checkResetTimeout(now)
	}
	s.StopIdleTimer(isAwaitingInput)
	if deadline, isRunning := s.GetProbeDeadline(); !isRunning || now < deadline {
		return nil
	}
	if s.isAwaitingCoalescingDeadline() {
		s.eventTime, s.timerStartTime = now, now
		return nil
	}
	if s.getProbeTimeout() < maxAcknowledgementDelay {
		// Most early probes are needless and get no answer. Restarting the sample would lower the estimate.
		s.pendingFlags |= flagEarlyProbe
	} else {
		// A sample runs from the last packet that its acknowledgement may answer, so it excludes the timeouts.
		s.roundTrip.sampleTime = now
	}
	s.timerStartTime, s.probeCount = now, min(s.probeCount+1, maxProbeCount)
	if s.isCheckingPath {
		return s.queuePathProbe()
	}
	s.pendingFlags |= flagProbe
	s.isOutputProbed = s.sender.hasBytesInFlight()
	return nil
}

// recordProgress restarts the timer. Only input ends the backoff, so a slow cluster gets ever fewer probes.
func (s *Stream) recordProgress(now time.Duration, hasInput bool) {
	s.isTimerRunning, s.timerStartTime = true, now
	if hasInput {
		s.isIdle, s.probeCount = s.sender.isEmpty(), 0
	}
}
