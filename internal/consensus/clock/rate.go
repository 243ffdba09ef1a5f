package clock

import (
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// maxRateLead bounds what rateSample.lead keeps of a minority's drift, and so the step of logged time when the
// majority of the clocks changes.
const maxRateLead = int64(2 * TickInterval)

// rateSample is the comparison of a peer's monotonic clock with the local one.
type rateSample struct {
	exists              bool
	incarnation, bootID uint64
	// receiveTime is the local monotonic time of the sample.
	receiveTime time.Duration
	// echoTime is the send time of the last local message that the peer had, and tick is when it last changed.
	echoTime time.Duration
	tick     int
	// minOffset and maxOffset bound the peer's clock minus the local one. wallOffset is that of peerClocks.
	minOffset, maxOffset, wallOffset int64
	// lead is how much further the peer's clock has advanced than logged time. It is too high by at most uncertainty.
	lead, uncertainty int64
	// excessLead is the part of lead that has been beyond maxRateLead since the monotonic time excessTime.
	excessLead int64
	excessTime time.Duration
	// correctedJump is by how much logged time was set back before the monotonic time correctionTime, without this
	// sample. It only cancels a negative drift: unlike lead, it never advances logged time.
	correctedJump  int64
	correctionTime time.Duration
}

func (s *rateSample) addLead(change int64) {
	s.lead += change
	s.excessLead = clamp(s.excessLead+change, min(s.excessLead, 0), max(s.excessLead, 0))
}

// excludeCorrectedJump returns drift without correctedJump. A round trip that starts after correctionTime, at
// echoTime, shows the whole jump.
func (s *rateSample) excludeCorrectedJump(drift int64, echoTime time.Duration) int64 {
	excluded := clamp(-drift, 0, s.correctedJump)
	if s.correctedJump -= excluded; echoTime >= s.correctionTime {
		s.correctedJump = 0
	}
	return drift + excluded
}

// hasRateSample excludes a round trip from before the estimate, which may hide a jump that the estimate lacks.
func (c *Clock) hasRateSample(peer *peerClocks) bool {
	return peer.rate.exists && peer.rate.incarnation == peer.incarnation && peer.rate.echoTime >= c.adoptionTime &&
		c.tick-peer.rate.tick <= c.config.FailureTicks
}

// sampleRate takes the lower bound that the peer's last message gives. The bounds of two clocks with the same rate
// always overlap, whatever the delays, so only the distance between them counts as drift.
func (c *Clock) sampleRate(peer *peerClocks, state *wire.ReplicaState, now time.Duration) (isSampled bool) {
	minOffset, echoTime := int64(state.Monotonic-now), state.Echoes[c.config.Index].SendTime
	sample, maxOffset, isContinued := &peer.rate, minOffset+peer.roundTrip, c.hasRateSample(peer)
	drift := max(minOffset-sample.maxOffset, 0) + min(maxOffset-sample.minOffset, 0)
	switch {
	case !sample.exists:
		drift, *sample = 0, rateSample{minOffset: minOffset, maxOffset: maxOffset}
	case sample.incarnation != peer.incarnation:
		var shouldDefer bool
		if drift, shouldDefer = c.measureRestartDrift(peer, state, now, drift); shouldDefer {
			return false
		}
		sample.minOffset, sample.maxOffset = minOffset, maxOffset
	}
	if !isContinued && sample.lead > 0 { // A new estimate or the slew may have made up for it.
		sample.correctedJump, sample.correctionTime, sample.lead = sample.correctedJump+sample.lead, c.readTime, 0
	}
	drift = sample.excludeCorrectedJump(drift, echoTime)
	if isContinued {
		// A long step forward would shorten the timeouts that began while the local clock stood still.
		sample.addLead(min(drift, max(maxRateLead-sample.lead, 0)))
	} else { // A peer that returns can only refute a jump.
		sample.lead, sample.excessLead = clamp(sample.lead+drift, -c.unconfirmedInterval, 0), 0
	}
	if echoTime != sample.echoTime {
		sample.echoTime, sample.tick = echoTime, c.tick
	}
	sample.exists, sample.incarnation, sample.bootID, sample.receiveTime = true, peer.incarnation, state.BootID, now
	sample.minOffset = clamp(sample.minOffset, minOffset, maxOffset)
	sample.maxOffset = clamp(sample.maxOffset, minOffset, maxOffset)
	sample.wallOffset, sample.uncertainty = peer.wallOffset, sample.minOffset-minOffset
	return true
}

// appendRateSamples appends those with a short round trip if they complete a majority, and otherwise all.
// A sample shows a fault of the local clock only after its round trip.
func (c *Clock) appendRateSamples(samples []*rateSample) []*rateSample {
	for _, hasShortRoundTrip := range [...]bool{true, false} {
		for peer := range c.iterateLiveVoters {
			if c.hasRateSample(peer) && c.hasShortRoundTrip(peer) == hasShortRoundTrip {
				samples = append(samples, &peer.rate)
			}
		}
		if 1+len(samples) >= c.config.Membership.GetMajority() {
			break
		}
	}
	return samples
}

// correctRate makes logged time advance as far as the monotonic clocks of a majority have.
func (c *Clock) correctRate(now time.Duration) {
	samples := c.appendRateSamples(c.sampleBuffer[:0])
	if 1+len(samples) < c.config.Membership.GetMajority() {
		return
	}
	leads := make([]int64, 1, wire.MaxMemberCount)
	for _, sample := range samples {
		if sample.lead > maxRateLead { // It has yet to show a jump that was corrected, and must not undo that.
			leads = append(leads, 0)
		} else {
			leads = append(leads, sample.lead)
		}
	}
	slices.Sort(leads)
	correction := leads[len(leads)-c.config.Membership.GetMajority()]
	c.offset += correction
	c.unconfirmedInterval = clamp(c.unconfirmedInterval+correction, 0, c.unconfirmedInterval)
	c.subtractFromLeads(correction)
	c.discardExcessLeads(samples, now)
}

func (c *Clock) subtractFromLeads(correction int64) {
	for index := range c.peers {
		c.peers[index].rate.addLead(-correction)
	}
}

// discardExcessLeads removes each excessLead that has outlasted a round trip to its peer and to those of samples:
// it belongs to a minority. Removing it sooner would keep a jump that the other samples have yet to show.
func (c *Clock) discardExcessLeads(samples []*rateSample, now time.Duration) {
	minEchoTime := now
	for _, sample := range samples {
		minEchoTime = min(minEchoTime, sample.echoTime)
	}
	for peer := range c.iterateLiveVoters {
		if sample := &peer.rate; c.hasRateSample(peer) && min(minEchoTime, sample.echoTime) >= sample.excessTime {
			excess := sample.lead - clamp(sample.lead, -maxRateLead, maxRateLead)
			discarded := clamp(sample.excessLead, min(excess, 0), max(excess, 0))
			sample.lead, sample.excessLead, sample.excessTime = sample.lead-discarded, excess-discarded, now
		}
	}
}
