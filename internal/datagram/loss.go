package datagram

import "time"

// A probe after a few milliseconds hides a lost packet, but would multiply the packets whenever the
// cluster is slow. So clients probe early only while their server measures loss and is not behind.

const (
	// minEarlyProbeTimeout bounds the timeout on a lossy path, which is earlyProbeFactor exchanges.
	minEarlyProbeTimeout = 2 * time.Millisecond
	earlyProbeFactor     = 2
	// Congestion causes loss and delay too, and early probes would sustain it. So each adds earlyProbeCost to
	// a debt, each input takes 1 from it, and there are none from maxEarlyProbeDebt on.
	earlyProbeCost    = 8
	maxEarlyProbeDebt = 3 * earlyProbeCost
	// exchangeTimeWeight is the reciprocal of a sample's weight in the smoothed time of an exchange.
	exchangeTimeWeight = 4

	// A path is lossy from one loss in lossyPacketCount packets, and at least minLossCount, among the
	// last one or two lossWindows.
	lossyPacketCount = 1000
	minLossCount     = 4
	lossWindow       = time.Second
	// maxServerDelay is the input delay from which a server asks for no early probes, for overloadTimeout.
	maxServerDelay  = 4 * time.Millisecond
	overloadTimeout = 20 * time.Millisecond
	// saturationDelay is the input delay from which a server asks for fewer packets, for saturationTimeout.
	saturationDelay   = 20 * time.Millisecond
	saturationTimeout = 200 * time.Millisecond
	// saturatedProbeTimeout exceeds the time that a packet can wait in the server's socket.
	saturatedProbeTimeout = 400 * time.Millisecond
)

// LossMeter decides for all streams of one server loop whether their paths are lossy or the loop is saturated.
type LossMeter struct {
	// The counts of the current window are at index 0, and those of the previous one at index 1.
	packetCounts, lossCounts [2]int
	windowStart              time.Duration
	overloadEndTime          time.Duration
	saturationEndTime        time.Duration
}

// ObserveDelay takes the time for which the packets that follow have waited for the server.
func (m *LossMeter) ObserveDelay(now, inputDelay time.Duration) {
	if inputDelay >= maxServerDelay {
		m.overloadEndTime = now + overloadTimeout
	}
	if inputDelay >= saturationDelay {
		m.saturationEndTime = now + saturationTimeout
	}
	if now-m.windowStart >= lossWindow {
		m.windowStart = now
		m.packetCounts, m.lossCounts = [2]int{1: m.packetCounts[0]}, [2]int{1: m.lossCounts[0]}
	}
}

// ObservePacket follows each accepted packet of stream, and sets what stream tells its client.
func (m *LossMeter) ObservePacket(now time.Duration, stream *Stream) {
	m.packetCounts[0]++
	if stream.hasSeenLoss {
		m.lossCounts[0]++
	}
	lossCount := m.lossCounts[0] + m.lossCounts[1]
	isLossy := lossCount >= max(minLossCount, (m.packetCounts[0]+m.packetCounts[1])/lossyPacketCount)
	stream.hasSeenLoss, stream.isPathLossy = false, isLossy && now >= m.overloadEndTime
	stream.isServerSaturated = now < m.saturationEndTime
}

// IsPathLossy reports whether the client's probe timeout is shorter than usual.
func (s *Stream) IsPathLossy() bool { return s.isPathLossy }

// observeLoss takes the header of an accepted packet, before receivedNumber is advanced.
func (s *Stream) observeLoss(h *header) {
	s.hasSeenLoss = s.hasSeenLoss || h.number != s.receivedNumber+1 || h.flags&flagLossSeen != 0
	if s.codec.isClient {
		s.isPathLossy, s.isServerSaturated = h.flags&flagLossyPath != 0, h.flags&flagSaturated != 0
	}
}

// takeLossFlags returns the flags for the next packet.
func (s *Stream) takeLossFlags() uint8 {
	switch {
	case s.codec.isClient && s.hasSeenLoss:
		s.hasSeenLoss = false
		return flagLossSeen
	case !s.codec.isClient && s.isServerSaturated:
		return flagSaturated
	case !s.codec.isClient && s.isPathLossy:
		return flagLossyPath
	default:
		return 0
	}
}

// observeExchange takes the time from output, or from the last input, to input.
func (s *Stream) observeExchange(duration time.Duration) {
	if s.exchangeTime == 0 {
		s.exchangeTime = duration
	}
	// One stall of the cluster must not keep the timeout long.
	s.exchangeTime += (min(duration, 2*s.exchangeTime+minEarlyProbeTimeout) - s.exchangeTime) / exchangeTimeWeight
	s.exchangeTime = min(s.exchangeTime, 2*duration+minEarlyProbeTimeout)
}

func (s *Stream) getProbeTimeout() time.Duration {
	timeout := minProbeTimeout << s.probeExponent
	if s.isServerSaturated {
		return max(timeout, saturatedProbeTimeout)
	}
	if s.isPathLossy && s.earlyProbeDebt < maxEarlyProbeDebt {
		return min(timeout, max(earlyProbeFactor*s.exchangeTime, minEarlyProbeTimeout)<<s.earlyProbeCount)
	}
	return timeout
}
