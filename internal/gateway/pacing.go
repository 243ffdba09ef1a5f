package gateway

import (
	"time"

	"github.com/palomar-seats/packlog/internal/wire"
)

const (
	// maxPackInterval keeps one slow round trip from delaying the packs after it.
	maxPackInterval = 4 * time.Millisecond
	// With fan-out a pack costs packets at every replica, and their rate lengthens the time on the links. So
	// packs are at least that time apart (journal/194-pack-interval.md).
	maxFanOutPackInterval = 6 * time.Millisecond
	// roundTripWeight is the reciprocal of a sample's weight in the smoothed round-trip time.
	roundTripWeight = 8
	// fullPipelinePackInterval keeps a primary that becomes slow from costing a request two round trips.
	fullPipelinePackInterval = 10 * time.Millisecond
)

// packPacer measures the round trips from which the interval between packs follows.
type packPacer struct {
	// roundTripTime is smoothed, and linkTime is its part outside the primary.
	roundTripTime, linkTime time.Duration
}

func (p *packPacer) observeRoundTrip(_, roundTripTime time.Duration, primary wire.PackTiming) {
	p.roundTripTime += (roundTripTime - p.roundTripTime) / roundTripWeight
	p.linkTime += (max(roundTripTime-primary.GetTotal(), 0) - p.linkTime) / roundTripWeight
}

// getOpenPackDueTime is the packing policy for a partly filled pack. It leaves at once if no pack
// is unanswered. Otherwise packs are spread evenly over the round trip: sending whenever a pipeline
// slot is free would spend all slots on tiny consecutive packs and then stall for a round trip.
func (u *Uplink) getOpenPackDueTime() time.Duration {
	p, options := &u.packer, &u.options
	switch {
	case options.FillDelay > 0 && len(p.groups) > 0:
		return p.groups[0].openTime + options.FillDelay
	case p.inFlightCount == 0:
		return u.now
	case p.inFlightCount >= options.PipelineDepth:
		return p.lastSendTime + fullPipelinePackInterval
	default:
		return p.lastSendTime + max(u.getPackInterval(), options.MinPackInterval)
	}
}

func (u *Uplink) getPackInterval() time.Duration {
	interval := min(u.pacer.roundTripTime/time.Duration(u.options.PipelineDepth), maxPackInterval)
	if u.replicas[u.primaryIndex].status.FanOut {
		return max(interval, min(u.pacer.linkTime, maxFanOutPackInterval))
	}
	return interval
}
