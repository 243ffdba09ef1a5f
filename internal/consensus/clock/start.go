package clock

import (
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const (
	// MaxTrustedGap is the longest time since the last op that counts if only wall clocks have measured it.
	MaxTrustedGap = 4 * time.Minute
	// maxGapError is the assumed error of an interval that synchronized wall clocks measure.
	maxGapError = 100 * time.Millisecond
	// maxEstimateDelay is the longest round trip at which a peer's estimate is preferred to the wall clocks.
	maxEstimateDelay = 500 * time.Millisecond
)

// RestoreEstimate continues from head if this replica stamped it under the same BootID. Clones of a virtual machine
// share a boot ID but not an uptime, so wallGap must match gap within maxGapError. A stepped wall clock is accepted
// only if watermarkView shows that head was written on this machine.
func (c *Clock) RestoreEstimate(head *wire.PrepareHeader, watermarkView uint64, hasUncommittedGap bool) {
	if head.BootID == 0 || head.BootID != c.config.BootID || !c.config.Membership.HasView(head.View) ||
		c.config.Index != c.config.Membership.GetPrimary(head.View) {
		return
	}
	monotonic, wall := c.config.GetTime()
	gap, wallGap := monotonic-head.Monotonic, time.Duration(wall-head.GetCalendarTime())-head.WallClockLead
	hasWallClockStepped := watermarkView >= head.View && (wallGap > gap || wallGap < -MaxTrustedSkew)
	if gap >= 0 && ((gap-wallGap).Abs() <= maxGapError || hasWallClockStepped) {
		c.estimate = estimate{offset: head.Timestamp - int64(head.Monotonic), view: head.View}
		c.omitsGap = hasUncommittedGap
	}
}

// ExportEstimate returns the argument for ImportEstimate in the replica's next process, without its HistoryID.
func (c *Clock) ExportEstimate(commitView uint64) wire.TimeEstimate {
	return wire.TimeEstimate{BootID: c.config.BootID, Offset: c.offset, View: c.getTimeView(commitView)}
}

// ImportEstimate continues from an estimate that this machine's memory has kept, unless the present one is later.
func (c *Clock) ImportEstimate(stored wire.TimeEstimate) {
	if stored.BootID != 0 && stored.BootID == c.config.BootID && stored.View >= max(c.view, 1) {
		c.estimate = estimate{offset: stored.Offset, view: stored.View}
	}
}

// HasPreciseStart reports whether StartView would lose no more than a short round trip of logged time. The local clock
// must have no unconfirmed interval. Either this replica has an estimate from the view of head or later, or a majority
// has short round trips and no peer withholds its estimate.
func (c *Clock) HasPreciseStart(head *wire.PrepareHeader, commitView uint64) bool {
	monotonic, _ := c.config.GetTime()
	c.recordJump(monotonic, false)
	preciseCount, isEstimateWithheld := 1, false
	for peer := range c.iterateLiveVoters {
		isEstimateWithheld = isEstimateWithheld || peer.isEstimateWithheld
		if c.hasShortRoundTrip(peer) {
			preciseCount++
		}
	}
	hasOwnEstimate := c.getTimeView(commitView) >= max(head.View, 1)
	return c.unconfirmedInterval == 0 &&
		(hasOwnEstimate || preciseCount >= c.config.Membership.GetMajority() && !isEstimateWithheld)
}

// StartView sets the time of a new primary, which has the latest log and a live majority.
func (c *Clock) StartView(view uint64, head *wire.PrepareHeader, commitView uint64) {
	monotonic, wall := c.config.GetTime()
	c.recordJump(monotonic, false)
	bounds, _ := c.getWallBounds(monotonic, wall)
	startTime, next := head.Timestamp, estimate{view: view, firstView: view, calendarOffset: head.CalendarOffset}
	estimates, gap := c.collectEstimates(monotonic, max(head.View, 1), commitView), measureGap(head, bounds)
	if len(estimates) == 0 { // The only clock that has kept running may have missed the last views.
		estimates = c.collectEstimates(monotonic, max(head.GetFirstTimeView(), 1), commitView)
	}
	switch {
	case len(estimates) > 0:
		next.firstView = head.GetFirstTimeView()
		// wallTime counts only within the range of the estimates.
		wallTime := bounds.lower - head.CalendarOffset.ConvertTimestamp(int64(head.WallClockLead))
		startTime = max(clamp(wallTime, slices.Min(estimates), slices.Max(estimates)), head.Timestamp)
	case head.Timestamp == 0:
		startTime = bounds.lower
	case gap >= -MaxTrustedSkew && gap <= MaxTrustedGap:
		startTime += int64(max(gap, 0))
	default:
		// The wall clocks may be wrong, so only calendar time follows them. The state machine neither confirms nor
		// resells the holds that the gap may have ended.
		seconds := roundToSeconds(bounds.getSkew(head.GetCalendarTime()))
		next.calendarStep = wire.CalendarStep{Cause: wire.StepUncountedGap, Seconds: seconds}
		next.calendarOffset += seconds
		next.omitsGap = true
	}
	next.offset = startTime - int64(monotonic)
	c.adoptEstimate(next)
	c.continuousTime = monotonic
	c.hasLeadSinceStart = len(estimates) == 0 ||
		head.WallClockLead > minMinorityLead && head.Flags&wire.PrepareMinorityLead == 0
	c.updateWallClockLead()
}

// collectEstimates omits those from before minView, which may have started from the wall clocks.
func (c *Clock) collectEstimates(monotonic time.Duration, minView, commitView uint64) (estimates []int64) {
	hasOwnEstimate, ownOffset := c.getTimeView(commitView) >= minView, c.offset-c.unconfirmedInterval
	if hasOwnEstimate {
		estimates = append(estimates, ownOffset+int64(monotonic), c.offset+int64(monotonic))
	}
	var delayedEstimates []int64
	for peer := range c.iterateLiveVoters {
		switch earliest := peer.estimateOffset + int64(monotonic); {
		case peer.timeView < minView || !peer.hasRoundTrip:
		case hasOwnEstimate: // The delay of a message is no reason to depart from it.
			estimates = append(estimates, clamp(estimates[0], earliest, earliest+peer.roundTrip))
		case c.hasShortRoundTrip(peer):
			estimates = append(estimates, earliest)
		case peer.roundTrip <= int64(maxEstimateDelay):
			delayedEstimates = append(delayedEstimates, earliest)
		}
	}
	if len(estimates) == 0 {
		return delayedEstimates
	}
	return estimates
}

// measureGap returns a lower bound of the time since head by the wall clocks. It is needed when no monotonic clock
// spans the gap: after a reboot of all running machines, or a restore.
func measureGap(head *wire.PrepareHeader, bounds wallBounds) time.Duration {
	gap, lead := time.Duration(bounds.lower-head.GetCalendarTime()), head.WallClockLead
	if head.Flags&wire.PrepareMinorityLead != 0 && bounds.earliest != 0 {
		// Some clock had no lead, so the earliest one overestimates nothing.
		lead = min(lead, time.Duration(bounds.lower-bounds.earliest)+maxGapError)
	}
	if lead.Abs() > MaxTrustedSkew {
		// The slew is off beyond MaxTrustedSkew, so an overestimate would remain and end timeouts early.
		return gap - lead - maxGapError
	}
	// A negative lead is not added back, so calendar time does not stay ahead of the wall clocks.
	return gap - max(lead, 0)
}
