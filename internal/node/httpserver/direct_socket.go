package httpserver

import (
	"io"
	"net"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// directSocket reads and writes a TCP connection with system calls of which the Go scheduler is not notified. They
// never block, and it would hand the processor of a slow one to another thread. They also skip the file layer.
type directSocket struct {
	rawConnection syscall.RawConn
	input, output socketCall
}

// socketCall is the state of one direction. It is a field, so that a call does not allocate.
type socketCall struct {
	mutex       sync.Mutex
	attempt     func(descriptor uintptr) (isDone bool)
	buffer      []byte
	flags, size uintptr
	errno       unix.Errno
}

// newDirectSocket returns connection itself unless it uses TCP.
func newDirectSocket(connection net.Conn) io.ReadWriter {
	tcpConnection, isTCP := connection.(*net.TCPConn)
	if !isTCP {
		return connection
	}
	rawConnection, err := tcpConnection.SyscallConn()
	if err != nil {
		return connection
	}
	s := &directSocket{rawConnection: rawConnection}
	s.input.bindSystemCall(unix.SYS_RECVFROM, 0)
	s.output.bindSystemCall(unix.SYS_SENDTO, unix.MSG_NOSIGNAL)
	return s
}

func (c *socketCall) bindSystemCall(number, flags uintptr) {
	c.flags = flags
	c.attempt = func(descriptor uintptr) bool {
		for c.errno = unix.EINTR; c.errno == unix.EINTR; {
			c.size, _, c.errno = unix.RawSyscall6(number, descriptor,
				uintptr(unsafe.Pointer(unsafe.SliceData(c.buffer))), uintptr(len(c.buffer)), c.flags, 0, 0)
		}
		return c.errno != unix.EAGAIN
	}
}

// transferBytes needs mutex. retry is a method of syscall.RawConn.
func (c *socketCall) transferBytes(name string, retry func(func(uintptr) bool) error, buffer []byte) (int, error) {
	c.buffer = buffer
	err := retry(c.attempt)
	switch c.buffer = nil; {
	case err != nil:
		return 0, err
	case c.errno != 0:
		return 0, &net.OpError{Op: name, Net: "tcp", Err: c.errno}
	}
	return int(c.size), nil
}

// setCorked makes the kernel combine the following writes with the first one after setCorked(false).
func (s *directSocket) setCorked(isCorked bool) {
	s.output.mutex.Lock()
	defer s.output.mutex.Unlock()
	if s.output.flags &^= unix.MSG_MORE; isCorked {
		s.output.flags |= unix.MSG_MORE
	}
}

// Read implements io.Reader.
func (s *directSocket) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	s.input.mutex.Lock()
	defer s.input.mutex.Unlock()
	size, err := s.input.transferBytes("read", s.rawConnection.Read, buffer)
	if size == 0 && err == nil {
		return 0, io.EOF
	}
	return size, err
}

// Write implements io.Writer.
func (s *directSocket) Write(data []byte) (sentSize int, err error) {
	s.output.mutex.Lock()
	defer s.output.mutex.Unlock()
	for size := 0; sentSize < len(data) && err == nil; sentSize += size {
		size, err = s.output.transferBytes("write", s.rawConnection.Write, data[sentSize:])
	}
	return sentSize, err
}
