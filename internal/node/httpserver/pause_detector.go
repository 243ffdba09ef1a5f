package httpserver

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	// maxPauseDuration is the longest pause of the process after which its connections still carry writes.
	maxPauseDuration   = DefaultRequestTimeout
	pauseCheckInterval = 250 * time.Millisecond
)

// pauseDetector notices that the process has not run for more than maxPauseDuration. Its times are of getBootTime.
type pauseDetector struct {
	lastRunTime, pauseEndTime atomic.Int64
}

// startPauseDetector returns a detector that works until ctx ends.
func startPauseDetector(ctx context.Context) *pauseDetector {
	detector := &pauseDetector{}
	detector.lastRunTime.Store(int64(getBootTime()))
	go func() {
		for ticks := time.Tick(pauseCheckInterval); ; {
			select {
			case <-ticks:
				now := getBootTime()
				detector.pauseEndTime.Store(int64(detector.getPauseEndTime(now)))
				detector.lastRunTime.Store(int64(now))
			case <-ctx.Done():
				return
			}
		}
	}()
	return detector
}

// getPauseEndTime returns the end of the last pause, or 0. It does not wait for the next tick.
func (d *pauseDetector) getPauseEndTime(now time.Duration) time.Duration {
	if now-time.Duration(d.lastRunTime.Load()) > maxPauseDuration {
		return now
	}
	return time.Duration(d.pauseEndTime.Load())
}
