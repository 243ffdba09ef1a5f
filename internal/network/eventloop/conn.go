package eventloop

import (
	"errors"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"
)

// ErrClosed is the close reason of a connection that was ended by Close or Reset.
var ErrClosed = errors.New("connection closed locally")

// Handler receives the events of a connection, on its loop.
type Handler interface {
	// HandleOpen is called when the connection is established and its TLS handshake, if any, is done.
	HandleOpen(conn *Conn)
	// HandleData gets all unconsumed input and returns the number of bytes that it consumed. The
	// rest is presented again when more input arrives or reading is resumed. data is valid only
	// during the call.
	HandleData(conn *Conn, data []byte) (consumedCount int)
	// HandleClose is the last call, made exactly once, also for a connection that never opened.
	// reason is io.EOF after the peer's orderly close and ErrClosed after Close or Reset.
	HandleClose(conn *Conn, reason error)
}

// DrainHandler is optionally implemented by a Handler that applies backpressure.
type DrainHandler interface {
	// HandleDrain is called when output that a full socket had refused has been written completely.
	HandleDrain(conn *Conn)
}

type connState uint8

const (
	stateConnecting connState = iota
	stateHandshaking
	stateOpen
	stateClosed
)

// Conn is a TCP connection, optionally with TLS, which may switch to datagrams. On TCP it holds no
// buffer while it is idle. Writes never block or fail: the owner bounds them with
// GetBufferedByteCount, and errors go to HandleClose.
type Conn struct {
	loop     *Loop
	handler  Handler
	output   *outputQueue
	tls      *tlsSession
	datagram *datagramSession
	input    []byte // received and not yet consumed
	fd       int32

	readSize     int32
	maxInputSize int32
	state        connState

	isReadable     bool // the socket may have input for which no further event will arrive
	hasPeerClosed  bool
	hasInputEnded  bool // HandleInputEnd was called
	isPaused       bool
	mustRedeliver  bool // input is presented again without waiting for more
	isReadQueued   bool
	isFlushQueued  bool
	isWriteBlocked bool
	flushQueueTime time.Duration

	listener      *Listener
	acceptedCount int32
	openTimer     *Timer
	closeReason   error
	remoteAddress netip.AddrPort
}

const connEvents = unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP

func newConn(loop *Loop) *Conn {
	return &Conn{loop: loop, fd: -1, readSize: defaultReadSize, maxInputSize: DefaultMaxInputSize}
}

// GetLoop returns the loop that owns the connection.
func (c *Conn) GetLoop() *Loop { return c.loop }

// GetRemoteAddress returns the peer's address, or the zero value while it is being resolved.
func (c *Conn) GetRemoteAddress() netip.AddrPort { return c.remoteAddress }

// GetConnectionCountAtAccept returns the listener's connection count when it accepted this
// connection, which is included.
func (c *Conn) GetConnectionCountAtAccept() int { return int(c.acceptedCount) }

// IsOpen reports whether the connection is established and not closed.
func (c *Conn) IsOpen() bool { return c.state == stateOpen }

// Write copies data to the output, which is flushed at the end of the iteration (or a later one, with
// LoopOptions.MaxFlushCount), or at once if data is large. Output written before the connection opens
// is sent when it opens; output written after it closed is dropped.
func (c *Conn) Write(data []byte) {
	if c.loop.isOutputDelayed() {
		c.loop.delayWrite(c, data)
	} else {
		c.writeCopy(data)
	}
}

func (c *Conn) writeCopy(data []byte) {
	switch {
	case len(data) == 0 || c.state == stateClosed:
	case len(data) >= minDirectWriteSize && c.state == stateOpen && !c.isWriteBlocked:
		c.prepareOutput().appendImmutable(data)
		c.Flush()
		c.output.cloneLastSegment()
	default:
		copy(c.prepareOutput().reserve(len(data)), data)
	}
}

// WriteImmutable is Write without the copy. The caller must never modify data afterwards.
func (c *Conn) WriteImmutable(data []byte) {
	if len(data) < minZeroCopySize || c.loop.isOutputDelayed() {
		c.Write(data)
	} else if c.state != stateClosed {
		c.prepareOutput().appendImmutable(data)
	}
}

// GetBufferedByteCount returns the number of written bytes that the kernel has not yet accepted.
func (c *Conn) GetBufferedByteCount() int {
	if c.tls != nil {
		return c.output.getByteCount() + c.tls.output.getByteCount() + c.tls.backgroundWriter.getUnsentSize()
	}
	if c.datagram != nil {
		return c.output.getByteCount() + c.datagram.stream.GetUnsentByteCount()
	}
	return c.output.getByteCount()
}

// IsWriteBlocked reports whether the socket refused output. HandleDrain follows when that ends.
func (c *Conn) IsWriteBlocked() bool { return c.isWriteBlocked }

// Flush writes as much output as the socket accepts now instead of at the end of the iteration.
func (c *Conn) Flush() {
	if c.datagram != nil {
		c.datagram.flush()
	} else if !c.isWriteBlocked {
		c.isWriteBlocked = !c.writeOutput()
	}
}

// Close writes as much output as the socket accepts at once, drops the rest and closes the socket.
func (c *Conn) Close() { c.CloseWithReason(ErrClosed) }

// CloseWithReason is Close with the reason that HandleClose receives.
func (c *Conn) CloseWithReason(reason error) {
	c.leaveListener()
	if c.datagram != nil {
		// abort sends the output with the close flag. In a packet of its own, that flag could overtake an error frame.
		c.datagram.moveOutputToStream()
	} else {
		c.Flush()
	}
	if c.tls != nil {
		c.tls.sendClosingAlert(reason)
	}
	c.abort(reason)
}

// Reset drops all output, also that in the kernel, and closes the socket with a TCP reset.
func (c *Conn) Reset() {
	c.disableLinger()
	c.abort(ErrClosed)
}

func (c *Conn) disableLinger() {
	if c.fd >= 0 {
		// Without the option the close is orderly, which is also acceptable.
		_ = unix.SetsockoptLinger(int(c.fd), unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
	}
}

func (c *Conn) queueFlush() {
	if !c.isFlushQueued {
		c.isFlushQueued, c.flushQueueTime = true, c.loop.now
		c.loop.flushQueue.push(c)
	}
}

func (c *Conn) prepareOutput() *outputQueue {
	c.queueFlush()
	return c.loop.outputPool.acquire(&c.output)
}

func (c *Conn) flushQueued() {
	c.isFlushQueued = false
	c.Flush()
}

// writeOutput writes until the output is empty or the socket is full, and returns false if full.
func (c *Conn) writeOutput() bool {
	switch {
	case c.state == stateConnecting || c.state == stateClosed:
		return true
	case c.tls != nil:
		return c.tls.writeOutput()
	default:
		return c.sendQueue(&c.output)
	}
}

// sendQueue writes the queue in *slot and releases it. It returns false if the socket is full.
func (c *Conn) sendQueue(slot **outputQueue) bool {
	for (*slot).getByteCount() > 0 {
		vectors := (*slot).fillVectors(c.loop.vectors[:])
		sentCount, errno := sendVectors(int(c.fd), vectors)
		clear(vectors)
		switch errno {
		case 0:
			(*slot).discard(sentCount)
			c.loop.sentPacketCount.Add(1)
		case unix.EINTR:
		case unix.EAGAIN:
			return false
		default:
			c.abort(errno)
		}
	}
	c.loop.outputPool.release(slot)
	return true
}

func (c *Conn) handleEvents(events uint32) {
	if c.datagram != nil {
		c.datagram.receivePackets()
		return
	}
	if c.state == stateConnecting {
		c.finishConnect()
	}
	if events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0 {
		c.hasPeerClosed = true
	}
	if events&unix.EPOLLIN != 0 || c.hasPeerClosed {
		c.isReadable = true
		if !c.isReadQueued {
			c.readInput()
		}
	}
	if (c.isPaused || c.hasInputEnded) && events&(unix.EPOLLHUP|unix.EPOLLERR) != 0 {
		c.abort(unix.ECONNRESET)
	}
	if c.isWriteBlocked && events&unix.EPOLLOUT != 0 && c.writeOutput() {
		c.isWriteBlocked = false
		c.reportDrain()
	}
}

func (c *Conn) reportDrain() {
	if handler, ok := c.handler.(DrainHandler); ok && c.state == stateOpen {
		handler.HandleDrain(c)
	}
}

func (c *Conn) handleLoopStop() { c.CloseWithReason(ErrLoopStopped) }

func (c *Conn) markOpen() {
	c.state = stateOpen
	c.openTimer.Cancel()
	c.openTimer = nil
	if c.output != nil {
		c.queueFlush()
	}
	c.handler.HandleOpen(c)
}

// abort closes the socket at once and queues the call of HandleClose.
func (c *Conn) abort(reason error) {
	if c.state == stateClosed {
		return
	}
	c.state, c.closeReason, c.input = stateClosed, reason, nil
	c.openTimer.Cancel()
	if c.datagram != nil {
		c.datagram.abort()
	}
	c.releaseSocket()
	delete(c.loop.resolving, c)
	c.loop.closeQueue.push(c)
}

// releaseSocket closes the connection's own socket and drops its unsent output.
func (c *Conn) releaseSocket() {
	c.loop.outputPool.release(&c.output)
	if c.tls != nil {
		c.tls.abort()
	}
	if c.fd >= 0 {
		c.loop.release(int(c.fd))
		c.fd = -1
	}
	c.leaveListener()
}

// leaveListener precedes the last write to the socket. A peer that reconnects in answer to it must not find this
// connection counted against the limit.
func (c *Conn) leaveListener() {
	if c.listener != nil {
		c.listener.connectionCount.Add(-1)
		c.listener = nil
	}
}

func (c *Conn) reportClose() {
	if c.handler != nil {
		c.handler.HandleClose(c, c.closeReason)
	}
}
