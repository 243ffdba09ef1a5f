package gateway

import (
	"cmp"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const (
	// maxPackInterval keeps one slow round trip from delaying the packs after it.
	maxPackInterval = 4 * time.Millisecond
	// shortLinkInterval bounds the interval on a link of up to 2.5 ms.
	shortLinkInterval = time.Millisecond
	// maxLinkQueueingInterval lets 200 gateways stay within 8,000 packs per second.
	maxLinkQueueingInterval = 25 * time.Millisecond
	// roundTripWeight is the reciprocal of a sample's weight in the smoothed round-trip time.
	roundTripWeight = 8
	// fullPipelinePackInterval keeps a primary that becomes slow from costing a request two round trips.
	fullPipelinePackInterval = 10 * time.Millisecond
)

// packPacer measures the round trips from which the interval between packs follows.
type packPacer struct {
	// roundTripTime is smoothed, and linkTime is its part outside the primary.
	roundTripTime, linkTime time.Duration
	// minLinkTime is the lowest sample on the current route, or 0 before the first.
	minLinkTime time.Duration
}

// smoothSample returns the next estimate. It falls at once after a stall, which must not delay later packs.
func smoothSample(estimate, sample time.Duration) time.Duration {
	return min(estimate+(sample-estimate)/roundTripWeight, 2*sample)
}

func (p *packPacer) observeRoundTrip(roundTripTime time.Duration, primary wire.PackTiming) {
	linkTime := max(roundTripTime-primary.GetTotal(), 1)
	p.roundTripTime = smoothSample(p.roundTripTime, roundTripTime)
	p.linkTime = smoothSample(p.linkTime, linkTime)
	p.minLinkTime = min(cmp.Or(p.minLinkTime, linkTime), linkTime)
}

// getLinkInterval keeps about one pack of this gateway on its link. If the packs of all gateways queue in front of
// the primary, each interval grows by that wait, and so their total rate settles at what the network carries.
// Distance is no queue, so it counts only up to maxPackInterval (journal/301-pack-interval.md).
// Below maxPackInterval no long queue exists, so the interval falls twice as fast, down to shortLinkInterval.
func (p *packPacer) getLinkInterval() time.Duration {
	distanceTime := max(p.minLinkTime-maxPackInterval, 0)
	interval := p.linkTime - distanceTime
	return min(interval, max(2*interval-maxPackInterval, shortLinkInterval), maxLinkQueueingInterval)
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
		return p.lastSendTime + max(u.getPackInterval(), fullPipelinePackInterval)
	default:
		return p.lastSendTime + max(u.getPackInterval(), options.MinPackInterval)
	}
}

func (u *Uplink) getPackInterval() time.Duration {
	interval := min(u.pacer.roundTripTime/time.Duration(u.options.PipelineDepth), maxPackInterval)
	if u.replicas[u.primaryIndex].status.FanOut {
		return max(interval, u.pacer.getLinkInterval())
	}
	return interval
}
