package logging

import (
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// The watchdog counts its own checks, so a pause of the whole process, as by SIGSTOP, counts only once.
	watchdogInterval     = time.Second
	maxBlockedCheckCount = 10
	// crashExitCode is that of the runtime after a panic.
	crashExitCode = 2
)

// watchdog is global, because its system calls take the addresses of its fields.
var watchdog struct {
	once      sync.Once
	tickCount uint32
	// startCount is 1 once runWatchdog is in its system call.
	startCount uint32
	timeout    unix.Timespec
	descriptor unix.PollFd
}

// StartCrashWatchdog ends the process once no goroutine has run, and standard error has not been writable, for
// maxBlockedCheckCount checks. The runtime is then blocked in the trace of a crash, which it writes with all goroutines
// stopped.
func StartCrashWatchdog() {
	watchdog.once.Do(func() {
		go func() {
			for range time.Tick(watchdogInterval) {
				atomic.AddUint32(&watchdog.tickCount, 1)
			}
		}()
		go runWatchdog()
		for atomic.LoadUint32(&watchdog.startCount) == 0 {
			time.Sleep(time.Millisecond)
		}
	})
}

// The runtime keeps this symbol for external callers (go.dev/issue/67401).
//
//go:linkname enterSystemCall runtime.entersyscall
func enterSystemCall()

// runWatchdog counts as one endless system call, so the runtime neither stops it nor waits for it. It must not grow
// its stack, write a pointer or call instrumented code.
//
//go:nosplit
//go:norace
//go:nocheckptr
func runWatchdog() {
	enterSystemCall()
	watchdog.startCount = 1
	timeout, descriptor := uintptr(unsafe.Pointer(&watchdog.timeout)), uintptr(unsafe.Pointer(&watchdog.descriptor))
	for lastTickCount, blockedCount := uint32(0), 0; blockedCount < maxBlockedCheckCount; {
		watchdog.timeout = unix.Timespec{Sec: int64(watchdogInterval / time.Second)}
		for errno := unix.EINTR; errno == unix.EINTR; {
			_, _, errno = syscall.RawSyscall6(unix.SYS_NANOSLEEP, timeout, timeout, 0, 0, 0, 0)
		}
		watchdog.timeout, watchdog.descriptor = unix.Timespec{}, unix.PollFd{Fd: 2, Events: unix.POLLOUT}
		readyCount, _, _ := syscall.RawSyscall6(unix.SYS_PPOLL, descriptor, 1, timeout, 0, 0, 0)
		// An atomic load would call the race detector.
		if tickCount := watchdog.tickCount; readyCount != 0 || tickCount != lastTickCount {
			lastTickCount, blockedCount = tickCount, 0
		} else {
			blockedCount++
		}
	}
	_, _, _ = syscall.RawSyscall6(unix.SYS_EXIT_GROUP, crashExitCode, 0, 0, 0, 0, 0)
}
