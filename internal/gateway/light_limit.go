package gateway

import (
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const (
	// maxExecutionDelay is the queue before the primary's state machine that the light lanes may cause.
	maxExecutionDelay = 30 * time.Millisecond
	// minStandingDuration is for how long each result must exceed it. One slow prepare is no queue.
	minStandingDuration = 50 * time.Millisecond
	// maxLightReduction leaves the light lanes some throughput when others cause the queue.
	maxLightReduction = 16
)

// lightLimiter reduces costWindow.getMinLightCost while the state machine is overloaded. The queue then moves from the
// primary to the lanes, where urgent requests pass and abandoned ones are dropped (journal/10080-overload-control.md).
type lightLimiter struct {
	// excessReduction is the divisor of the limit, less 1.
	excessReduction float64
	// queueStartTime is 0 unless every result since then has exceeded maxExecutionDelay.
	queueStartTime time.Duration
	// excessDelay is by how much the last result has exceeded it.
	excessDelay time.Duration
}

func (l *lightLimiter) reduceLimit(limit int64) int64 {
	if l.excessReduction == 0 {
		return limit
	}
	return int64(float64(limit) / (1 + l.excessReduction))
}

// observeTiming takes the timing of requests that are roundFraction of those in flight.
func (l *lightLimiter) observeTiming(now time.Duration, timing wire.PackTiming, roundFraction float64) {
	// Slow disks delay the next prepare by up to one sync at any load.
	delay := timing.Execution + max(timing.PrepareWait-timing.Sync, 0)
	l.excessDelay = max(delay-maxExecutionDelay, 0)
	reduction, step := 1+l.excessReduction, 1+windowGain*roundFraction
	switch {
	case l.excessDelay == 0:
		l.queueStartTime, reduction = 0, reduction/step
	case l.queueStartTime == 0:
		l.queueStartTime = now
	case now-l.queueStartTime >= minStandingDuration:
		reduction = max(reduction*step, float64(delay)/float64(maxExecutionDelay))
	}
	l.excessReduction = min(max(reduction, 1), maxLightReduction) - 1
}
