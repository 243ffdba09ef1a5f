package simulator

import (
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const (
	// maxTimeoutShortening is by how much a timeout may end early, in true time.
	maxTimeoutShortening = 500 * time.Millisecond
	// maxTimeoutProlongation is by how much it may end late if the primary stays the same or no clock is wrong.
	maxTimeoutProlongation = time.Second
)

// timeOracle compares logged time with true time. Every hold, session and key expires after a fixed
// interval of logged time, so a bound on all intervals between committed ops bounds them all.
type timeOracle struct {
	// leads holds, for each prepare, its logged time minus the true time of its creation.
	leads map[wire.Checksum]time.Duration
	// calendarOffsets holds the offset of each prepare.
	calendarOffsets map[wire.Checksum]wire.CalendarOffset
	// minLead is the lowest lead of a committed op, and maxLead the highest: with hadWrongClock, of those in view.
	minLead, maxLead time.Duration
	view             uint64
	// hadWrongClock says that any wall clock has been wrong, and hadCommonClockError that a majority has.
	hadWrongClock, hadCommonClockError bool
	// hasAdoptedCommonError says that a prepare may have taken its time from those clocks since.
	hasAdoptedCommonError bool
}

// recordPrepare takes a prepare that is created at the simulated time now.
func (o *timeOracle) recordPrepare(prepare *wire.Prepare, now time.Duration) {
	if o.leads == nil {
		o.leads, o.calendarOffsets = map[wire.Checksum]time.Duration{}, map[wire.Checksum]wire.CalendarOffset{}
	}
	trueTime := startWallTime + now
	lead := time.Duration(prepare.Timestamp) - trueTime
	o.leads[prepare.Checksum], o.calendarOffsets[prepare.Checksum] = lead, prepare.CalendarOffset
	// Only the first op and a change of the offset take the time from the wall clocks.
	if o.hadCommonClockError && (prepare.Op == 1 || prepare.CalendarOffset != o.calendarOffsets[prepare.Parent]) {
		o.hasAdoptedCommonError = true
	}
	if o.hasAdoptedCommonError {
		return
	}
	// Each op may add a nanosecond to keep the timestamps increasing.
	maxLead := maxClockError + time.Duration(prepare.Op)
	if lead > maxLead {
		failf("op %d has a timestamp %v ahead of the true time, which no majority of clocks has set", prepare.Op, lead)
	}
	if prepare.CalendarOffset != 0 {
		maxLead += time.Second / 2 // The offset is rounded to seconds.
	}
	calendarLead := time.Duration(prepare.GetCalendarTime()) - trueTime
	if calendarLead < -wrongClockOffset-time.Hour {
		failf("op %d has calendar time %d, which comes from no clock", prepare.Op, prepare.GetCalendarTime())
	}
	if calendarLead > maxLead {
		failf("op %d has a calendar time %v ahead of the true time, which no majority of clocks has set",
			prepare.Op, calendarLead)
	}
}

// checkCommitted takes the committed prepares in order.
func (o *timeOracle) checkCommitted(prepare *wire.Prepare) {
	lead := o.leads[prepare.Checksum]
	if prepare.Op == 1 {
		o.minLead, o.maxLead = lead, lead
	}
	if prepare.View != o.view && o.hadWrongClock {
		o.maxLead = lead
	}
	o.view = prepare.View
	o.minLead, o.maxLead = min(o.minLead, lead), max(o.maxLead, lead)
	if lead-o.minLead > maxTimeoutShortening {
		failf("logged time has gained %v on the true time by op %d, so timeouts end early", lead-o.minLead, prepare.Op)
	}
	if o.maxLead-lead > maxTimeoutProlongation {
		failf("logged time has lost %v in view %d by op %d, so timeouts end late", o.maxLead-lead, o.view, prepare.Op)
	}
}
