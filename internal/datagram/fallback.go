package datagram

import (
	"errors"
	"fmt"
	"time"
)

// ErrUseTCP is wrapped by each error after which the same gateway is better reached over TCP.
var ErrUseTCP = errors.New("cannot use UDP")

var (
	// ErrPathBlocked means that a full-size packet does not make the round trip to the gateway.
	ErrPathBlocked = fmt.Errorf("%w: no answer from the gateway's client port", ErrUseTCP)
	// ErrBulkTraffic ends a connection that has exceeded the limit of LimitPacketRate.
	ErrBulkTraffic = fmt.Errorf("%w: TCP is faster at this rate", ErrUseTCP)
)

const (
	// A client checks the path with pathProbeCount probes, which are pathProbeRoundTripCount times the
	// duration of the upgrade apart, within these bounds.
	pathProbeCount                             = 4
	pathProbeRoundTripCount                    = 4
	minPathProbeInterval, maxPathProbeInterval = 100 * time.Millisecond, 400 * time.Millisecond
	// PathTimeout is how long a server keeps a connection on which no packet has arrived.
	PathTimeout = (pathProbeCount + 1) * maxPathProbeInterval

	// A client that exchanges more than one packet per bulkPacketInterval, beyond a burst of
	// bulkBurstPacketCount, has traffic that TCP puts into fewer packets.
	bulkPacketInterval   = time.Millisecond
	bulkBurstPacketCount = 256
)

// PathCheck paces the probes that precede the first frame of a client.
type PathCheck struct {
	// Interval is the time to wait for an answer after each probe.
	Interval   time.Duration
	probeCount int
}

// NewPathCheck takes the time from the upgrade request to its grant.
func NewPathCheck(upgradeDuration time.Duration) PathCheck {
	return PathCheck{Interval: min(max(pathProbeRoundTripCount*upgradeDuration, minPathProbeInterval), maxPathProbeInterval)}
}

// QueueProbe makes the next probe due on stream, or returns ErrPathBlocked after the last.
func (c *PathCheck) QueueProbe(stream *Stream) error {
	if c.probeCount == pathProbeCount {
		return ErrPathBlocked
	}
	c.probeCount++
	stream.pendingFlags |= flagPathProbe
	return nil
}

// HasSentPacket reports whether a packet was built.
func (s *Stream) HasSentPacket() bool { return s.sentNumber > 0 }

// HasReceivedPacket reports whether an authentic packet has arrived.
func (s *Stream) HasReceivedPacket() bool { return s.receivedNumber > 0 }

// LimitPacketRate makes HandlePacket return ErrBulkTraffic once the client has that kind of traffic.
func (s *Stream) LimitPacketRate() { s.hasRateLimit = true }

// countPackets is a leaky bucket. It reports whether packetCount more packets exceed the limit.
func (s *Stream) countPackets(now time.Duration, packetCount uint32) (isExceeded bool) {
	s.bucketEmptyTime = max(s.bucketEmptyTime, now) + time.Duration(packetCount)*bulkPacketInterval
	return s.bucketEmptyTime-now > bulkBurstPacketCount*bulkPacketInterval
}
