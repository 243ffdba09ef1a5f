// Package clock keeps one replica's estimate of logged time and calendar time. It has no I/O or goroutine.
//
// Logged time advances with the monotonic clock of the primary, so no step of a wall clock ends or
// prolongs a timeout. Backups follow the primary's time, and the next primary continues from their
// estimates (start.go). The monotonic clocks of a majority correct each replica's rate and jumps (rate.go, jump.go).
// The wall clocks only remove small errors slowly, and determine calendar time (calendar.go).
package clock

import (
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// TickInterval is the time between two calls of Clock.Tick.
const TickInterval = 10 * time.Millisecond

// maxSlewWithinTimeViews is the slew of one view after which the estimates from earlier views are too imprecise.
const maxSlewWithinTimeViews = time.Second

// withheldEstimate is the TimeEstimate of a replica whose estimate may include a jump. Its TimeView is then 0.
const withheldEstimate = -1

// Config is everything that a Clock depends on.
type Config struct {
	Index int
	// Membership belongs to the caller, which may change it between calls.
	Membership *wire.Membership
	// FailureTicks is the silence after which a peer is no longer live.
	FailureTicks int
	// BootID identifies the monotonic clock of GetTime across restarts. 0 says that the clock is new.
	BootID uint64
	// GetTime returns a monotonic time and the wall clock in Unix nanoseconds.
	GetTime func() (monotonic time.Duration, wall int64)
	// IsPeerLive is false for Index.
	IsPeerLive func(index int) bool
}

// Clock belongs to the replica's thread. Its parameters named commitView are the view of the last committed prepare.
type Clock struct {
	config Config
	tick   int
	// continuousTime is the monotonic time of StartView, or of the last Tick before HasJumped.
	continuousTime time.Duration
	// readTime is the latest monotonic time that New or recordJump has seen.
	readTime time.Duration
	// startTime is the monotonic time of New.
	startTime time.Duration
	estimate
	peers        [wire.MaxMemberCount]peerClocks
	sampleBuffer [wire.MaxMemberCount]*rateSample
}

// estimate is replaced as a whole when the replica starts a view or follows a primary.
type estimate struct {
	// offset is logged time minus the monotonic time.
	offset int64
	// view is the last one whose primary set offset. It is 0 if the replica has no estimate.
	view uint64
	// adoptionTime is the monotonic time of adoptEstimate.
	adoptionTime time.Duration
	// firstView is the wire.PrepareHeader.GetFirstTimeView of this primary's prepares, and totalSlew the time by which
	// it has followed the wall clocks.
	firstView uint64
	totalSlew time.Duration
	// omitsGap says that this replica has started view with a wire.StepUncountedGap.
	omitsGap bool
	// unconfirmedInterval is the part of the estimate that may be a jump, and ends at intervalEndTime.
	unconfirmedInterval int64
	intervalEndTime     time.Duration
	// isJumpRecorded says that recordJump has seen HasJumped.
	isJumpRecorded bool
	// calendarOffset, calendarStep and wallClockLead go into the primary's next prepare.
	calendarOffset wire.CalendarOffset
	calendarStep   wire.CalendarStep
	wallClockLead  time.Duration
	// isMinorityLead is wire.PrepareMinorityLead.
	isMinorityLead bool
	// hasLeadSinceStart says that wallClockLead has existed since the time was last taken from the wall clocks, so a
	// slow one may have set that time.
	hasLeadSinceStart bool
}

// peerClocks describes the last message of a peer.
type peerClocks struct {
	incarnation, timeView uint64
	// wallOffset and estimateOffset are the peer's clocks minus the local monotonic time. They are too low by the
	// delay of the message.
	wallOffset, estimateOffset int64
	// roundTrip bounds that delay if hasRoundTrip.
	roundTrip    int64
	hasRoundTrip bool
	// isEstimateWithheld says that the peer has an estimate with an unconfirmedInterval.
	isEstimateWithheld bool
	rate               rateSample
}

// New returns a Clock without an estimate.
func New(config Config) *Clock {
	monotonic, _ := config.GetTime()
	return &Clock{config: config, readTime: monotonic, startTime: monotonic}
}

// Tick is called every TickInterval. isPrimary says that the replica is the primary in normal status.
func (c *Clock) Tick(isPrimary bool) {
	c.tick++
	monotonic, _ := c.config.GetTime()
	c.recordJump(monotonic, isPrimary)
	if isPrimary && !c.HasJumped(monotonic) {
		c.continuousTime = monotonic
		if c.unconfirmedInterval == 0 {
			c.slewTowardWallClocks()
		}
	}
}

// GetLoggedTime returns the present logged time. On a backup it is an estimate.
func (c *Clock) GetLoggedTime() int64 {
	monotonic, _ := c.config.GetTime()
	return c.offset + int64(monotonic)
}

// StampPrepare sets the time fields of the primary's next prepare, whose RulesVersion is set already.
func (c *Clock) StampPrepare(header, parent *wire.PrepareHeader) {
	monotonic, _ := c.config.GetTime()
	c.recordJump(monotonic, true)
	monotonic -= time.Duration(c.unconfirmedInterval)
	header.Timestamp = max(c.offset+int64(monotonic), parent.Timestamp+1)
	header.PrepareClock = wire.PrepareClock{
		CalendarOffset: c.calendarOffset,
		WallClockLead:  c.wallClockLead,
		BootID:         c.config.BootID,
		Monotonic:      monotonic,
	}
	if header.RulesVersion >= wire.RulesVersion2 {
		header.CalendarStep = c.calendarStep
	}
	c.calendarStep = wire.CalendarStep{}
	if c.isMinorityLead && header.RulesVersion.GetLogPart() >= wire.RulesVersion5 {
		header.Flags |= wire.PrepareMinorityLead
	}
	if c.totalSlew.Abs() <= maxSlewWithinTimeViews {
		header.SetFirstTimeView(c.firstView)
	}
}

// getTimeView returns the view of the estimate that a new primary may use, or 0. An estimate that omits a gap is
// usable once the prepare with the gap's wire.CalendarStep is committed.
func (c *Clock) getTimeView(commitView uint64) uint64 {
	if c.omitsGap && commitView < c.view {
		return 0
	}
	return c.view
}

// DescribeState sets Clock, Monotonic, BootID, ProcessAge, TimeEstimate and TimeView. state.CommitView is set already.
func (c *Clock) DescribeState(state *wire.ReplicaState) {
	state.Monotonic, state.Clock = c.config.GetTime()
	state.BootID, state.ProcessAge = c.config.BootID, state.Monotonic-c.startTime
	state.TimeEstimate, state.TimeView = c.offset+int64(state.Monotonic), c.getTimeView(state.CommitView)
	if c.recordJump(state.Monotonic, false); c.unconfirmedInterval > 0 && state.TimeView != 0 {
		state.TimeEstimate, state.TimeView = withheldEstimate, 0
	}
}

// ObserveMessage takes the latest state of the peer at index, which arrived at the monotonic time now. isPrimary
// says that this replica is still the primary of the view that it has passed to StartView.
func (c *Clock) ObserveMessage(index int, state *wire.ReplicaState, now time.Duration, isPrimary bool) {
	c.recordJump(now, isPrimary)
	peer := &c.peers[index]
	peer.incarnation, peer.timeView = state.Incarnation, state.TimeView
	peer.isEstimateWithheld = state.TimeEstimate == withheldEstimate
	peer.wallOffset, peer.estimateOffset = state.Clock-int64(now), state.TimeEstimate-int64(now)
	// The delay of the message is between 0 and roundTrip, so each offset is known within that interval.
	echo := state.Echoes[c.config.Index]
	peer.roundTrip = int64(max(now-echo.SendTime-echo.HoldTime, 0))
	peer.hasRoundTrip = echo != (wire.Echo{}) && echo.SendTime <= now
	if peer.hasRoundTrip && (peer.rate.tick != c.tick || c.unconfirmedInterval > 0) && c.sampleRate(peer, state, now) {
		c.correctRate(now)
		c.confirmInterval()
	}
	if state.Status == wire.StatusNormal && index == c.config.Membership.GetPrimary(state.View) &&
		c.hasShortRoundTrip(peer) && state.TimeView == state.View && state.TimeView >= max(c.view, 1) {
		c.followPrimary(state.View, peer.estimateOffset, peer.estimateOffset+peer.roundTrip)
	}
}

// ResetPeer forgets the clocks of the peer at index.
func (c *Clock) ResetPeer(index int) { c.peers[index] = peerClocks{} }

// hasShortRoundTrip reports whether the estimateOffset of peer is precise enough to continue from.
func (c *Clock) hasShortRoundTrip(peer *peerClocks) bool {
	return peer.hasRoundTrip && peer.roundTrip <= int64(c.config.FailureTicks)*int64(TickInterval)/2
}

// followPrimary changes offset only if it is outside the bounds that a message from the primary of view gives, so a
// delayed message does not set it back.
func (c *Clock) followPrimary(view uint64, minOffset, maxOffset int64) {
	offset := clamp(c.offset, minOffset, maxOffset)
	if c.view == 0 || c.view != view && offset != c.offset {
		offset = minOffset
	}
	c.adoptEstimate(estimate{offset: offset, view: view})
}

// adoptEstimate counts the part of unconfirmedInterval that next lacks as a corrected jump.
func (c *Clock) adoptEstimate(next estimate) {
	if c.unconfirmedInterval > 0 {
		c.subtractFromLeads(clamp(next.offset-c.offset, -c.unconfirmedInterval, 0))
	}
	next.adoptionTime = c.readTime
	c.estimate = next
}

func (c *Clock) iterateLiveVoters(yield func(*peerClocks) bool) {
	for index := range c.config.Membership.Voters.IterateSlots {
		if c.config.IsPeerLive(index) && !yield(&c.peers[index]) {
			return
		}
	}
}

func clamp(value, low, high int64) int64 { return min(max(value, low), high) }
