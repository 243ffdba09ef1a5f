package logging

import (
	"errors"
	"io"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// MakeNonblocking makes direct writes to the descriptor of output fail instead of block, if it is a pipe or a socket.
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
	if err := setNonblocking(descriptor); err != nil {
		return nil, err
	}
	duplicate, err := unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(duplicate), file.Name()), nil // NewFile polls a descriptor that has O_NONBLOCK.
}

// setNonblocking sets O_NONBLOCK in a new open file description, so that other writers keep their mode. A socket, or
// a pipe of another user, cannot be reopened, and gets the flag in the inherited description.
func setNonblocking(descriptor int) error {
	path := "/proc/self/fd/" + strconv.Itoa(descriptor)
	reopened, err := unix.Open(path, unix.O_WRONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return unix.SetNonblock(descriptor, true)
	}
	return errors.Join(unix.Dup3(reopened, descriptor, 0), unix.Close(reopened))
}
