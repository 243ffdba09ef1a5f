package vsr

import (
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// Logged time advances with the monotonic clock of the primary, so no step of a wall clock ends or
// prolongs a timeout. Backups follow the primary's time, and the next primary continues from their
// estimates (clock_start.go). The monotonic clocks of a majority correct the primary's rate (clock_rate.go).
// The wall clocks only remove small errors slowly, and determine calendar time (calendar.go).

// loggedClock is a replica's estimate of logged time.
type loggedClock struct {
	// offset is the estimate minus the monotonic time.
	offset int64
	// view is the last one whose primary set offset. It is 0 if the replica has no estimate.
	view uint64
	// omitsGap says that this replica has started view with an uncounted gap.
	omitsGap bool
	// calendarOffset, calendarStep and wallClockLead go into the primary's next prepare.
	calendarOffset wire.CalendarOffset
	calendarStep   wire.CalendarStep
	wallClockLead  time.Duration
}

// peerClocks holds the clocks of a peer minus the local monotonic time. The delay of its last message
// makes them underestimates.
type peerClocks struct {
	wallOffset, estimateOffset int64
	// isPrompt says that the round trip was at most half of the failure timeout. Only then is the estimate used.
	isPrompt bool
	rate     rateSample
}

// GetLoggedTime returns the present logged time. On a backup it is an estimate.
func (r *Replica) GetLoggedTime() int64 {
	monotonic, _ := r.host.GetTime()
	return r.clock.offset + int64(monotonic)
}

// stampPrepare sets the time of the primary's next prepare.
func (r *Replica) stampPrepare(header, parent *wire.PrepareHeader) {
	monotonic, _ := r.host.GetTime()
	header.Timestamp = max(r.clock.offset+int64(monotonic), parent.Timestamp+1)
	header.PrepareClock = wire.PrepareClock{
		CalendarOffset: r.clock.calendarOffset,
		WallClockLead:  r.clock.wallClockLead,
		BootID:         r.BootID,
		Monotonic:      monotonic,
	}
	if header.RulesVersion >= wire.RulesVersion2 {
		header.CalendarStep = r.clock.calendarStep
	}
	r.clock.calendarStep = wire.CalendarStep{}
}

// getTimeView returns the view of the estimate that a new primary may use, or 0. An estimate that omits a gap is
// usable once the prepare with the gap's wire.CalendarStep is committed.
func (r *Replica) getTimeView() uint64 {
	if r.clock.omitsGap && r.GetCommittedHeader().View < r.clock.view {
		return 0
	}
	return r.clock.view
}

func (r *Replica) describeClocks(state *wire.ReplicaState) {
	monotonic, wall := r.host.GetTime()
	state.Clock, state.Monotonic = wall, monotonic
	state.TimeEstimate, state.TimeView = r.clock.offset+int64(monotonic), r.getTimeView()
}

// observeClocks takes the latest state of the peer at index, which arrived at the local time monotonic.
func (r *Replica) observeClocks(index int, state *wire.ReplicaState, monotonic time.Duration) {
	clocks := &r.peers[index].clocks
	clocks.wallOffset, clocks.estimateOffset = state.Clock-int64(monotonic), state.TimeEstimate-int64(monotonic)
	// The delay of the message is between 0 and the round trip, so each offset is known within that interval.
	echo := state.Echoes[r.Index]
	roundTrip := int64(max(monotonic-echo.SendTime-echo.HoldTime, 0))
	clocks.isPrompt = echo != (wire.Echo{}) && echo.SendTime <= monotonic &&
		roundTrip <= int64(r.Limits.FailureTicks)*int64(TickInterval)/2
	if !clocks.isPrompt || state.TimeView != state.View || state.TimeView < max(r.clock.view, 1) {
		return
	}
	if state.Status == wire.StatusNormal && index == r.getPrimaryOfView(state.View) {
		r.followPrimaryClock(state.View, clocks.estimateOffset, clocks.estimateOffset+roundTrip)
	} else if r.IsPrimary() && state.TimeView == r.view && clocks.rate.tick != r.tick {
		minOffset := int64(state.Monotonic - monotonic)
		r.sampleRate(&r.peers[index], minOffset, minOffset+roundTrip)
		r.correctRate()
	}
}

// followPrimaryClock changes the estimate only if it is outside the bounds that a message from the primary of view
// gives, so a delayed message does not set it back.
func (r *Replica) followPrimaryClock(view uint64, minOffset, maxOffset int64) {
	offset := clamp(r.clock.offset, minOffset, maxOffset)
	if r.clock.view == 0 || r.clock.view != view && offset != r.clock.offset {
		offset = minOffset
	}
	r.clock = loggedClock{offset: offset, view: view}
}

func clamp(value, low, high int64) int64 { return min(max(value, low), high) }
