package httpserver

import (
	"bytes"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog/internal/network/eventloop"
)

// maxStreamBufferSize is the unread input from which a socket is not read, and the unsent output from which a writer
// waits.
const maxStreamBufferSize = 64 << 10

// loopStream is the net.Conn through which a handler uses a connection of a loop. A coroutine waits by returning
// control to the loop, and any other goroutine by blocking.
type loopStream struct {
	owner                       *httpConnection
	localAddress, remoteAddress net.Addr
	// coroutine is not nil while the handler runs on the loop.
	coroutine *coroutine
	// These are method values, which would otherwise be allocated at each use.
	sendOutputFunc  func()
	isAbandonedFunc func() bool

	mutex sync.Mutex
	// input may be the loop's own buffer until HandleData returns. output has not reached the loop yet.
	input, output []byte
	// inputTime is the eventloop.ReadClock time at which the loop has read the last input.
	inputTime time.Duration
	// The deadlines are eventloop.ReadClock times.
	readDeadline, writeDeadline time.Duration
	hasInputEnded, isClosed     bool
	isPaused, isWriteBlocked    bool
	// changed is closed at the next change of these fields. It is nil unless a goroutine waits.
	changed chan struct{}
}

// signalChange needs mutex.
func (s *loopStream) signalChange() {
	if s.changed != nil {
		close(s.changed)
		s.changed = nil
	}
}

// watchChange needs mutex.
func (s *loopStream) watchChange() <-chan struct{} {
	if s.changed == nil {
		s.changed = make(chan struct{})
	}
	return s.changed
}

func (s *loopStream) applyChange(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
	s.signalChange()
}

// awaitChange needs mutex, which it releases meanwhile. It fails only if deadline has passed before the call.
func (s *loopStream) awaitChange(deadline time.Duration) error {
	timeout := deadline - eventloop.ReadClock()
	if timeout <= 0 {
		return os.ErrDeadlineExceeded
	}
	defer s.mutex.Lock()
	if running := s.coroutine; running != nil {
		s.mutex.Unlock()
		running.awaitEvent(deadline)
		return nil
	}
	changed := s.watchChange()
	s.mutex.Unlock()
	select {
	case <-changed:
	case <-time.After(timeout):
	}
	return nil
}

// addInput runs on the loop. keepInput must follow before data becomes invalid.
func (s *loopStream) addInput(data []byte) (isBorrowed bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isBorrowed = len(s.input) == 0; isBorrowed {
		s.input = slices.Clip(data)
	} else {
		s.input = append(s.input, data...)
	}
	s.inputTime = s.owner.loop.GetTime()
	s.signalChange()
	return isBorrowed
}

func (s *loopStream) keepInput(isBorrowed bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isBorrowed {
		s.input = bytes.Clone(s.input)
	}
	if len(s.input) >= maxStreamBufferSize {
		s.isPaused = true
		s.owner.conn.PauseReading()
	}
}

// discardInput needs mutex.
func (s *loopStream) discardInput(size int) {
	if s.input = s.input[size:]; len(s.input) == 0 {
		s.input = nil
	}
	if s.isPaused && len(s.input) < maxStreamBufferSize/2 {
		s.isPaused = false
		s.owner.loop.Post(s.owner.conn.ResumeReading)
	}
}

// Read implements net.Conn.
func (s *loopStream) Read(buffer []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.input) == 0 && len(buffer) > 0 {
		switch {
		case s.isClosed:
			return 0, net.ErrClosed
		case s.hasInputEnded:
			return 0, io.EOF
		}
		if err := s.awaitChange(s.readDeadline); err != nil {
			return 0, err
		}
	}
	size := copy(buffer, s.input)
	s.discardInput(size)
	return size, nil
}

// Write implements net.Conn. A handler leaves the loop when the socket is full.
func (s *loopStream) Write(data []byte) (size int, err error) {
	conn := s.owner.conn
	for size < len(data) && err == nil {
		part := data[size:min(size+maxStreamBufferSize, len(data))]
		if s.coroutine != nil && conn.IsOpen() && !conn.IsWriteBlocked() {
			if conn.Write(part); conn.GetBufferedByteCount() >= maxStreamBufferSize {
				conn.Flush()
			}
		} else if err = s.queueOutput(part); err != nil {
			break
		}
		size += len(part)
	}
	// The first output answers a read, which may be an endless stream.
	s.owner.socket.phase.CompareAndSwap(phaseUnansweredRead, phaseAnswered)
	return size, err
}

func (s *loopStream) queueOutput(data []byte) error {
	s.leaveLoop()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for !s.isClosed && (s.isWriteBlocked || len(s.output) >= maxStreamBufferSize) {
		if err := s.awaitChange(s.writeDeadline); err != nil {
			return err
		}
	}
	if s.isClosed || len(s.output) == 0 && !s.owner.loop.Post(s.sendOutputFunc) {
		return net.ErrClosed
	}
	s.output = append(s.output, data...)
	return nil
}

// sendOutput runs on the loop.
func (s *loopStream) sendOutput() {
	s.applyChange(func() {
		conn := s.owner.conn
		conn.WriteImmutable(s.output)
		conn.Flush()
		s.output, s.isWriteBlocked = nil, conn.IsWriteBlocked()
	})
}

// callOnLoop returns once function has run, or at once if the loop has stopped. The loop itself must not call it.
func (s *loopStream) callOnLoop(function func()) {
	for hasRun := false; !hasRun; {
		loop, done := s.getLoop(), make(chan bool, 1)
		isPosted := loop.Post(func() {
			isOwner := s.getLoop() == loop
			if isOwner {
				function()
			}
			done <- isOwner
		})
		hasRun = !isPosted || <-done
	}
}

// readTCPInfo returns the zero value if the connection is closed.
func (r *requestContext) readTCPInfo() unix.TCPInfo {
	connection := r.connection
	if r.isOnLoop.Load() {
		return connection.conn.ReadTCPInfo()
	}
	info := new(unix.TCPInfo)
	connection.stream.callOnLoop(func() { *info = connection.conn.ReadTCPInfo() })
	return *info
}

// Close implements net.Conn. It returns once the socket is closed, and drops what that does not accept at once.
func (s *loopStream) Close() error {
	s.callOnLoop(func() {
		if conn := s.owner.conn; conn != nil {
			conn.Close()
		}
	})
	return nil
}

// LocalAddr implements net.Conn.
func (s *loopStream) LocalAddr() net.Addr { return s.localAddress }

// RemoteAddr implements net.Conn.
func (s *loopStream) RemoteAddr() net.Addr { return s.remoteAddress }

// convertDeadline returns an eventloop.ReadClock time.
func convertDeadline(deadline time.Time) time.Duration {
	now := eventloop.ReadClock()
	if deadline.IsZero() {
		return eventloop.NoDeadline
	}
	return now + min(time.Until(deadline), eventloop.NoDeadline-now)
}

// SetReadDeadline implements net.Conn.
func (s *loopStream) SetReadDeadline(deadline time.Time) error {
	s.applyChange(func() { s.readDeadline = convertDeadline(deadline) })
	return nil
}

// SetWriteDeadline implements net.Conn.
func (s *loopStream) SetWriteDeadline(deadline time.Time) error {
	s.applyChange(func() { s.writeDeadline = convertDeadline(deadline) })
	return nil
}

// SetDeadline implements net.Conn.
func (s *loopStream) SetDeadline(deadline time.Time) error {
	_ = s.SetReadDeadline(deadline) // Neither fails.
	return s.SetWriteDeadline(deadline)
}

// hijackedStream is the connection that a handler has taken over.
type hijackedStream struct{ *loopStream }

// Close implements net.Conn. The loop still sends the output.
func (s hijackedStream) Close() error {
	s.applyChange(func() { s.isClosed = true })
	s.owner.loop.Post(func() {
		s.owner.isHijackEnded = true
		s.owner.advance()
	})
	return nil
}
