package vsr

import (
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/wire"
)

// restoreClock gives an estimate to a restarted replica that stamped its last op since its machine's boot.
func (r *Replica) restoreClock() {
	head := r.log.getHead()
	if head.BootID != 0 && head.BootID == r.BootID && r.getPrimaryOfView(head.View) == r.Index {
		r.clock = loggedClock{offset: head.Timestamp - int64(head.Monotonic), view: head.View}
	}
}

// startClock sets the time of a new primary, which has the latest log and a live majority.
func (r *Replica) startClock() {
	head := r.log.getHead()
	monotonic, wall := r.host.GetTime()
	bounds, _ := r.getWallBounds(monotonic, wall)
	startTime, calendarOffset := bounds.lower, head.CalendarOffset
	if estimates := r.collectEstimates(monotonic); len(estimates) > 0 {
		// The wall clocks only choose among the estimates.
		wallTime := bounds.lower - calendarOffset.ConvertTimestamp(int64(head.WallClockLead))
		startTime = max(clamp(wallTime, slices.Min(estimates), slices.Max(estimates)), head.Timestamp)
	} else if head.Timestamp != 0 {
		startTime, calendarOffset = bridgeUnmeasuredGap(head, bounds)
	}
	r.clock = loggedClock{offset: startTime - int64(monotonic), view: r.view, calendarOffset: calendarOffset}
	r.updateWallClockLead()
}

// collectEstimates omits those from before the view of the last op, which may have left a gap uncounted.
func (r *Replica) collectEstimates(monotonic time.Duration) (estimates []int64) {
	minView := max(r.log.getHead().View, 1)
	if r.clock.view >= minView {
		estimates = append(estimates, r.clock.offset+int64(monotonic))
	}
	for _, peer := range r.iterateLivePeers {
		if peer.state.TimeView >= minView {
			estimates = append(estimates, peer.clocks.estimateOffset+int64(monotonic))
		}
	}
	return estimates
}

// bridgeUnmeasuredGap continues after head when no monotonic clock has run since: after a reboot of all
// machines, a restore or an upgrade from release 2d8a5a7. A long gap cannot be told from wall clocks that are
// wrong, so it moves only calendar time, and every timeout keeps what remained of it at head.
func bridgeUnmeasuredGap(head *wire.PrepareHeader, bounds wallBounds) (int64, wire.CalendarOffset) {
	lead := head.WallClockLead
	if lead >= -MaxTrustedSkew {
		lead = max(lead, 0) // Calendar time that was slightly ahead of the wall clocks does not stay ahead.
	}
	if gap := time.Duration(bounds.lower-head.GetCalendarTime()) - lead; gap.Abs() <= MaxTrustedSkew {
		return head.Timestamp + int64(max(gap, 0)), head.CalendarOffset
	}
	return head.Timestamp, head.CalendarOffset + roundToSeconds(bounds.getSkew(head.GetCalendarTime()))
}
