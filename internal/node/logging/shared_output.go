package logging

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// sharedOutput writes to an open file description that must keep its mode, because other processes may share it.
// While file is full, descriptor refers to nullDevice instead, so that a direct write does not block.
type sharedOutput struct {
	// file is a duplicate of descriptor.
	file, nullDevice *os.File
	descriptor       int
}

// Write implements io.Writer. It is not safe for concurrent use.
func (o *sharedOutput) Write(line []byte) (int, error) {
	if err := o.waitUntilWritable(); err != nil {
		return 0, err
	}
	byteCount, err := o.file.Write(line)
	return byteCount, errors.Join(err, o.waitUntilWritable())
}

func (o *sharedOutput) waitUntilWritable() error {
	if isWritable, err := o.pollFile(0); isWritable || err != nil {
		return err
	}
	if err := unix.Dup3(int(o.nullDevice.Fd()), o.descriptor, 0); err != nil {
		return err
	}
	_, err := o.pollFile(-1)
	return errors.Join(err, unix.Dup3(int(o.file.Fd()), o.descriptor, 0))
}

// pollFile reports whether file is writable or has lost its reader. A negative timeout is infinite.
func (o *sharedOutput) pollFile(timeoutMilliseconds int) (bool, error) {
	descriptors := []unix.PollFd{{Fd: int32(o.file.Fd()), Events: unix.POLLOUT}}
	for {
		if readyCount, err := unix.Poll(descriptors, timeoutMilliseconds); !errors.Is(err, unix.EINTR) {
			return readyCount > 0, err
		}
	}
}
