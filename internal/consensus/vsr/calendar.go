package vsr

import (
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const (
	// MaxTrustedSkew is the largest difference from the wall clocks that the slew makes up for.
	MaxTrustedSkew = time.Minute
	// maxSlewPerTick is 500 ppm, the rate of the kernel's own slew: 0.45 s of a hold of 15 minutes.
	maxSlewPerTick = int64(TickInterval / 2000)
)

// wallBounds are the latest time that the wall clocks of a majority have reached, and the earliest that a
// majority has not passed. If a minority of the clocks is wrong, the true time lies between them.
type wallBounds struct {
	lower, upper int64
}

// getSkew returns the distance from calendarTime to the bounds.
func (b wallBounds) getSkew(calendarTime int64) time.Duration {
	return time.Duration(clamp(calendarTime, b.lower, b.upper) - calendarTime)
}

func (r *Replica) getWallBounds(monotonic time.Duration, wall int64) (_ wallBounds, hasLiveMajority bool) {
	clocks := append(make([]int64, 0, wire.MaxReplicaCount), wall)
	for _, peer := range r.iterateLivePeers {
		clocks = append(clocks, peer.clocks.wallOffset+int64(monotonic))
	}
	if len(clocks) < r.getMajority() {
		return wallBounds{}, false
	}
	slices.Sort(clocks)
	return wallBounds{lower: clocks[len(clocks)-r.getMajority()], upper: clocks[r.getMajority()-1]}, true
}

// GetClockSkew returns how far the wall clocks of a majority are ahead of the calendar time that offset
// gives. It is 0 without an estimate or a live majority.
func (r *Replica) GetClockSkew(offset wire.CalendarOffset) time.Duration {
	monotonic, wall := r.host.GetTime()
	bounds, hasLiveMajority := r.getWallBounds(monotonic, wall)
	if !hasLiveMajority || r.clock.view == 0 {
		return 0
	}
	return bounds.getSkew(offset.ConvertTimestamp(r.clock.offset + int64(monotonic)))
}

// GetWallClockError is GetClockSkew for the wall clock of this replica alone.
func (r *Replica) GetWallClockError(offset wire.CalendarOffset) time.Duration {
	if r.clock.view == 0 {
		return 0
	}
	monotonic, wall := r.host.GetTime()
	return time.Duration(wall - offset.ConvertTimestamp(r.clock.offset+int64(monotonic)))
}

// slewClock runs at each tick, and moves the primary's time toward wall clocks that are near it.
func (r *Replica) slewClock() {
	if !r.IsPrimary() {
		return
	}
	if skew := r.GetClockSkew(r.clock.calendarOffset); skew.Abs() <= MaxTrustedSkew {
		r.clock.offset += clamp(int64(skew), -maxSlewPerTick, maxSlewPerTick)
	}
	r.updateWallClockLead()
}

// updateWallClockLead errs toward a late time, so that a gap which starts there is never overestimated. The
// replica's own clock counts too, because delayed messages lower the bounds.
func (r *Replica) updateWallClockLead() {
	monotonic, wall := r.host.GetTime()
	if bounds, hasLiveMajority := r.getWallBounds(monotonic, wall); hasLiveMajority {
		calendarTime := r.clock.calendarOffset.ConvertTimestamp(r.clock.offset + int64(monotonic))
		r.clock.wallClockLead = time.Duration(max(bounds.upper, wall) - calendarTime)
	}
}

// CorrectCalendarTime makes the primary's next prepare set calendar time to the wall clocks of a majority.
// Logged time does not change, so every timeout keeps its duration. The prepare also settles the uncounted gaps.
func (r *Replica) CorrectCalendarTime() {
	if r.IsPrimary() {
		seconds := roundToSeconds(r.GetClockSkew(r.clock.calendarOffset))
		r.clock.calendarOffset += seconds
		r.clock.calendarStep.Cause = wire.StepCorrection
		r.clock.calendarStep.Seconds += seconds
		r.updateWallClockLead()
	}
}

// IsTimeCorrectionDue reports whether the primary has a correction that no prepare holds yet.
func (r *Replica) IsTimeCorrectionDue() bool {
	return r.IsPrimary() && r.clock.calendarStep.Cause == wire.StepCorrection
}

func roundToSeconds(skew time.Duration) wire.CalendarOffset {
	return wire.CalendarOffset(skew.Round(time.Second) / time.Second)
}
