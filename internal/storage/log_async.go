package storage

import (
	"errors"
	"fmt"
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// maxAsyncWriteSize limits AIO to a lightly loaded log. The sync of such a write runs in a kernel worker
// that is bound to one CPU, and on a busy machine waits there (journal/040-wal-write-mode.md).
const maxAsyncWriteSize = 8 << 10

// maxLargeAsyncWriteSize applies after AllowLargeWrites. It bounds the time for which the caller encodes a write.
const maxLargeAsyncWriteSize = 256 << 10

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

// AsyncAppender lets an event loop run a small LogWrite with Linux AIO, without waking another thread.
// The kernel queues a direct overwrite without waiting for it, unless the file system is frozen or the queue is full.
type AsyncAppender struct {
	maxWriteSize int
	context      uintptr
	request      aioRequest
	event        aioEvent
	// write is the write in flight, or nil.
	write     *LogWrite
	startTime time.Time
}

// NewAsyncAppender returns an appender that signals eventFD at each completion.
// It fails if the kernel offers no AIO.
func NewAsyncAppender(eventFD int) (*AsyncAppender, error) {
	a := &AsyncAppender{maxWriteSize: maxAsyncWriteSize, request: aioRequest{command: aioCommandWrite,
		writeFlags: unix.RWF_DSYNC, flags: aioFlagSignalFile, signalledFD: uint32(eventFD)}}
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

// AllowLargeWrites requires that no execution thread uses the CPU of the disk's interrupts. It then saves an on-sale
// 0.2 ms (journal/checks/5160-on-sale-against-the-earlier-release.md).
func (a *AsyncAppender) AllowLargeWrites() { a.maxWriteSize = maxLargeAsyncWriteSize }

// TryStart starts write. If it returns false, the caller runs write itself.
func (a *AsyncAppender) TryStart(write *LogWrite) bool {
	file, isOSFile := write.file.(*vfs.OSFile)
	if !isOSFile || a.write != nil || write.size > a.maxWriteSize {
		return false
	}
	data := write.encode()
	// data is a heap buffer, which stays reachable from a.write and is never moved.
	a.request.descriptor, a.request.buffer = uint32(file.GetDescriptor()), uint64(uintptr(unsafe.Pointer(&data[0])))
	a.request.size, a.request.offset = uint64(len(data)), int64(write.header.offset)
	requests := [1]uintptr{uintptr(unsafe.Pointer(&a.request))}
	submittedCount, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, a.context, 1, uintptr(unsafe.Pointer(&requests)))
	runtime.KeepAlive(a)
	if errno != 0 || submittedCount != 1 {
		return false
	}
	a.write, a.startTime = write, write.log.syncs.startWrite()
	return true
}

// Poll reports whether the write in flight has completed, and with which result
// of LogWrite.Run. It does not block.
func (a *AsyncAppender) Poll() (isComplete bool, err error) {
	write := a.write
	if write == nil {
		return false, nil
	}
	eventCount, errno := a.getEvents()
	if errno != 0 || eventCount == 0 {
		return false, nil
	}
	a.write = nil
	write.log.syncs.finishWrite(a.startTime)
	switch result := a.event.result; {
	case result < 0:
		err = write.file.(*vfs.OSFile).WrapError("write", unix.Errno(-result))
	case uint64(result) != a.request.size:
		err = errors.New("short write to the log")
	default:
		err = vfs.CheckFilePath(write.file)
	}
	return true, write.finish(err)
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
}
