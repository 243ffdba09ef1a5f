package eventloop

import (
	"fmt"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// minRuntimeTimeout is the resolution of the Go runtime's timers.
const minRuntimeTimeout = time.Millisecond

// runtimePoller parks a loop's goroutine until its epoll descriptor is readable. A goroutine that repeats short
// blocking system calls would keep its processor instead (journal/bugs/719-too-many-nodes-in-one-test-process.md).
type runtimePoller struct {
	// file owns the epoll descriptor.
	file    *os.File
	rawConn syscall.RawConn
	// readEvents sets eventCount and errno without blocking. It is a field, so that a wait does not allocate.
	readEvents func(uintptr) (isDone bool)
	eventCount int
	errno      unix.Errno
}

// registerWithRuntime makes the waits of at least minRuntimeTimeout release the processor.
func (p *poller) registerWithRuntime() (err error) {
	if err := unix.SetNonblock(p.epollFD, true); err != nil {
		return fmt.Errorf("set O_NONBLOCK on the epoll descriptor: %w", err)
	}
	r := &runtimePoller{file: os.NewFile(uintptr(p.epollFD), "epoll")}
	r.readEvents = func(uintptr) bool {
		r.eventCount, r.errno = p.callEpollWait(0)
		return r.eventCount != 0 || r.errno != 0
	}
	p.runtimePoller = r
	if err := r.file.SetReadDeadline(time.Time{}); err != nil {
		return fmt.Errorf("register the epoll descriptor with the Go runtime: %w", err)
	}
	r.rawConn, err = r.file.SyscallConn()
	return err
}

func (r *runtimePoller) waitForEvents(timeout time.Duration) (int, unix.Errno) {
	if r.file.SetReadDeadline(time.Now().Add(timeout)) != nil || r.rawConn.Read(r.readEvents) != nil {
		r.readEvents(0) // GetInputHorizon must cover the input that arrived before the timeout.
	}
	return r.eventCount, r.errno
}

func (p *poller) closeEpoll() {
	if p.runtimePoller == nil {
		closeDescriptor(p.epollFD)
		return
	}
	_ = p.runtimePoller.file.Close() // An epoll descriptor has no output to lose.
}
