package vsr

import "github.com/palomar-seats/packlog/internal/protocol/wire"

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

func (r *Replica) hasRateSample(peer *peer) bool {
	sample := &peer.clocks.rate
	return sample.view == r.view && sample.incarnation == peer.state.Incarnation &&
		r.tick-sample.tick <= r.Limits.FailureTicks
}

// sampleRate takes the bounds that one message gives. The bounds of two clocks with the same rate always overlap,
// whatever the delays, so only the distance between them counts as drift.
func (r *Replica) sampleRate(peer *peer, minOffset, maxOffset int64) {
	sample := &peer.clocks.rate
	if !r.hasRateSample(peer) {
		*sample = rateSample{view: r.view, incarnation: peer.state.Incarnation}
		sample.minOffset, sample.maxOffset = minOffset, maxOffset
	}
	drift := max(minOffset-sample.maxOffset, 0) + min(maxOffset-sample.minOffset, 0)
	sample.tick, sample.lead = r.tick, clamp(sample.lead+drift, -maxRateLead, maxRateLead)
	sample.minOffset = clamp(sample.minOffset, minOffset, maxOffset)
	sample.maxOffset = clamp(sample.maxOffset, minOffset, maxOffset)
}

// correctRate makes logged time advance as far as the monotonic clocks of a majority have.
func (r *Replica) correctRate() {
	leads := make([]int64, 1, wire.MaxReplicaCount)
	for _, peer := range r.iteratePeers {
		if r.hasRateSample(peer) {
			leads = append(leads, peer.clocks.rate.lead)
		}
	}
	correction := selectReached(leads, r.getMajority())
	r.clock.offset += correction
	for _, peer := range r.iteratePeers {
		peer.clocks.rate.lead -= correction
	}
}
