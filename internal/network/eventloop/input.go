package eventloop

import (
	"fmt"
	"slices"

	"golang.org/x/sys/unix"
)

const (
	// DefaultMaxInputSize is the default limit on the unconsumed input of a connection.
	DefaultMaxInputSize = 16 << 20
	defaultReadSize     = 1 << 20
	// largeInputSize is the amount of unconsumed input above which the socket is read directly
	// behind it, in the connection's own buffer, instead of moving it to the shared buffer.
	largeInputSize = 16 << 10
)

// SetInputLimits sets the most bytes read from the socket per iteration (default 1 MiB), and the
// most unconsumed bytes (default DefaultMaxInputSize), beyond which the connection is closed.
func (c *Conn) SetInputLimits(readSize, maxInputSize int) {
	c.readSize, c.maxInputSize = int32(readSize), int32(maxInputSize)
}

// PauseReading stops the calls of HandleData. It makes no system call; TCP flow control stops the
// peer when the socket buffer is full. A reset is still reported, an orderly close is not.
func (c *Conn) PauseReading() { c.isPaused = true }

// ResumeReading ends PauseReading. Unconsumed input is presented again, after this call returns.
func (c *Conn) ResumeReading() {
	if !c.isPaused {
		return
	}
	c.isPaused = false
	c.mustRedeliver = len(c.input) > 0
	if c.mustRedeliver || c.isReadable {
		c.queueRead()
	}
}

func (c *Conn) queueRead() {
	if !c.isReadQueued {
		c.isReadQueued = true
		c.loop.readQueue.push(c)
	}
}

func (c *Conn) continueReading() {
	c.isReadQueued = false
	if c.mustRedeliver && !c.isPaused && c.state == stateOpen {
		c.mustRedeliver = false
		c.deliverInput(c.input, true)
		if c.datagram != nil {
			c.datagram.scheduleOutput()
		}
	}
	c.readInput()
}

// readInput reads the socket once. A short read proves that the socket is empty, so the usual
// second read that ends in EAGAIN is not needed.
func (c *Conn) readInput() {
	if !c.isReadable || c.isPaused || c.hasInputEnded || c.state == stateClosed {
		return
	}
	if c.state == stateHandshaking && c.tls.handshake.isInputEnd {
		return
	}
	buffer, keptCount := c.loop.readBuffer, 0
	isOwnBuffer := c.tls == nil && len(c.input) > largeInputSize
	if isOwnBuffer {
		c.input = slices.Grow(c.input, min(int(c.readSize), sharedReadBufferSize))
		buffer, keptCount = c.input[:cap(c.input)], len(c.input)
	} else if c.tls == nil {
		keptCount = copy(buffer, c.input)
	} else {
		keptCount = copy(buffer, c.tls.partialRecord)
	}
	space := buffer[keptCount:min(len(buffer), keptCount+int(c.readSize))]
	count, errno := receiveBytes(int(c.fd), space)
	switch {
	case errno == unix.EAGAIN:
		c.isReadable = false
		return
	case errno == unix.EINTR:
	case errno != 0:
		c.abort(errno)
		return
	case count == 0 && c.state == stateHandshaking:
		c.tls.handshake.endInput()
		return
	case count == 0:
		c.endInput()
		return
	case c.tls != nil:
		c.isReadable = count == len(space) || c.hasPeerClosed
		c.tls.handleCiphertext(buffer[:keptCount+count])
	default:
		c.isReadable = count == len(space) || c.hasPeerClosed
		c.deliverInput(buffer[:keptCount+count], isOwnBuffer)
	}
	if c.isReadable && !c.isPaused {
		c.queueRead()
	}
}

// deliverInput presents data, which starts with the unconsumed input, and keeps what the handler
// leaves. isOwnBuffer is true if data is in the array of c.input.
func (c *Conn) deliverInput(data []byte, isOwnBuffer bool) {
	c.loop.inputCount++
	consumedCount := 0
	if !c.isPaused {
		consumedCount = c.handler.HandleData(c, data)
	}
	remaining := data[consumedCount:]
	switch {
	case c.state == stateClosed:
	case len(remaining) > int(c.maxInputSize):
		c.abort(fmt.Errorf("unconsumed input of %d bytes exceeds the limit of %d", len(remaining), c.maxInputSize))
	case len(remaining) == 0 && cap(c.input) <= sharedReadBufferSize:
		c.loop.buffers.Release(c.input)
		c.input = nil
	case isOwnBuffer && consumedCount == 0:
		c.input = data
	default:
		// A connection that carries large messages keeps its buffer.
		c.input = c.loop.buffers.Append(c.input[:0], remaining)
	}
}
