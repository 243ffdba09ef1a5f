package clock

import "time"

// A primary cannot tell a jump of its monotonic clock from a pause. So after a long interval without a Tick it neither
// logs nor announces its time, and hands over. StartView then counts the interval if the other clocks confirm it.

// minJump is the lower bound of the interval that HasJumped reports.
const minJump = time.Second

// HasJumped reports whether, between StartView and monotonic, an interval without a Tick has exceeded both minJump and
// Config.FailureTicks. It has a meaning only on the primary.
func (c *Clock) HasJumped(monotonic time.Duration) bool {
	// A pause can begin just before one Tick is due, and end just after another.
	return monotonic-c.continuousTime > 2*TickInterval+max(minJump, time.Duration(c.config.FailureTicks)*TickInterval)
}
