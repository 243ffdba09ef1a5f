package clientcore

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// overloadTimeout is the time without a sign of an overload after which that has ended.
const overloadTimeout = time.Second

// congestion keeps the calls of an overloaded session in its Queue. There an urgent call can pass them, and a call that
// fails is known not to be applied (journal/10080-overload-control.md).
type congestion struct {
	// windowSize, from 1 to wire.ClientMaxInFlight, is the load from which sheddable calls wait.
	windowSize float32
	// hasSpareSlot lets one request exceed the windows after a retry timeout, in case the gateway has lost replies.
	hasSpareSlot bool
	// roundReplyCount further replies precede the next reduction of windowSize to the load.
	roundReplyCount int32
	// abandonedSequences are the abandoned requests whose answer is still expected on the active connection.
	abandonedSequences []uint64
	// resumeTime is the end of the delay that the gateway has asked for when it shed a request.
	resumeTime time.Duration
	// The last overload is known to last from overloadStartTime to overloadEndTime.
	overloadStartTime, overloadEndTime time.Duration
}

// getLoad returns the number of requests that are pending, or abandoned and still in the network.
func (s *Session) getLoad() int {
	return int(s.window.pendingCount) + len(s.congestion.abandonedSequences)
}

func (s *Session) isLoadBelow(limit float32) bool {
	return float32(s.getLoad()) < limit || s.congestion.hasSpareSlot
}

func (s *Session) canSubmitSheddable(now time.Duration) bool {
	return s.isLoadBelow(s.congestion.windowSize) && now >= s.congestion.resumeTime
}

func (c *congestion) observeOverload(now time.Duration) {
	if now >= c.overloadEndTime {
		c.overloadStartTime = now
	}
	c.overloadEndTime = now + overloadTimeout
}

// observeQueueDelay handles results. The window halves or doubles within one round trip.
func (c *congestion) observeQueueDelay(now, queueDelay time.Duration, load int) {
	c.roundReplyCount = max(c.roundReplyCount-1, 0)
	if queueDelay < wire.CongestedQueueDelay {
		c.windowSize = min(c.windowSize+1, wire.ClientMaxInFlight)
		return
	}
	// The unused part is removed once per round trip, because the load falls within a burst of replies.
	if c.roundReplyCount == 0 {
		c.windowSize, c.roundReplyCount = min(c.windowSize, float32(load+1)), int32(load)
	}
	c.windowSize = max(c.windowSize-0.5, 1)
	c.observeOverload(now)
}

// keepAbandonedSlot handles the end of a request that has an unanswered copy.
func (c *congestion) keepAbandonedSlot(sequence uint64, reason error) {
	c.abandonedSequences = append(c.abandonedSequences, sequence)
	if errors.Is(reason, ErrDeadline) || errors.Is(reason, context.DeadlineExceeded) {
		c.windowSize = max(c.windowSize/2, 1)
	}
}

// releaseAbandonedSlots handles a reply. Unlike a refusal, it follows the answers to all earlier sequences.
func (c *congestion) releaseAbandonedSlots(now time.Duration, sequence uint64) {
	if len(c.abandonedSequences) == 0 {
		return
	}
	if slices.Contains(c.abandonedSequences, sequence) {
		c.observeOverload(now)
	}
	c.abandonedSequences = slices.DeleteFunc(c.abandonedSequences, func(other uint64) bool { return other <= sequence })
}

// observeRefusal handles a refusal on the active connection.
func (s *Session) observeRefusal(now time.Duration, sequence uint64, refusal *wire.Refusal) {
	c := &s.congestion
	if refusal.IsOverloaded && refusal.RetryAfter > 0 {
		c.windowSize = max(min(c.windowSize, float32(s.getLoad()))/2, 1)
		c.resumeTime = now + s.group.addJitter(refusal.RetryAfter)
		c.observeOverload(now)
	}
	c.abandonedSequences = slices.DeleteFunc(c.abandonedSequences, func(other uint64) bool { return other == sequence })
}
