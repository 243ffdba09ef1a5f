package eventloop

import (
	"fmt"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// maxWait lets an idle loop yield before the runtime preempts it.
	maxWait = 7 * time.Millisecond
	// maxParkedWait replaces it in a parked loop.
	maxParkedWait = time.Minute
	// loadWindow is the period over which the event rate is measured for coalescing.
	loadWindow        = 2 * time.Millisecond
	defaultTimerSlack = 50 * time.Microsecond
)

// poller waits for epoll events with microsecond deadlines and without Go timers.
//
// A wait through the Go runtime lets the system monitor take the processor away, which wakes other
// threads on both edges of every wait. After ClaimProcessors a loop therefore keeps its processor and waits in a
// raw system call, which the runtime can still interrupt with its preemption signal
// (journal/050-event-loop.md).
type poller struct {
	epollFD            int
	coalescingInterval time.Duration
	spin               spinPolicy
	lastPollTime       time.Duration
	// waitDuration is the time for which the last poll has waited for events, up to its timeout.
	waitDuration time.Duration
	// hasMillisecondTimeout is set on kernels before 5.11, which lack epoll_pwait2.
	hasMillisecondTimeout bool
	// keepsProcessor hides the waits from the Go scheduler. See ClaimProcessors.
	keepsProcessor bool
	// parksWhenIdle is that of LoopOptions. Such a loop isParked after a wait of maxWait without an event.
	parksWhenIdle, isParked bool
	// runtimePoller is set in a running loop without keepsProcessor.
	runtimePoller *runtimePoller

	isSaturated      bool
	shouldCoalesce   atomic.Bool
	windowStart      time.Duration
	windowEventCount int

	timeout unix.Timespec
	events  [maxEventsPerWait]unix.EpollEvent
}

// waitForCoalescing reports whether the loop is coalescing. If so, it first sleeps, without watching
// any descriptor or deadline, until the coalescing interval since the last poll has passed.
func (p *poller) waitForCoalescing() (isCoalescing bool) {
	if !p.shouldCoalesce.Load() || p.isSaturated {
		return false
	}
	// The kernel extends every sleep by the thread's timer slack.
	if remaining := p.lastPollTime + p.coalescingInterval - ReadClock() - defaultTimerSlack; remaining > 0 {
		p.timeout = unix.NsecToTimespec(int64(remaining))
		// An interrupted sleep only shortens the interval.
		_, _ = p.callBlocking(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&p.timeout)), 0, 0, 0)
	}
	return true
}

// wait returns the ready events, blocking until deadline if there is none.
func (p *poller) wait(deadline time.Duration) ([]unix.EpollEvent, error) {
	startTime := ReadClock()
	maxTimeout := maxWait
	if p.isParked {
		maxTimeout = maxParkedWait
	}
	timeout := min(max(deadline-startTime, 0), maxTimeout)
	if timeout > defaultTimerSlack {
		timeout -= defaultTimerSlack // The kernel adds it again.
	}
	count, errno := p.waitForEvents(startTime, timeout)
	p.lastPollTime = ReadClock()
	p.waitDuration = min(p.lastPollTime-startTime, timeout+defaultTimerSlack)
	if errno != 0 {
		count = 0
		switch {
		case errno == unix.EINTR:
		case (errno == unix.ENOSYS || errno == unix.EPERM) && !p.hasMillisecondTimeout:
			p.hasMillisecondTimeout = true
		default:
			return nil, fmt.Errorf("wait for epoll events: %w", errno)
		}
	}
	p.isParked = p.parksWhenIdle && count == 0 && deadline-startTime > maxWait
	p.isSaturated = count == len(p.events)
	p.measureLoad(count)
	return p.events[:count], nil
}

func (p *poller) waitForEvents(startTime, timeout time.Duration) (int, unix.Errno) {
	now := startTime
	for ; now < min(p.spin.endTime, startTime+timeout); now = ReadClock() {
		if count, errno := p.callEpollWait(0); count != 0 || errno != 0 {
			return count, errno
		}
		// The kernel may have placed a thread that this loop has woken on the same CPU.
		_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
	}
	timeout = max(startTime+timeout-now, 0)
	if p.runtimePoller != nil && timeout >= minRuntimeTimeout {
		return p.runtimePoller.waitForEvents(timeout)
	}
	return p.callEpollWait(timeout)
}

// measureLoad enables coalescing while an interval is expected to gather at least two events.
func (p *poller) measureLoad(eventCount int) {
	p.windowEventCount += eventCount
	elapsed := p.lastPollTime - p.windowStart
	if elapsed < loadWindow {
		return
	}
	p.shouldCoalesce.Store(p.coalescingInterval > defaultTimerSlack &&
		time.Duration(p.windowEventCount)*p.coalescingInterval >= 2*elapsed)
	p.windowStart, p.windowEventCount = p.lastPollTime, 0
}

func (p *poller) callEpollWait(timeout time.Duration) (int, unix.Errno) {
	fd, events := uintptr(p.epollFD), uintptr(unsafe.Pointer(&p.events))
	if p.hasMillisecondTimeout {
		milliseconds := uintptr((timeout + time.Millisecond - 1) / time.Millisecond)
		return p.callBlocking(unix.SYS_EPOLL_PWAIT, fd, events, maxEventsPerWait, milliseconds)
	}
	p.timeout = unix.NsecToTimespec(int64(timeout))
	return p.callBlocking(unix.SYS_EPOLL_PWAIT2, fd, events, maxEventsPerWait, uintptr(unsafe.Pointer(&p.timeout)))
}

// callBlocking makes a system call that may sleep. Its arguments may point into p, which is on the heap and so does
// not move.
func (p *poller) callBlocking(number, first, second, third, fourth uintptr) (int, unix.Errno) {
	if p.keepsProcessor && !p.isParked {
		result, _, errno := unix.RawSyscall6(number, first, second, third, fourth, 0, 0)
		return int(result), errno
	}
	result, _, errno := unix.Syscall6(number, first, second, third, fourth, 0, 0)
	return int(result), errno
}
