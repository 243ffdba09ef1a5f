package clock

import "time"

// A primary cannot tell a jump of its monotonic clock from a pause. So after a long interval without a Tick it neither
// logs nor announces its time, and hands over. The interval counts as far as the estimate of a peer confirms it.

// minJump is the lower bound of the interval that HasJumped reports.
const minJump = time.Second

// HasJumped reports whether, between StartView and monotonic, an interval without a Tick has exceeded both minJump and
// Config.FailureTicks. It has a meaning only on the primary.
func (c *Clock) HasJumped(monotonic time.Duration) bool {
	// A pause can begin just before one Tick is due, and end just after another.
	return monotonic-c.continuousTime > 2*TickInterval+max(minJump, time.Duration(c.config.FailureTicks)*TickInterval)
}

// GetConfirmedTime is GetLoggedTime without an interval that may be a jump. isPrimary is as for Tick.
func (c *Clock) GetConfirmedTime(isPrimary bool) int64 {
	monotonic, _ := c.config.GetTime()
	c.recordJump(monotonic, isPrimary)
	return c.offset + int64(monotonic) - c.unconfirmedInterval
}

func (c *Clock) recordJump(monotonic time.Duration, isPrimary bool) {
	if isPrimary && !c.isJumpRecorded && c.HasJumped(monotonic) {
		c.isJumpRecorded, c.unconfirmedInterval = true, int64(monotonic-c.continuousTime)
	}
}

// confirmInterval removes from offset the part of unconfirmedInterval that the estimate of peer lacks. Otherwise
// StartView would let the wall clocks decide, and a wall clock jumps with its machine's monotonic clock.
func (c *Clock) confirmInterval(peer *peerClocks) {
	if peer.hasShortRoundTrip && peer.timeView >= c.view {
		c.offset = clamp(peer.estimateOffset+peer.roundTrip, c.offset-c.unconfirmedInterval, c.offset)
		c.unconfirmedInterval = 0
	}
}
