package logging

import (
	"errors"
	"io"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// MakeNonblocking keeps direct writes to the descriptor of output from blocking on a full pipe or socket.
// The runtime writes the trace of a crash to standard error with all goroutines stopped, so a blocked reader would
// otherwise prevent the exit. The result has the same destination as output, and waits for the reader.
func MakeNonblocking(output io.Writer) (io.Writer, error) {
	file, isFile := output.(*os.File)
	if !isFile {
		return output, nil
	}
	info, err := file.Stat()
	if err != nil || info.Mode()&(os.ModeNamedPipe|os.ModeSocket) == 0 {
		return output, err
	}
	descriptor := int(file.Fd())
	// O_NONBLOCK needs a new open file description, so that other writers keep their mode.
	path := "/proc/self/fd/" + strconv.Itoa(descriptor)
	if reopened, err := unix.Open(path, unix.O_WRONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0); err == nil {
		// NewFile polls a descriptor that has O_NONBLOCK.
		return os.NewFile(uintptr(reopened), file.Name()), unix.Dup3(reopened, descriptor, 0)
	}
	// A socket, or a pipe of another user, cannot be reopened.
	nullDevice, err := os.OpenFile(os.DevNull, os.O_WRONLY, 0)
	if err != nil {
		return nil, err
	}
	duplicate, err := unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, errors.Join(err, nullDevice.Close())
	}
	return &sharedOutput{
		file: os.NewFile(uintptr(duplicate), file.Name()), nullDevice: nullDevice, descriptor: descriptor,
	}, nil
}
