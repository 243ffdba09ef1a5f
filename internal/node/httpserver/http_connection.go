package httpserver

import (
	"bufio"
	"crypto/tls"
	"errors"
	"io"
	"math"
	"net"
	"net/http"
	"runtime/debug"
	"sync/atomic"
	"time"

	"golang.org/x/net/http/httpguts"

	"github.com/palomar-seats/packlog/internal/node/httpjson"
)

const (
	readBufferSize = 4 << 10
	// lingerTimeout bounds the wait for the caller's close. Closing a socket with unread input resets the connection,
	// which can discard the last response.
	lingerTimeout = 500 * time.Millisecond
)

// The values of httpConnection.state.
const (
	stateActive = iota
	stateIdle
	stateInterrupted
)

// expiredDeadline interrupts a read.
var expiredDeadline = time.Unix(1, 0)

// httpConnection passes the requests of one connection to an http.Handler. It lacks the second goroutine, the contexts
// and the buffers that http.Server adds to each request (journal/2242-http-server.md).
type httpConnection struct {
	server *Server
	socket *budgetConnection
	// stream is socket, or the TLS connection over it. reader buffers input, which reads stream.
	stream net.Conn
	input  io.LimitedReader
	reader *bufio.Reader

	remoteAddress string
	tlsState      *tls.ConnectionState
	state         atomic.Int32
	pacing        pacedConnection

	hasUnreadInput, isHijacked bool
}

func newHTTPConnection(server *Server, socket *budgetConnection) *httpConnection {
	c := &httpConnection{server: server, socket: socket, stream: socket, remoteAddress: socket.RemoteAddr().String()}
	if server.tlsConfig != nil {
		c.stream = tls.Server(socket, server.tlsConfig)
	}
	c.input.R, socket.transport = c.stream, newDirectSocket(socket.Conn)
	c.reader = bufio.NewReaderSize(&c.input, readBufferSize)
	return c
}

func (c *httpConnection) serveRequests() {
	defer c.closeStream()
	defer func() {
		if cause := recover(); cause != nil && cause != any(http.ErrAbortHandler) {
			c.server.logger.Error("an HTTP handler panicked", "error", cause, "stack", string(debug.Stack()))
		}
	}()
	for timeout := readHeaderTimeout; c.awaitRequest(timeout); timeout = idleTimeout {
		c.awaitTurn()
		parsed, err := c.readRequest()
		if refusal, isRefused := errors.AsType[*httpjson.Error](err); isRefused {
			c.writeLastError(refusal)
		}
		if err != nil || !c.answerRequest(&parsed.request, c.server.handler) {
			return
		}
		if c.server.reusesRequests {
			parsed.releaseRequest()
		}
	}
}

// awaitRequest reports whether the first byte of a request has arrived.
func (c *httpConnection) awaitRequest(timeout time.Duration) bool {
	c.socket.readDeadline.deferDeadline(time.Now().Add(timeout))
	c.input.N = maxHeaderSize + readBufferSize
	c.state.Store(stateIdle)
	if !c.completeHandshake() {
		return false
	}
	start, err := c.reader.Peek(1)
	for err == nil && (start[0] == '\r' || start[0] == '\n') { // RFC 9112, section 2.2.
		_, _ = c.reader.Discard(1)
		start, err = c.reader.Peek(1)
	}
	if c.state.CompareAndSwap(stateIdle, stateActive) {
		return err == nil
	}
	// A request in transit gets this as its response. Without one, its caller could not know that nothing was applied.
	if c.server.listener.isDraining.Load() {
		c.writeLastError(errStopping)
	}
	return false
}

// interruptIfIdle ends the connection unless a request has begun. Any goroutine may call it.
func (c *httpConnection) interruptIfIdle() {
	if c.state.CompareAndSwap(stateIdle, stateInterrupted) {
		_ = c.socket.SetReadDeadline(expiredDeadline)
	}
}

func (c *httpConnection) completeHandshake() bool {
	tlsStream, hasTLS := c.stream.(*tls.Conn)
	if !hasTLS || c.tlsState != nil {
		return true
	}
	_ = c.socket.SetWriteDeadline(time.Now().Add(readHeaderTimeout))
	err := tlsStream.HandshakeContext(c.server.ctx)
	if err == nil {
		c.tlsState = new(tlsStream.ConnectionState())
		return true
	}
	if recordError, isNotTLS := errors.AsType[tls.RecordHeaderError](err); isNotTLS && recordError.Conn != nil {
		c.stream = c.socket
		c.writeLastError(httpjson.NewInputError("the caller has sent an HTTP request to an HTTPS server"))
	}
	c.server.logger.Debug("TLS handshake failed", "address", c.remoteAddress, "error", err)
	return false
}

// readRequest returns an *httpjson.Error if the caller awaits a response.
func (c *httpConnection) readRequest() (*parsedRequest, error) {
	startTime := time.Now()
	c.socket.readDeadline.deferDeadline(startTime.Add(readHeaderTimeout))
	parsed, err := parseRequest(c.reader)
	if err != nil {
		return nil, c.convertReadError(err)
	}
	c.input.N = math.MaxInt64
	c.socket.readDeadline.deferDeadline(startTime.Add(TransferTimeout))
	parsed.request.RemoteAddr, parsed.request.TLS = c.remoteAddress, c.tlsState
	return parsed, validateRequest(&parsed.request)
}

func newProtocolError(statusCode int, format string, arguments ...any) error {
	return httpjson.NewError(statusCode, "invalid_request", format, arguments...)
}

func (c *httpConnection) convertReadError(err error) error {
	if c.input.N <= 0 {
		return newProtocolError(http.StatusRequestHeaderFieldsTooLarge, "the headers exceed %d bytes", maxHeaderSize)
	}
	if _, hasFailed := errors.AsType[*net.OpError](err); hasFailed {
		return err
	}
	return newProtocolError(http.StatusBadRequest, "%.200v", err)
}

// validateRequest has the checks that parseRequest leaves to a server.
func validateRequest(request *http.Request) error {
	if request.ProtoMajor != 1 {
		return newProtocolError(http.StatusHTTPVersionNotSupported, "protocol is %s, expected HTTP/1.1", request.Proto)
	}
	if request.Host == "" && request.ProtoMinor > 0 || !httpguts.ValidHostHeader(request.Host) {
		return newProtocolError(http.StatusBadRequest, "the Host header is missing or malformed")
	}
	if values := request.Header["Expect"]; values != nil && values[0] != "" &&
		!httpguts.HeaderValuesContainsToken(values, "100-continue") {
		return newProtocolError(http.StatusExpectationFailed, "Expect is %q, expected 100-continue", values)
	}
	return nil
}

// answerRequest reports whether the connection can carry another request.
func (c *httpConnection) answerRequest(request *http.Request, handler http.Handler) bool {
	c.socket.writeDeadline.deferDeadline(time.Now().Add(2*TransferTimeout + DefaultRequestTimeout))
	writer := newResponseWriter(c, request)
	defer writer.ctx.endRequest()
	defer func() {
		if request.MultipartForm != nil {
			_ = request.MultipartForm.RemoveAll() // The handler may have moved the files.
		}
	}()
	if request.Method != http.MethodOptions || request.RequestURI != "*" { // That is a health check.
		handler.ServeHTTP(writer, request)
	}
	return !c.isHijacked && writer.finishResponse()
}

func (c *httpConnection) writeLastError(err error) {
	request := &http.Request{ProtoMajor: 1, ProtoMinor: 1, Close: true, Body: http.NoBody}
	c.answerRequest(request, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		httpjson.WriteResponse(writer, nil, err)
	}))
	c.hasUnreadInput = true
}

func (c *httpConnection) closeStream() {
	if c.isHijacked {
		return
	}
	if c.hasUnreadInput || c.reader.Buffered() > 0 {
		// Each of these fails only if the connection has ended already.
		_ = c.stream.(interface{ CloseWrite() error }).CloseWrite()
		_ = c.socket.SetReadDeadline(time.Now().Add(lingerTimeout))
		_, _ = io.Copy(io.Discard, c.socket)
	}
	_ = c.stream.Close()
}
