package clock

import (
	"math"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const (
	// MaxTrustedSkew is the largest difference from the wall clocks that the slew makes up for.
	MaxTrustedSkew = time.Minute
	// minMinorityLead exceeds the delays of messages, which separate the bounds of synchronized clocks.
	minMinorityLead = time.Second
	// MaxSlewPerTick is 500 ppm, the rate of the kernel's own slew: 0.45 s of a hold of 15 minutes.
	MaxSlewPerTick = int64(TickInterval / 2000)
)

// wallBounds are the latest time that the wall clocks of a majority have reached, and the earliest that a
// majority has not passed. If a minority of the clocks is wrong, the true time lies between them.
type wallBounds struct {
	lower, upper int64
	// earliest is the lowest clock of all voters, or 0 unless each is live.
	earliest int64
}

// getSkew returns the distance from calendarTime to the bounds.
func (b wallBounds) getSkew(calendarTime int64) time.Duration {
	return time.Duration(clamp(calendarTime, b.lower, b.upper) - calendarTime)
}

func (c *Clock) getWallBounds(monotonic time.Duration, wall int64) (_ wallBounds, hasLiveMajority bool) {
	clocks := append(make([]int64, 0, wire.MaxMemberCount), wall)
	for peer := range c.iterateLiveVoters {
		clocks = append(clocks, peer.wallOffset+int64(monotonic))
	}
	if len(clocks) < c.config.Membership.GetMajority() {
		return wallBounds{}, false
	}
	slices.Sort(clocks)
	majority := c.config.Membership.GetMajority()
	bounds := wallBounds{lower: clocks[len(clocks)-majority], upper: clocks[majority-1]}
	if len(clocks) >= c.config.Membership.Voters.GetCount() {
		bounds.earliest = clocks[0]
	}
	return bounds, true
}

// GetClockSkew returns how far the wall clocks of a majority are ahead of the calendar time that offset
// gives. It is 0 without an estimate or a live majority.
func (c *Clock) GetClockSkew(offset wire.CalendarOffset) time.Duration {
	monotonic, wall := c.config.GetTime()
	bounds, hasLiveMajority := c.getWallBounds(monotonic, wall)
	if !hasLiveMajority || c.view == 0 {
		return 0
	}
	return bounds.getSkew(offset.ConvertTimestamp(c.offset + int64(monotonic)))
}

// GetWallClockError is GetClockSkew for the wall clock of this replica alone.
func (c *Clock) GetWallClockError(offset wire.CalendarOffset) time.Duration {
	if c.view == 0 {
		return 0
	}
	monotonic, wall := c.config.GetTime()
	return time.Duration(wall - offset.ConvertTimestamp(c.offset+int64(monotonic)))
}

// slewTowardWallClocks changes offset by at most MaxSlewPerTick, and only if the skew is within MaxTrustedSkew.
func (c *Clock) slewTowardWallClocks() {
	if skew := c.GetClockSkew(c.calendarOffset); skew.Abs() <= MaxTrustedSkew {
		slew := clamp(int64(skew), -MaxSlewPerTick, MaxSlewPerTick)
		c.offset, c.totalSlew = c.offset+slew, c.totalSlew+time.Duration(slew)
	}
	c.updateWallClockLead()
}

// updateWallClockLead uses the later of bounds.upper and the local wall clock, because delayed messages lower the
// bounds. The round trips limit that allowance, so a fast local clock does not count.
// With a wallClockLead that is not too low, measureGap never overestimates a gap.
func (c *Clock) updateWallClockLead() {
	monotonic, wall := c.config.GetTime()
	if bounds, hasLiveMajority := c.getWallBounds(monotonic, wall); hasLiveMajority {
		calendarTime := c.calendarOffset.ConvertTimestamp(c.offset + int64(monotonic))
		upper := max(bounds.upper, min(wall, c.getMaxUpperBound(monotonic, wall)))
		c.wallClockLead = time.Duration(upper - calendarTime)
		hasLead, lowerLead := c.wallClockLead > minMinorityLead, time.Duration(bounds.lower-calendarTime)
		c.hasLeadSinceStart = c.hasLeadSinceStart && hasLead
		// If bounds.lower is far before calendarTime, that clock is the wrong one, and the lead is real.
		c.isMinorityLead = hasLead && !c.hasLeadSinceStart && lowerLead <= maxGapError && lowerLead >= -minMinorityLead
	}
}

// getMaxUpperBound returns wallBounds.upper for the longest possible delay of each peer's last message.
func (c *Clock) getMaxUpperBound(monotonic time.Duration, wall int64) int64 {
	clocks := append(make([]int64, 0, wire.MaxMemberCount), wall)
	for peer := range c.iterateLiveVoters {
		if peer.hasRoundTrip {
			clocks = append(clocks, peer.wallOffset+int64(monotonic)+peer.roundTrip)
		}
	}
	if len(clocks) < c.config.Membership.GetMajority() {
		return math.MaxInt64
	}
	slices.Sort(clocks)
	return clocks[c.config.Membership.GetMajority()-1]
}

// CorrectCalendarTime makes the primary's next prepare set calendar time to the wall clocks of a majority.
// Logged time does not change, so every timeout keeps its duration. The prepare also settles the uncounted gaps.
func (c *Clock) CorrectCalendarTime() {
	seconds := roundToSeconds(c.GetClockSkew(c.calendarOffset))
	c.calendarOffset += seconds
	c.calendarStep.Cause = wire.StepCorrection
	c.calendarStep.Seconds += seconds
	c.updateWallClockLead()
}

// IsCorrectionDue reports whether the primary has a correction that no prepare holds yet.
func (c *Clock) IsCorrectionDue() bool {
	return c.calendarStep.Cause == wire.StepCorrection
}

func roundToSeconds(skew time.Duration) wire.CalendarOffset {
	return wire.CalendarOffset(skew.Round(time.Second) / time.Second)
}
