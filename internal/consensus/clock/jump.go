package clock

import "time"

// A replica cannot tell a jump of its monotonic clock from a pause. So after a long interval between two readings it
// neither logs nor announces its time, until the clocks of a majority have confirmed the interval or correctRate has
// removed it. A primary also hands over if HasJumped.

const (
	// minJump is the lower bound of the interval that HasJumped reports.
	minJump = time.Second
	// maxUncheckedInterval is the longest interval between two clock readings that counts without a confirmation.
	maxUncheckedInterval = 5 * TickInterval
)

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

// CheckPrimaryTime reports whether the primary may log and announce its time at monotonic.
func (c *Clock) CheckPrimaryTime(monotonic time.Duration) (isConfirmed bool) {
	c.recordJump(monotonic, true)
	return !c.isJumpRecorded && c.unconfirmedInterval == 0
}

func (c *Clock) recordJump(monotonic time.Duration, isPrimary bool) {
	interval := int64(monotonic - c.readTime)
	c.readTime = max(c.readTime, monotonic)
	c.isJumpRecorded = c.isJumpRecorded || isPrimary && c.HasJumped(monotonic)
	if interval <= int64(maxUncheckedInterval) || c.config.Membership.Voters.GetCount() == 1 {
		return
	}
	c.unconfirmedInterval += interval
	c.intervalEndTime = monotonic
	for index := range c.peers { // Widen the bounds of each peer's clocks, which may not have advanced at all.
		peer := &c.peers[index]
		peer.wallOffset, peer.estimateOffset = peer.wallOffset-interval, peer.estimateOffset-interval
		peer.roundTrip += interval
		peer.rate.uncertainty += interval
	}
}

// confirmInterval clears unconfirmedInterval if the clocks of a majority have advanced through it.
func (c *Clock) confirmInterval() {
	confirmationCount := 1
	for peer := range c.iterateLiveVoters {
		// A round trip that spans a jump includes it, and would confirm it.
		excludesJump := peer.rate.echoTime >= c.intervalEndTime || peer.rate.uncertainty < c.unconfirmedInterval/2
		if c.hasRateSample(peer) && excludesJump && peer.rate.lead >= -maxRateLead {
			confirmationCount++
		}
	}
	if confirmationCount >= c.config.Membership.GetMajority() {
		c.unconfirmedInterval = 0
	}
}
