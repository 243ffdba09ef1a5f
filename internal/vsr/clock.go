package vsr

import (
	"time"

	"github.com/palomar-seats/packlog/internal/wire"
)

// Logged time advances with the monotonic clock of the primary, so no step of a wall clock ends or
// prolongs a timeout. Backups follow the primary's time, and the next primary continues from their
// estimates (clock_start.go). The monotonic clocks of a majority correct the primary's rate. The wall
// clocks only remove small errors slowly, and determine calendar time (calendar.go).

// maxClockDelay is the delay beyond which a message says nothing of a clock. It bounds each correction.
const maxClockDelay = int64(250 * time.Millisecond)

// loggedClock is a replica's estimate of logged time.
type loggedClock struct {
	// offset is the estimate minus the monotonic time.
	offset int64
	// view is the last one whose primary set offset. It is 0 if the replica has no estimate.
	view uint64
	// calendarOffset and wallClockLead go into the primary's next prepare.
	calendarOffset wire.CalendarOffset
	wallClockLead  time.Duration
}

// peerClocks holds the clocks of a peer minus the local monotonic time. The delay of its last message
// makes them underestimates.
type peerClocks struct {
	wallOffset, estimateOffset int64
	rate                       rateSample
}

// rateSample is the primary's last comparison of a backup's monotonic clock with its own.
type rateSample struct {
	view, incarnation uint64
	tick              int
	monotonicOffset   int64
	// lead is how much further the backup's clock has advanced than logged time, up to maxClockDelay.
	lead int64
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
}

func (r *Replica) describeClocks(state *wire.ReplicaState) {
	monotonic, wall := r.host.GetTime()
	state.Clock, state.Monotonic = wall, monotonic
	state.TimeEstimate, state.TimeView = r.clock.offset+int64(monotonic), r.clock.view
}

// observeClocks takes the latest state of the peer at index, which arrived at the local time monotonic.
func (r *Replica) observeClocks(index int, state *wire.ReplicaState, monotonic time.Duration) {
	clocks := &r.peers[index].clocks
	clocks.wallOffset, clocks.estimateOffset = state.Clock-int64(monotonic), state.TimeEstimate-int64(monotonic)
	// A backup's estimate is the primary's time less one delay, so on the primary this is a round trip.
	isLate := state.TimeView == r.clock.view && r.clock.offset-clocks.estimateOffset > maxClockDelay
	if isLate || state.TimeView == 0 || state.TimeView < r.clock.view {
		return
	}
	if state.TimeView == state.View && state.Status == wire.StatusNormal && index == r.getPrimaryOfView(state.View) {
		r.clock.offset, r.clock.view = clocks.estimateOffset, state.View
	} else if r.IsPrimary() && state.TimeView == r.view && clocks.rate.tick != r.tick {
		r.sampleRate(&r.peers[index], int64(state.Monotonic-monotonic))
		r.correctRate()
	}
}

func (r *Replica) hasRateSample(peer *peer) bool {
	sample := &peer.clocks.rate
	return sample.view == r.view && sample.incarnation == peer.state.Incarnation &&
		r.tick-sample.tick <= r.Limits.FailureTicks
}

func (r *Replica) sampleRate(peer *peer, monotonicOffset int64) {
	sample := rateSample{view: r.view, incarnation: peer.state.Incarnation, tick: r.tick, monotonicOffset: monotonicOffset}
	if previous := &peer.clocks.rate; r.hasRateSample(peer) {
		sample.lead = clamp(previous.lead+monotonicOffset-previous.monotonicOffset, -maxClockDelay, maxClockDelay)
	}
	peer.clocks.rate = sample
}

// correctRate makes logged time advance as far as the monotonic clocks of a majority have. A correction
// forward also needs the wall clocks, because a message that is less delayed than the last looks the same.
func (r *Replica) correctRate() {
	leads := make([]int64, 1, wire.MaxReplicaCount)
	for _, peer := range r.iteratePeers {
		if r.hasRateSample(peer) {
			leads = append(leads, peer.clocks.rate.lead)
		}
	}
	correction := selectReached(leads, r.getMajority())
	if correction > 0 {
		skew := r.GetClockSkew(r.clock.calendarOffset)
		if skew > MaxTrustedSkew {
			skew = 0 // Wall clocks that have stepped ahead would confirm every correction.
		}
		correction = clamp(int64(skew), 0, correction)
	}
	r.clock.offset += correction
	for _, peer := range r.iteratePeers {
		peer.clocks.rate.lead -= correction
	}
}

func clamp(value, low, high int64) int64 { return min(max(value, low), high) }
