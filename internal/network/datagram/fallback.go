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
	// pathProbeCount is the number of unanswered path probes after which a client gives up.
	pathProbeCount = 3
	// PathTimeout is how long a server keeps a connection on which no packet has arrived.
	PathTimeout = pathProbeCount * maxProbeTimeout

	// A client that exchanges more than one packet per bulkPacketInterval, beyond a burst of
	// bulkBurstPacketCount, has traffic that TCP puts into fewer packets.
	bulkPacketInterval   = time.Millisecond
	bulkBurstPacketCount = 256
)

// StartPathCheck makes a client send path probes until a packet arrives or CheckTimeout returns ErrPathBlocked.
// upgradeDuration, the time from the upgrade request to its grant, is the first estimate of the round trip.
func (s *Stream) StartPathCheck(now, upgradeDuration time.Duration) {
	s.roundTrip.setInitialValue(upgradeDuration)
	s.isCheckingPath, s.isTimerRunning, s.timerStartTime = true, true, now
	s.pendingFlags |= flagPathProbe
}

// IsCheckingPath reports whether the path check has started and no packet has arrived.
func (s *Stream) IsCheckingPath() bool { return s.isCheckingPath }

func (s *Stream) queuePathProbe() error {
	if s.probeCount >= pathProbeCount {
		return ErrPathBlocked
	}
	s.pendingFlags |= flagPathProbe
	return nil
}

// WrapPathError returns the error of a connection that has ended with reason during its path check.
func WrapPathError(reason error) error {
	if errors.Is(reason, ErrPathBlocked) {
		return reason
	}
	return fmt.Errorf("%w: %w", ErrPathBlocked, reason)
}

// LimitPacketRate makes HandlePacket return ErrBulkTraffic once the client has that kind of traffic.
func (s *Stream) LimitPacketRate() { s.rateLimit.isEnabled = true }

// rateLimit is a leaky bucket of the packets in both directions.
type rateLimit struct {
	emptyTime time.Duration
	// countedNumber is the last sent packet in the bucket.
	countedNumber uint32
	isEnabled     bool
}

// countPackets adds one received packet, and the sent ones up to sentNumber.
func (l *rateLimit) countPackets(now time.Duration, sentNumber uint32) {
	l.emptyTime = max(l.emptyTime, now) + time.Duration(1+sentNumber-l.countedNumber)*bulkPacketInterval
	l.countedNumber = sentNumber
}

func (l *rateLimit) isExceeded(now time.Duration) bool {
	return l.isEnabled && l.emptyTime-now > bulkBurstPacketCount*bulkPacketInterval
}
