package datagram

import "time"

// Nagle's algorithm still sends one partial packet per round trip, and a server's full socket ends the growth of that
// round trip. So the client of a saturated server also spaces its partial packets by a multiple of the queueing delay
// (journal/bugs/708-datagram-latency-bounds.md).
const (
	coalescingDelayFactor = 8
	maxCoalescingDelay    = saturationDuration
	// A client without a pipelined write for pipeliningTimeout awaits each reply, so no request would join a held one.
	pipeliningTimeout = time.Second
)

// getCoalescingDeadline returns the time before which a client sends no partial packet.
func (s *Stream) getCoalescingDeadline() time.Duration {
	if s.serverFlags&flagSaturated == 0 || s.payloadTime >= s.pipeliningEndTime {
		return 0
	}
	queueingDelay := s.roundTrip.smoothed - s.roundTrip.minimum - lagDelay
	return s.payloadTime + min(coalescingDelayFactor*queueingDelay, maxCoalescingDelay)
}

// isAwaitingCoalescingDeadline reports whether output is held although no acknowledgement will release it.
func (s *Stream) isAwaitingCoalescingDeadline() bool {
	return s.eventTime < s.getCoalescingDeadline() && !s.sender.hasBytesInFlight() && !s.sender.isEmpty()
}
