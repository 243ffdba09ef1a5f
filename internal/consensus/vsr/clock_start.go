package vsr

import (
	"cmp"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const (
	// MaxTrustedGap is the longest time since the last op that counts if only wall clocks have measured it.
	MaxTrustedGap = 4 * time.Minute
	// maxGapError is the assumed error of an interval that synchronized wall clocks measure.
	maxGapError = 100 * time.Millisecond
)

// restoreClock gives an estimate to a restarted replica that stamped its last op since its machine's boot. Clones of
// a virtual machine share a boot ID but not an uptime, so the wall clock must measure the same gap, unless it has
// stepped on the machine that has the watermark of that op.
func (r *Replica) restoreClock(watermarkView uint64) {
	head := r.log.getHead()
	if head.BootID == 0 || head.BootID != r.BootID || r.getPrimaryOfView(head.View) != r.Index {
		return
	}
	monotonic, wall := r.host.GetTime()
	gap, wallGap := monotonic-head.Monotonic, time.Duration(wall-head.GetCalendarTime())-head.WallClockLead
	hasWallClockStepped := watermarkView >= head.View && (wallGap > gap || wallGap < -MaxTrustedSkew)
	if gap >= 0 && ((gap-wallGap).Abs() <= maxGapError || hasWallClockStepped) {
		r.clock = loggedClock{offset: head.Timestamp - int64(head.Monotonic), view: head.View}
		r.clock.omitsGap = r.hasUncommittedGap()
	}
}

func (r *Replica) hasUncommittedGap() bool {
	for op := r.commit + 1; op <= r.log.getHead().Op; op++ {
		if r.log.getHeader(op).CalendarStep.Cause == wire.StepUncountedGap {
			return true
		}
	}
	return false
}

// awaitClocks reports whether a new primary must wait before startClock. Without an estimate of its own it would lose
// the delay of its peers' messages, so it waits for prompt ones, up to Limits.FailureTicks.
func (r *Replica) awaitClocks() (mustWait bool) {
	if !r.hasLiveMajority() {
		return true
	}
	promptCount := 1
	for _, peer := range r.iterateLivePeers {
		if peer.clocks.isPrompt {
			promptCount++
		}
	}
	if promptCount >= r.getMajority() || r.getTimeView() >= max(r.log.getHead().View, 1) {
		return false
	}
	r.viewChange.clockDeadlineTick = cmp.Or(r.viewChange.clockDeadlineTick, r.tick+r.Limits.FailureTicks)
	return r.tick < r.viewChange.clockDeadlineTick
}

// startClock sets the time of a new primary, which has the latest log and a live majority.
func (r *Replica) startClock() {
	head := r.log.getHead()
	monotonic, wall := r.host.GetTime()
	bounds, _ := r.getWallBounds(monotonic, wall)
	startTime, clock := head.Timestamp, loggedClock{view: r.view, calendarOffset: head.CalendarOffset}
	estimates, gap := r.collectEstimates(monotonic), measureGap(head, bounds)
	switch {
	case len(estimates) > 0:
		// The wall clocks only choose among the estimates.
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
		clock.calendarStep = wire.CalendarStep{Cause: wire.StepUncountedGap, Seconds: seconds}
		clock.calendarOffset += seconds
		clock.omitsGap = true
	}
	clock.offset = startTime - int64(monotonic)
	r.clock = clock
	r.updateWallClockLead()
}

// collectEstimates omits those from before the view of the last op, which may have left a gap uncounted.
func (r *Replica) collectEstimates(monotonic time.Duration) (estimates []int64) {
	minView := max(r.log.getHead().View, 1)
	if r.getTimeView() >= minView {
		estimates = append(estimates, r.clock.offset+int64(monotonic))
	}
	for _, peer := range r.iterateLivePeers {
		if peer.clocks.isPrompt && peer.state.TimeView >= minView {
			estimates = append(estimates, peer.clocks.estimateOffset+int64(monotonic))
		}
	}
	return estimates
}

// measureGap returns a lower bound of the time since head by the wall clocks. It is needed when no monotonic clock
// spans the gap: after a reboot of all machines, a restart without the last primary, or a restore.
func measureGap(head *wire.PrepareHeader, bounds wallBounds) time.Duration {
	gap := time.Duration(bounds.lower - head.GetCalendarTime())
	if head.WallClockLead.Abs() > MaxTrustedSkew {
		// No slew removes the error of these two readings, so it must not end a timeout early.
		return gap - head.WallClockLead - maxGapError
	}
	// Calendar time that was slightly ahead of the wall clocks does not stay ahead.
	return gap - max(head.WallClockLead, 0)
}
