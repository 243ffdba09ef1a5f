package clock

import "time"

// A primary cannot tell a jump of its monotonic clock from a pause. So after a long interval without a Tick it neither
// logs nor announces its time, and hands over. The interval counts as far as the estimate of a peer confirms it.
// After a shorter interval it keeps its role, and only waits for that estimate.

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
	interval := monotonic - c.readTime
	c.readTime = max(c.readTime, monotonic)
	if !isPrimary || c.isJumpRecorded {
		return
	}
	c.isJumpRecorded = c.HasJumped(monotonic)
	if c.isJumpRecorded || interval > maxUncheckedInterval && c.config.ReplicaCount > 1 {
		if c.unconfirmedInterval == 0 {
			c.confirmationDeadlineTick = c.tick + c.config.FailureTicks
		}
		c.unconfirmedInterval += int64(max(interval, 0))
		c.intervalEndTime = monotonic
	}
}

// expireConfirmation counts a short interval after Config.FailureTicks, because peers on slow links have no estimate.
func (c *Clock) expireConfirmation() {
	if !c.isJumpRecorded && c.tick >= c.confirmationDeadlineTick {
		c.unconfirmedInterval = 0
	}
}

// confirmInterval removes from offset the part of unconfirmedInterval that the estimate of peer lacks. Otherwise
// StartView would let the wall clocks decide, and a wall clock jumps with its machine's monotonic clock.
func (c *Clock) confirmInterval(peer *peerClocks, echoSendTime time.Duration) {
	// A round trip that spans a jump includes it, and would confirm it.
	excludesJump := echoSendTime >= c.intervalEndTime || peer.roundTrip < c.unconfirmedInterval/2
	if peer.hasShortRoundTrip && excludesJump && peer.timeView >= c.view {
		c.offset = clamp(peer.estimateOffset+peer.roundTrip, c.offset-c.unconfirmedInterval, c.offset)
		c.unconfirmedInterval = 0
	}
}
