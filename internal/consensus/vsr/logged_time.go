package vsr

import (
	"cmp"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// GetLoggedTime returns the present logged time. On a backup it is an estimate. After a pause of the primary it
// omits that pause until a peer confirms it.
func (r *Replica) GetLoggedTime() int64 { return r.clock.GetConfirmedTime(r.IsPrimary()) }

// hasClockJumped reports whether the replica is a primary that must hand over for its clock at the monotonic time now.
func (r *Replica) hasClockJumped(now time.Duration) bool {
	return r.IsPrimary() && r.clock.HasJumped(now)
}

// ExportTimeEstimate returns what the owner keeps in the machine's memory after each Tick.
func (r *Replica) ExportTimeEstimate() wire.TimeEstimate {
	estimate := r.clock.ExportEstimate(r.GetCommittedHeader().View)
	estimate.HistoryID = r.GetHistoryID()
	return estimate
}

// ImportTimeEstimate takes the last ExportTimeEstimate of the previous process, directly after NewReplica.
func (r *Replica) ImportTimeEstimate(estimate wire.TimeEstimate) {
	if estimate.HistoryID == r.GetHistoryID() {
		r.clock.ImportEstimate(estimate)
	}
}

// GetClockErrors returns how far the wall clocks of a majority, and that of this replica, are ahead of the committed
// calendar time. Each is 0 while it is unknown.
func (r *Replica) GetClockErrors() (majoritySkew, ownError time.Duration) {
	offset := r.GetCommittedHeader().CalendarOffset
	return r.clock.GetClockSkew(offset), r.clock.GetWallClockError(offset)
}

// CorrectCalendarTime is clock.Clock.CorrectCalendarTime on the primary, and does nothing on a backup.
func (r *Replica) CorrectCalendarTime() {
	if r.IsPrimary() {
		r.clock.CorrectCalendarTime()
	}
}

// IsTimeCorrectionDue reports whether the primary has a correction that no prepare holds yet.
func (r *Replica) IsTimeCorrectionDue() bool { return r.IsPrimary() && r.clock.IsCorrectionDue() }

func (r *Replica) hasUncommittedGap() bool {
	for op := r.commit + 1; op <= r.log.getHead().Op; op++ {
		if r.log.getHeader(op).CalendarStep.Cause == wire.StepUncountedGap {
			return true
		}
	}
	return false
}

// awaitClocks reports whether a new primary must wait before it starts its clock. It needs a live majority, and waits
// up to Limits.FailureTicks for clock.Clock.HasPreciseStart.
func (r *Replica) awaitClocks() (mustWait bool) {
	if !r.hasLiveMajority() {
		return true
	}
	if r.clock.HasPreciseStart(r.log.getHead(), r.GetCommittedHeader().View) {
		return false
	}
	r.viewChange.clockDeadlineTick = cmp.Or(r.viewChange.clockDeadlineTick, r.tick+r.Limits.FailureTicks)
	return r.tick < r.viewChange.clockDeadlineTick
}
