package httpserver

import (
	"sync/atomic"
	"time"

	"github.com/palomar-seats/packlog/internal/network/eventloop"
	"github.com/palomar-seats/packlog/internal/node/metrics"
)

// Handshakes overload a loop while they take one in handshakeOverloadDivisor of its time.
const handshakeOverloadDivisor = 4

// counters has the fields of metrics.HTTPStatistics.
type counters struct {
	handshakeCount, abandonedCount atomic.Uint64
	// overloadEndTime is an eventloop.ReadClock time.
	overloadEndTime atomic.Int64
}

// GetStatistics is safe for concurrent use.
func (s *Server) GetStatistics() metrics.HTTPStatistics {
	if s == nil {
		return metrics.HTTPStatistics{}
	}
	return metrics.HTTPStatistics{
		HandshakeCount:       s.counters.handshakeCount.Load(),
		AbandonedCount:       s.counters.abandonedCount.Load(),
		HasHandshakeOverload: eventloop.ReadClock() < time.Duration(s.counters.overloadEndTime.Load()),
	}
}

// reportHandshakeLoad ends each iteration, and has an effect once per usageReportInterval.
func (l *httpLoop) reportHandshakeLoad(now time.Duration) {
	elapsed := now - l.reportTime
	if elapsed < usageReportInterval {
		return
	}
	s, duration := l.server, l.TakeHandshakeDuration()
	l.reportTime = now
	if s.pacer != nil && (duration*handshakeOverloadDivisor >= elapsed || now < s.collapse.getEndTime()) {
		s.counters.overloadEndTime.Store(int64(now + time.Second))
		s.pacer.observer.ReportHandshakeOverload()
	}
}
