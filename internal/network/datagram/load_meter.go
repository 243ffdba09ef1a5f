package datagram

import "time"

const (
	// Each lost packet adds lossWeight to a score, and each received one subtracts 1. So the score reaches
	// lossyScore if more than 0.1% of the packets, and at least four, are lost.
	lossWeight = 1000
	lossyScore = 3*lossWeight + 1
	// lagDelay is the delay from which a server reports no lossy path, because probes would add to it.
	lagDelay = 4 * time.Millisecond
	// saturationDelay is the delay from which a server limits its clients, for saturationDuration.
	saturationDelay    = 20 * time.Millisecond
	saturationDuration = 10 * saturationDelay
)

// LoadMeter decides for all streams of one server loop whether the loop is saturated or the network loses
// packets. One client cannot tell these from a slow cluster.
type LoadMeter struct {
	lossScore                     int
	lagEndTime, saturationEndTime time.Duration
}

// ObserveDelay takes the time for which input or output has waited for the server.
func (m *LoadMeter) ObserveDelay(now, delay time.Duration) {
	if delay >= lagDelay {
		m.lagEndTime = now + saturationDelay
	}
	if delay >= saturationDelay {
		m.ObserveBacklog(now)
	}
}

// ObserveBacklog records that the server has more input than it can read at once.
func (m *LoadMeter) ObserveBacklog(now time.Duration) { m.saturationEndTime = now + saturationDuration }

// ObservePacket follows each accepted packet of stream, and sets what stream tells its client.
func (m *LoadMeter) ObservePacket(now time.Duration, stream *Stream) {
	m.lossScore = max(m.lossScore-1, 0)
	if stream.hasSeenLoss {
		m.lossScore = min(m.lossScore+lossWeight, 2*lossyScore)
	}
	stream.hasSeenLoss = false
	switch {
	case now < m.saturationEndTime:
		stream.serverFlags = flagSaturated
	case m.lossScore >= lossyScore && now >= m.lagEndTime:
		stream.serverFlags = flagLossyPath
	default:
		stream.serverFlags = 0
	}
}
