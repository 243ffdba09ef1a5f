package httpserver

import (
	"errors"
	"fmt"
	"net/http"
	"runtime/debug"
	"time"

	"golang.org/x/net/http/httpguts"

	"github.com/palomar-seats/packlog/internal/node/httpjson"
)

// exchange is the current request of a connection. It belongs to the handler while that runs.
type exchange struct {
	headSize int
	parsed   *parsedRequest
	// refusal, if not nil, is the response, and no handler runs.
	refusal error
	// refusalTime is the eventloop.ReadClock time by which the caller's timeout needs a response, or 0.
	refusalTime time.Duration

	// mayBeStale marks a request before httpConnection.staleEndTime that is not urgent.
	mayBeStale bool

	// isPersistent says that the connection can carry another request.
	isPersistent               bool
	hasUnreadInput, isHijacked bool
}

// plaintextResponse answers a caller that does not use TLS at a node that does.
var plaintextResponse = func() []byte {
	const body = `{"error":"invalid_request","message":"the caller has sent an HTTP request to an HTTPS server",` +
		`"outcome":"not_applied"}` + "\n"
	return fmt.Appendf(nil, "HTTP/1.1 400 Bad Request\r\nContent-Type: application/json\r\nConnection: close\r\n"+
		"Content-Length: %d\r\n\r\n%s", len(body), body)
}()

// prepareExchange parses head. An error ends the connection, whereas refusal ends only the request.
func (c *httpConnection) prepareExchange(head string, refusal error) error {
	parsed, err := parseRequest(head, &c.stream)
	if err != nil {
		return newProtocolError(http.StatusBadRequest, "%.200v", err)
	}
	parsed.request.RemoteAddr, parsed.request.TLS = c.remoteAddress, c.tlsState
	c.exchange.parsed, c.exchange.refusal = parsed, refusal
	if values := parsed.request.Header[timeoutHeader]; values != nil && refusal == nil {
		c.exchange.refusal = c.applyCallerTimeout(values)
	}
	if c.exchange.mayBeStale && c.exchange.refusal == nil && c.isStale() {
		c.exchange.refusal = errCollapsed
	}
	return validateRequest(&parsed.request)
}

func newProtocolError(statusCode int, format string, arguments ...any) error {
	return httpjson.NewError(statusCode, "invalid_request", format, arguments...)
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

// serveRequest runs the handler, on a coroutine or on a goroutine.
func (c *httpConnection) serveRequest() {
	request := &c.exchange.parsed.request
	writer := newResponseWriter(c, request)
	if running := c.stream.coroutine; running != nil {
		running.request = &writer.ctx
		writer.ctx.isOnLoop.Store(true)
	}
	defer func() {
		if cause := recover(); cause != nil {
			if err, _ := cause.(error); !errors.Is(err, http.ErrAbortHandler) {
				c.server.logger.Error("an HTTP handler panicked", "error", cause, "stack", string(debug.Stack()))
			}
		}
		if request.MultipartForm != nil {
			_ = request.MultipartForm.RemoveAll() // The handler may have moved the files.
		}
		if writer.ctx.endRequest(); writer.ctx.isOnLoop.Swap(false) {
			c.stream.coroutine = nil
		}
	}()
	switch {
	case c.exchange.refusal != nil:
		// Only an authenticated caller may keep its connection.
		if c.server.adoptOptions.TLS != nil && !c.socket.hasValidBearer(c.server.credentials, request) ||
			c.socket.isRefused {
			writer.isLast = true
		}
		httpjson.WriteResponse(writer, nil, c.exchange.refusal)
	case request.Method != http.MethodOptions || request.RequestURI != "*": // That is a health check.
		c.server.handler.ServeHTTP(writer, request)
	}
	c.exchange.isPersistent = !c.exchange.isHijacked && writer.finishResponse()
}
