package httpserver

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog/internal/network/eventloop"
	"github.com/palomar-seats/packlog/internal/platform/prefetch"
)

const (
	readBufferSize = 4 << 10
	// maxHeadSize leaves room for the request line beside maxHeaderSize.
	maxHeadSize = maxHeaderSize + readBufferSize
	// lingerTimeout bounds the wait for the caller's close. Closing a socket with unread input resets the connection,
	// which can discard the last response.
	lingerTimeout = 500 * time.Millisecond
	// responseTimeout is the write deadline of a handler that sets none.
	responseTimeout = 2*TransferTimeout + DefaultRequestTimeout
)

type connectionState uint8

const (
	stateIdle        connectionState = iota // The handshake may be incomplete.
	stateReadingHead                        // A request has begun.
	stateMoving                             // A request has begun, and the connection changes its loop.
	stateAwaitingTurn
	stateServing
	stateHijacked // The handler has returned.
	stateClosing  // The socket has not accepted all output yet.
	stateLingering
	stateReleased
)

// httpConnection is the eventloop.Handler that passes the requests of one connection to an http.Handler. Its fields
// belong to the loop, except for stream, and for exchange in stateServing.
type httpConnection struct {
	server *Server
	// loop changes only before a request, and under stream.mutex.
	loop   *httpLoop
	socket *budgetConnection
	conn   *eventloop.Conn
	stream loopStream

	state    connectionState
	isClosed bool
	// isNew is true until a handler has answered. isAbandoned says that the caller has closed during a request.
	isNew, isAbandoned bool
	// Until staleEndTime, the requests of a connection that has opened during a collapse may be refused.
	staleEndTime time.Duration
	// isHijackEnded says that the handler has closed the hijacked connection.
	isHijackEnded bool
	// arrivalTime is an eventloop.ReadClock time at or after which the current request has arrived. Between two
	// requests it is 0.
	arrivalTime      time.Duration
	waitingCoroutine *coroutine
	exchange         exchange
	pacing           *pacedConnection

	// handleDueTime runs at dueTime. timer may be earlier, so that most requests change no timer.
	dueTime, timerTime time.Duration
	timer              *eventloop.Timer

	// number selects the loop, which was last checked against a loopGroup.activeCount of loopCount.
	number    uint64
	loopCount int32

	remoteAddress string
	tlsState      *tls.ConnectionState
}

// adoptSocket replaces the Conn of socket with the stream of a connection on a loop.
func (s *Server) adoptSocket(socket *budgetConnection) error {
	address, _ := socket.RemoteAddr().(*net.TCPAddr)
	s.acceptedCount++
	c := &httpConnection{server: s, socket: socket, number: s.acceptedCount, remoteAddress: address.String()}
	c.stream.owner, c.stream.localAddress, c.stream.remoteAddress = c, socket.LocalAddr(), address
	c.stream.sendOutputFunc, c.stream.isAbandonedFunc = c.stream.sendOutput, c.stream.isAbandoned
	c.stream.writeDeadline = eventloop.NoDeadline
	c.arrivalTime = eventloop.ReadClock() - (getBootTime() - socket.openTime)
	var err error
	if c.loop, err = s.loops.selectLoop(c.number); err != nil {
		return err
	}
	descriptor, err := takeDescriptor(socket.Conn)
	if err != nil {
		return err
	}
	socket.Conn = &c.stream
	s.connectionCount.Add(1)
	isPosted := c.loop.Post(func() {
		if c.loop.Adopt(descriptor, address.AddrPort(), s.adoptOptions, c.attachConn) != nil {
			c.releaseConnection()
		}
	})
	if !isPosted {
		s.connectionCount.Add(-1)
		return errors.Join(eventloop.ErrLoopStopped, unix.Close(descriptor))
	}
	return nil
}

func (c *httpConnection) attachConn(conn *eventloop.Conn) eventloop.Handler {
	c.conn, c.loop.connections[c] = conn, struct{}{}
	conn.SetInputLimits(maxStreamBufferSize, eventloop.DefaultMaxInputSize)
	c.setDueTime(c.loop.GetTime() + readHeaderTimeout)
	return c
}

// Prefetch implements eventloop.Prefetcher.
func (c *httpConnection) Prefetch() {
	prefetch.LoadValue(c.socket)
	prefetch.LoadValue(c.pacing)
}

// PrefetchIndirect implements eventloop.IndirectPrefetcher.
func (c *httpConnection) PrefetchIndirect() { prefetch.LoadValue(c.socket.bearer.Load()) }

// HandleOpen implements eventloop.Handler.
func (c *httpConnection) HandleOpen(conn *eventloop.Conn) {
	if state, hasTLS := conn.GetTLSState(); hasTLS {
		c.tlsState, c.arrivalTime = &state, 0 // No request has waited in the listen backlog.
		now := c.loop.GetTime()
		if c.server.collapse.countOpenedConnection(now); now < c.server.collapse.getEndTime() {
			c.staleEndTime = now + staleRequestDuration
		}
		c.isNew = true
		c.server.counters.handshakeCount.Add(1)
	}
}

// HandleData implements eventloop.Handler.
func (c *httpConnection) HandleData(_ *eventloop.Conn, data []byte) int {
	if c.state < stateClosing && !c.stream.hasInputEnded { // Only the loop writes that field.
		isBorrowed := c.stream.addInput(data)
		c.advance()
		c.stream.keepInput(isBorrowed)
	} else if c.state == stateClosing {
		c.exchange.hasUnreadInput = true
	}
	return len(data)
}

// HandleInputEnd implements eventloop.InputEndHandler.
func (c *httpConnection) HandleInputEnd(*eventloop.Conn) {
	if c.hasUnansweredRequest() {
		c.markAbandoned()
	}
	c.stream.applyChange(func() { c.stream.hasInputEnded = true })
	c.advance()
}

// HandleDrain implements eventloop.DrainHandler.
func (c *httpConnection) HandleDrain(*eventloop.Conn) {
	c.stream.applyChange(func() { c.stream.isWriteBlocked = false })
	if c.state == stateIdle {
		c.setDueTime(c.loop.GetTime() + idleTimeout)
	}
	c.advance()
}

// HandleClose implements eventloop.Handler.
func (c *httpConnection) HandleClose(_ *eventloop.Conn, reason error) {
	if c.server.adoptOptions.TLS != nil && c.tlsState == nil {
		c.server.logger.Debug("TLS handshake failed", "address", c.remoteAddress, "error", reason)
	}
	if c.isClosed = true; c.hasUnansweredRequest() {
		c.markAbandoned()
	}
	c.stream.applyChange(func() { c.stream.isClosed = true })
	c.advance()
}

// advance follows each event. It does everything that the connection can do now.
func (c *httpConnection) advance() {
	if c.waitingCoroutine != nil {
		c.resumeCoroutine(c.waitingCoroutine)
	}
	for c.state <= stateReadingHead && c.conn.IsOpen() && c.beginRequest() {
	}
	switch c.countAbandonment(); {
	case c.state == stateServing && c.isHijackEnded && !c.conn.IsWriteBlocked():
		c.conn.Close()
	case c.state == stateServing || c.state == stateReleased:
	case c.isClosed:
		c.releaseConnection()
	case c.state == stateAwaitingTurn:
		if c.checkWaitingRequest() {
			c.advance()
		}
	case c.state == stateClosing || c.state == stateHijacked && c.isHijackEnded:
		c.closeAfterOutput()
	case c.state == stateLingering && c.stream.hasInputEnded:
		c.conn.Close()
	}
}

// peekInput skips empty lines (RFC 9112, section 2.2). It is for the loop, while no handler runs.
func (s *loopStream) peekInput() []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.discardInput(len(s.input) - len(bytes.TrimLeft(s.input, "\r\n")))
	return s.input
}

// beginRequest reports whether a request has started or has queued for its turn.
func (c *httpConnection) beginRequest() bool {
	input := c.stream.peekInput()
	if c.conn.IsWriteBlocked() {
		return false
	}
	if len(input) == 0 {
		if c.stream.hasInputEnded {
			c.closeAfterOutput()
		}
		return false
	}
	if c.state == stateIdle {
		c.state = stateReadingHead
		c.arrivalTime = cmp.Or(c.arrivalTime, c.loop.GetTime()-c.loop.GetDelays().Input)
		if c.setDueTime(c.loop.GetTime() + readHeaderTimeout); c.shouldMove() {
			c.state, c.loop.moving = stateMoving, append(c.loop.moving, c)
			return false
		}
	}
	c.exchange = exchange{headSize: findHeadSize(input[:min(len(input), maxHeadSize)])}
	switch {
	case c.exchange.headSize > 0:
		c.requestTurn(input)
	case len(input) >= maxHeadSize:
		c.refuseConnection(newProtocolError(http.StatusRequestHeaderFieldsTooLarge,
			"the headers exceed %d bytes", maxHeaderSize))
	case c.stream.hasInputEnded:
		c.refuseConnection(newProtocolError(http.StatusBadRequest, "%v", io.ErrUnexpectedEOF))
	default:
		return false
	}
	return true
}

// startRequest parses the request, and starts its handler. With a refusal, that is the response.
func (c *httpConnection) startRequest(refusal error) {
	if refusal == nil {
		c.loop.startedCount++
	}
	s := &c.stream
	s.mutex.Lock()
	head := string(s.input[:c.exchange.headSize])
	s.discardInput(len(head))
	s.readDeadline, s.writeDeadline = c.loop.GetTime()+TransferTimeout, c.loop.GetTime()+responseTimeout
	s.mutex.Unlock()
	if err := c.prepareExchange(head, refusal); err != nil {
		c.refuseConnection(err)
	} else {
		c.startHandler()
	}
}

// refuseConnection sends err as the last response.
func (c *httpConnection) refuseConnection(err error) {
	request := http.Request{ProtoMajor: 1, ProtoMinor: 1, Close: true, Body: http.NoBody}
	c.exchange = exchange{parsed: &parsedRequest{request: request}, refusal: err, hasUnreadInput: true}
	c.stream.applyChange(func() { c.stream.writeDeadline = c.loop.GetTime() + lingerTimeout })
	c.startHandler()
}

func (c *httpConnection) startHandler() {
	c.state, c.dueTime = stateServing, eventloop.NoDeadline
	isNonBlocking := c.server.isNonBlocking
	if c.exchange.refusal != nil || isNonBlocking != nil && isNonBlocking(&c.exchange.parsed.request) {
		running := c.loop.takeCoroutine()
		running.connection, c.stream.coroutine = c, running
		c.resumeCoroutine(running)
		return
	}
	go func() {
		defer c.postFinish()
		c.serveRequest()
	}()
}

// postFinish follows a handler that has ended outside the loop.
func (c *httpConnection) postFinish() {
	isPosted := c.loop.Post(func() {
		c.finishRequest()
		c.advance()
	})
	if !isPosted {
		c.socket.releaseResources()
		c.server.connectionCount.Add(-1)
	}
}

func (c *httpConnection) finishRequest() {
	finished := &c.exchange
	if finished.isHijacked {
		c.state = stateHijacked
		c.server.connectionCount.Add(-1) // The server does not wait for it.
		return
	}
	c.returnChunkInput()
	c.isNew = c.isNew && (finished.refusal != nil || c.isAbandoned)
	if c.server.reusesRequests && finished.isPersistent {
		finished.parsed.releaseRequest()
	}
	finished.parsed, c.arrivalTime, c.state = nil, 0, stateIdle
	if c.setDueTime(c.loop.GetTime() + idleTimeout); !finished.isPersistent {
		c.state = stateClosing
	} else if c.conn.IsWriteBlocked() {
		c.setDueTime(c.stream.getWriteDeadline())
	}
}

// returnChunkInput makes the input that the reader of a chunked body has buffered unread again.
func (c *httpConnection) returnChunkInput() {
	if reader := c.exchange.parsed.chunkReader; reader != nil && (c.exchange.isPersistent || c.exchange.isHijacked) {
		buffered, _ := reader.Peek(reader.Buffered()) // It reads nothing.
		c.stream.applyChange(func() { c.stream.input = slices.Concat(buffered, c.stream.input) })
	}
}

func (s *loopStream) getWriteDeadline() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return min(s.writeDeadline, s.owner.loop.GetTime()+responseTimeout)
}

// closeAfterOutput closes the connection once the socket has accepted all output.
func (c *httpConnection) closeAfterOutput() {
	c.state = stateClosing
	hasUnreadInput := c.exchange.hasUnreadInput || len(c.stream.peekInput()) > 0
	switch c.conn.Flush(); {
	case c.conn.IsWriteBlocked():
		c.setDueTime(min(c.dueTime, c.stream.getWriteDeadline()))
	case hasUnreadInput && !c.stream.hasInputEnded && c.conn.IsOpen():
		c.state = stateLingering
		c.conn.CloseOutput()
		c.conn.ResumeReading()
		c.setDueTime(c.loop.GetTime() + lingerTimeout)
	default:
		c.conn.Close()
	}
}

// interruptIfIdle ends the connection unless a request has begun.
func (c *httpConnection) interruptIfIdle() {
	switch c.loop.isStopping = true; {
	case c.state != stateIdle:
	case c.server.listener.isDraining.Load() && c.conn.IsOpen():
		// A request in transit gets this response. Without one, its caller could not know that nothing was applied.
		c.refuseConnection(errStopping)
	default:
		c.closeAfterOutput()
	}
	c.advance()
}

func (c *httpConnection) releaseConnection() {
	c.withdrawRequest()
	c.timer.Cancel()
	delete(c.loop.connections, c)
	if c.socket.releaseResources(); !c.exchange.isHijacked {
		c.server.connectionCount.Add(-1)
	}
	c.state = stateReleased
}

func (c *httpConnection) setDueTime(dueTime time.Duration) {
	if c.dueTime = dueTime; dueTime != eventloop.NoDeadline && (c.timer == nil || dueTime < c.timerTime) {
		c.timer.Cancel()
		c.timerTime, c.timer = dueTime, c.loop.ScheduleAfter(dueTime-eventloop.ReadClock(), c.handleDueTime)
	}
}

func (c *httpConnection) handleDueTime() {
	switch c.timer = nil; {
	case c.loop.GetTime() < c.dueTime:
		c.setDueTime(c.dueTime)
	case c.state == stateServing || c.state == stateAwaitingTurn:
		c.advance()
	default:
		c.conn.Close()
	}
}
