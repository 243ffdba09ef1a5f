package clock

import (
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// maxRateLead bounds rateSample.lead, and so the step of logged time when the majority of the clocks changes.
const maxRateLead = int64(2 * TickInterval)

// rateSample is the primary's comparison of a backup's monotonic clock with its own.
type rateSample struct {
	view, incarnation uint64
	tick              int
	// minOffset and maxOffset bound the backup's clock minus the primary's.
	minOffset, maxOffset int64
	// lead is how much further the backup's clock has advanced than logged time.
	lead int64
}

func (c *Clock) hasRateSample(peer *peerClocks) bool {
	sample := &peer.rate
	return sample.view == c.view && sample.incarnation == peer.incarnation &&
		c.tick-sample.tick <= c.config.FailureTicks
}

// sampleRate takes the bounds that one message gives. The bounds of two clocks with the same rate always overlap,
// whatever the delays, so only the distance between them counts as drift.
func (c *Clock) sampleRate(peer *peerClocks, minOffset, maxOffset int64) {
	sample := &peer.rate
	if !c.hasRateSample(peer) {
		*sample = rateSample{view: c.view, incarnation: peer.incarnation}
		sample.minOffset, sample.maxOffset = minOffset, maxOffset
	}
	drift := max(minOffset-sample.maxOffset, 0) + min(maxOffset-sample.minOffset, 0)
	sample.tick, sample.lead = c.tick, clamp(sample.lead+drift, -maxRateLead, maxRateLead)
	sample.minOffset = clamp(sample.minOffset, minOffset, maxOffset)
	sample.maxOffset = clamp(sample.maxOffset, minOffset, maxOffset)
}

// correctRate makes logged time advance as far as the monotonic clocks of a majority have.
func (c *Clock) correctRate() {
	leads := make([]int64, 1, wire.MaxReplicaCount)
	for index := range c.peers {
		if peer := &c.peers[index]; c.hasRateSample(peer) {
			leads = append(leads, peer.rate.lead)
		}
	}
	if len(leads) < c.getMajority() {
		return
	}
	slices.Sort(leads)
	correction := leads[len(leads)-c.getMajority()]
	c.offset += correction
	for index := range c.peers {
		c.peers[index].rate.lead -= correction
	}
}
