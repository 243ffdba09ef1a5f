package datagram

import "time"

// An unauthenticated reset takes effect after resetProbeCount unanswered probes. They are the lowest round-trip time
// plus resetProbeMargin apart, because the gateway answers them without the cluster.
const (
	resetProbeCount  = 3
	resetProbeMargin = 10 * time.Millisecond
)

// pendingReset is a reset that no authentic packet has refuted yet.
type pendingReset struct {
	cause      error
	probeCount int
	deadline   time.Duration
}

// HandleReset takes a client's reset packet or socket error. Whoever sees one packet can forge either, the second
// through ICMP. So it returns cause only if the connection has no authentic packet. Otherwise the stream probes the
// server, and CheckTimeout returns cause unless that answers.
func (s *Stream) HandleReset(now time.Duration, cause error) error {
	if !s.IsEncrypted() || s.GetReceivedNumber() == 0 {
		return cause
	}
	if s.reset == nil {
		s.reset = &pendingReset{cause: cause}
		s.queueResetProbe(now)
	}
	return nil
}

// HasPendingReset reports whether HandleReset has started probes that are still unanswered.
func (s *Stream) HasPendingReset() bool { return s.codec.isClient && s.reset != nil }

func (s *Stream) queueResetProbe(now time.Duration) {
	s.reset.probeCount++
	s.reset.deadline = now + min(s.roundTrip.minimum+resetProbeMargin, maxProbeTimeout)
	s.pendingFlags = s.pendingFlags&^flagEarlyProbe | flagProbe
}

func (s *Stream) checkResetTimeout(now time.Duration) error {
	switch {
	case now < s.reset.deadline:
	case s.reset.probeCount == resetProbeCount:
		return s.reset.cause
	default:
		s.queueResetProbe(now)
	}
	return nil
}
