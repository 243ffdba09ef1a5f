package clientcore

import (
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// The pause after a refusal doubles from minRefusalDelay to 640 ms while the session gets no results.
const (
	minRefusalDelay    = 10 * time.Millisecond
	maxRefusalExponent = 6
)

// GetLimitRefusal returns the refusal that delays the pending requests, or nil.
func (s *Session) GetLimitRefusal() *wire.Refusal { return s.limitRefusal }

func (c *Connection) handleRefusal(now time.Duration, frame wire.ClientFrame) error {
	sequence, refusal, err := wire.ParseClientRefusal(frame)
	s, w := c.session, &c.session.window
	if err != nil {
		return err
	}
	if c == s.active {
		s.progressTime, c.hasServed = now, c.hasServed || !refusal.IsOverloaded
		s.observeRefusal(now, sequence, refusal)
		if sequence == w.abandonedSequence {
			w.abandonedSequence = 0
		}
	}
	if !w.isPending(sequence) {
		return nil
	}
	request := w.getEntry(sequence)
	request.unrefusedCopyCount--
	if c != s.active { // The active connection has its own copy.
		return nil
	}
	request.unansweredCopyCount = max(request.unansweredCopyCount, 1) - 1
	isShed := refusal.IsOverloaded && refusal.RetryAfter > 0 && request.priority.IsSheddable()
	switch {
	case refusal.IsForbidden, isShed && request.unrefusedCopyCount == 0:
		s.Abandon(sequence, refusal)
	case !refusal.IsOverloaded:
		s.limitRefusal, w.cursor, w.serialEnd = refusal, min(w.cursor, sequence), w.next
		if s.resumeTime == 0 {
			s.resumeTime = now + s.group.addJitter(max(refusal.RetryAfter, minRefusalDelay<<s.refusalCount))
			incrementUpTo(&s.refusalCount, maxRefusalExponent)
		}
	case sequence < w.cursor && request.unansweredCopyCount == 0:
		// The pause lets the refusals of the rest of the pipeline arrive.
		w.cursor, s.resumeTime = sequence, max(s.resumeTime, now+s.group.addJitter(s.group.config.GapDelay))
	}
	return nil
}

// resetRefusalBackoff precedes the completion of the request with sequence, which has results.
func (s *Session) resetRefusalBackoff(sequence uint64) {
	s.refusalCount = 0
	if sequence+1 >= s.window.serialEnd {
		s.limitRefusal = nil
	}
}
