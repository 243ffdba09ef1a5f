package logclient

import (
	"sync/atomic"
	"time"
)

const (
	// streamSilenceTimeout doubles with each timeout, at most maxSilenceDoublingCount times, so that a slow link or
	// replay finally delivers a block.
	streamSilenceTimeout    = 2500 * time.Millisecond
	maxSilenceDoublingCount = 5
)

// streamProgress shows the monitor what the reading goroutine waits for.
type streamProgress struct {
	// nextOp is 0 until the end of a snapshot.
	nextOp atomic.Uint64
	// isOpen says that a replica has accepted the stream.
	isOpen atomic.Bool
	// requestedID is the ID of the stream whose response is awaited, or nil.
	requestedID atomic.Pointer[string]
	// preferredIndex is the replica that a probe has chosen for the next stream, or nil.
	preferredIndex atomic.Pointer[int]
	// waitCount is incremented before and after each wait for a replica, so it is odd during one.
	waitCount atomic.Uint64

	// The monitor's mutex guards the remaining fields.
	polledWaitCount  uint64
	silenceStartTime time.Time
	timeoutCount     int
}

// measureSilence returns for how long the calls have seen the same wait while isDataDue.
func (p *streamProgress) measureSilence(isDataDue bool) time.Duration {
	if count := p.waitCount.Load(); !isDataDue || count%2 == 0 || count != p.polledWaitCount {
		p.polledWaitCount, p.silenceStartTime = count, time.Now()
	}
	return time.Since(p.silenceStartTime)
}

func (p *streamProgress) getSilenceTimeout() time.Duration {
	return streamSilenceTimeout << min(p.timeoutCount, maxSilenceDoublingCount)
}

// IsConnected reports whether a replica serves the subscription at present. Any goroutine may call it.
func (s *Subscription[C]) IsConnected() bool { return s.monitor.stream.isOpen.Load() }

// GetHighestOp returns the last executed op that a replica has reported in the latest poll, or 0 if none has
// answered. Any goroutine may call it.
func (s *Subscription[C]) GetHighestOp() uint64 { return findHighestOp(s.monitor.getStatuses()) }

// IsCutOff reports whether the subscription reaches only a minority without a primary, and has delivered the changes
// of that minority. It fails if that lasts for Timeout. Any goroutine may call it.
func (s *Subscription[C]) IsCutOff() bool { return s.monitor.isCutOff() && len(s.batches) == 0 }
