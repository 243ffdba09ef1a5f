package storage

import (
	"errors"
	"fmt"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog/internal/wire"
)

// maxAsyncWriteSize limits AIO to a lightly loaded log. The sync of such a write runs in a kernel worker
// that is bound to one CPU, and on a busy machine waits there (journal/040-wal-write-mode.md).
const maxAsyncWriteSize = 8 << 10

// Constants of linux/aio_abi.h.
const (
	aioCommandWrite   = 1
	aioFlagSignalFile = 1
)

// aioRequest is struct iocb on a little-endian machine.
type aioRequest struct {
	_           uint64
	_           uint32
	writeFlags  uint32
	command     uint16
	_           int16
	descriptor  uint32
	buffer      uint64
	size        uint64
	offset      int64
	_           uint64
	flags       uint32
	signalledFD uint32
}

// aioEvent is struct io_event.
type aioEvent struct {
	_      [2]uint64
	result int64
	_      int64
}

// AsyncAppender lets an event loop start a Log.Append with Linux AIO, without
// waking another thread. It takes only writes that the kernel can queue without
// blocking: small direct overwrites within the current segment, on a file
// system that honors RWF_DSYNC. It counts as the log's appending goroutine from
// TryStart until Poll reports the completion.
type AsyncAppender struct {
	context uintptr
	request aioRequest
	event   aioEvent

	// log is nil unless a write is in flight.
	log      *Log
	prepares []*wire.Prepare
}

// NewAsyncAppender returns an appender that signals eventFD at each completion.
// It fails if the kernel offers no AIO.
func NewAsyncAppender(eventFD int) (*AsyncAppender, error) {
	a := &AsyncAppender{request: aioRequest{command: aioCommandWrite, writeFlags: unix.RWF_DSYNC, flags: aioFlagSignalFile, signalledFD: uint32(eventFD)}}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&a.context)), 0); errno != 0 {
		return nil, fmt.Errorf("io_setup: %w", errno)
	}
	// A seccomp filter may allow io_setup and refuse io_getevents, so that no write would ever complete.
	if _, errno := a.getEvents(); errno != 0 {
		a.Close()
		return nil, fmt.Errorf("io_getevents: %w", errno)
	}
	return a, nil
}

// TryStart starts to append prepares. If it returns false, nothing has
// happened, and the caller passes them to Log.Append.
func (a *AsyncAppender) TryStart(l *Log, prepares []*wire.Prepare) bool {
	file, isOSFile := l.file.(*osFile)
	if !isOSFile || file.isBuffered.Load() || !file.supportsSyncFlag() {
		return false
	}
	if l.failure != nil || l.needsNewSegment || len(prepares) == 0 || prepares[0].Op != l.head.Op+1 {
		return false
	}
	_, size := countFittingPrepares(prepares, maxSegmentSize)
	if _, err := l.findParent(prepares); err != nil || size > maxAsyncWriteSize || int64(l.writeOffset+size) > min(l.writtenSize, int64(l.options.SegmentSize)) {
		return false
	}
	data := l.encodeRecords(l.getNewestDescriptor(), l.writeOffset, l.head, prepares)
	// data is the log's own heap buffer, which stays reachable and is never moved.
	a.request.descriptor, a.request.buffer = uint32(file.file.Fd()), uint64(uintptr(unsafe.Pointer(&data[0])))
	a.request.size, a.request.offset = uint64(len(data)), int64(l.writeOffset)
	requests := [1]uintptr{uintptr(unsafe.Pointer(&a.request))}
	submittedCount, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, a.context, 1, uintptr(unsafe.Pointer(&requests)))
	runtime.KeepAlive(a)
	if errno != 0 || submittedCount != 1 {
		return false
	}
	a.log, a.prepares = l, prepares
	return true
}

// Poll reports whether the write in flight has completed, and with which result
// of Log.Append. It does not block.
func (a *AsyncAppender) Poll() (isComplete bool, err error) {
	l := a.log
	if l == nil {
		return false, nil
	}
	eventCount, errno := a.getEvents()
	if errno != 0 || eventCount == 0 {
		return false, nil
	}
	prepares := a.prepares
	a.log, a.prepares = nil, nil
	switch result := a.event.result; {
	case result < 0:
		return true, l.recordFailure(l.file.(*osFile).wrapError("write", unix.Errno(-result)))
	case uint64(result) != a.request.size:
		return true, l.recordFailure(errors.New("short write to the log"))
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.publishRecords(prepares, int(a.request.size))
	return true, nil
}

// getEvents reads at most one completion into event. It does not block.
func (a *AsyncAppender) getEvents() (eventCount uintptr, errno unix.Errno) {
	var noTimeout unix.Timespec
	eventCount, _, errno = unix.RawSyscall6(unix.SYS_IO_GETEVENTS, a.context, 0, 1,
		uintptr(unsafe.Pointer(&a.event)), uintptr(unsafe.Pointer(&noTimeout)), 0)
	return eventCount, errno
}

// Close waits for a write in flight, and abandons it. It precedes Storage.Close.
func (a *AsyncAppender) Close() {
	_, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, a.context, 0, 0) // It fails only for an invalid context.
	if a.log != nil {
		a.log.needsNewSegment = true
	}
}
