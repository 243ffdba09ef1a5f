// Package bootclock notices suspensions of the machine, during which Go's monotonic clock and its timers stand still.
package bootclock

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// maxBootTimeError bounds the suspensions that GetTime may omit.
const maxBootTimeError = 10 * time.Millisecond

// bootTimeSample is a reading of CLOCK_BOOTTIME.
type bootTimeSample struct {
	bootTime time.Duration
	readTime time.Time
}

var (
	latestBootTimeSample atomic.Pointer[bootTimeSample]
	jumpCount            atomic.Uint64
)

// GetJumpCount returns a number that grows with each suspension, and with each step of the wall clock. An age that Go's
// clock has measured is valid only if the number has stayed the same.
func GetJumpCount() uint64 {
	GetTime()
	return jumpCount.Load()
}

// RecordJump increments the result of GetJumpCount.
func RecordJump() { jumpCount.Add(1) }

// GetTime reads a clock that includes suspensions of the machine. That takes a system call only after the wall
// clock has moved against Go's monotonic clock, as it does in a suspension.
func GetTime() time.Duration {
	now := time.Now()
	if sample := latestBootTimeSample.Load(); sample != nil {
		elapsed, wallElapsed := now.Sub(sample.readTime), time.Duration(now.UnixNano()-sample.readTime.UnixNano())
		if (wallElapsed - elapsed).Abs() < maxBootTimeError {
			return sample.bootTime + elapsed
		}
	}
	RecordJump()
	var reading unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &reading) // It fails only for an unknown clock.
	if time.Since(now) < time.Millisecond {
		latestBootTimeSample.Store(&bootTimeSample{time.Duration(reading.Nano()), now})
	}
	return time.Duration(reading.Nano())
}
