package server

import (
	"os"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog/internal/network/eventloop"
)

// maxWallClockJitter is the change of the wall clock against the process's clock that counts as a step.
const maxWallClockJitter = 10 * time.Millisecond

// bootClock reads CLOCK_BOOTTIME, which continues across process restarts and while the machine is
// suspended. It makes that system call only after a step of the wall clock, which each suspension causes.
type bootClock struct {
	// id is 0 if the boot cannot be identified.
	id uint64
	// origin is a time.Now, at which the clock had the value originUptime.
	origin       time.Time
	originUptime time.Duration
}

func newBootClock() *bootClock {
	clock := &bootClock{origin: time.Now(), originUptime: eventloop.ReadClock()}
	uptime, uptimeErr := readUptime()
	bootID, idErr := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if uptimeErr != nil || idErr != nil || len(bootID) == 0 {
		return clock
	}
	// A time namespace shifts the clock. Kernels without them lack the file.
	namespaceOffsets, _ := os.ReadFile("/proc/self/timens_offsets")
	return &bootClock{id: xxh3.Hash(append(bootID, namespaceOffsets...)), origin: time.Now(), originUptime: uptime}
}

func readUptime() (time.Duration, error) {
	var uptime unix.Timespec
	err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &uptime)
	return time.Duration(uptime.Nano()), err
}

// getTime returns the time since the boot, and the wall clock in Unix nanoseconds.
func (c *bootClock) getTime() (time.Duration, int64) {
	now := time.Now()
	elapsed := now.Sub(c.origin)
	wallElapsed := time.Duration(now.UnixNano() - c.origin.UnixNano())
	if c.id == 0 || (wallElapsed-elapsed).Abs() <= maxWallClockJitter {
		return c.originUptime + elapsed, now.UnixNano()
	}
	uptime, _ := readUptime() // readUptime has succeeded before, and returns 0 after an error.
	c.origin, c.originUptime = time.Now(), max(uptime, c.originUptime+elapsed)
	return c.originUptime, c.origin.UnixNano()
}
