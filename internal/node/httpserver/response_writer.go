package httpserver

import (
	"bufio"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http/httpguts"

	"github.com/palomar-seats/packlog/internal/protocol/gatewaylist"
	"github.com/palomar-seats/packlog/internal/protocol/historyheader"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const (
	// maxBufferedBodySize is the size up to which a body is sent with its head, and gets a Content-Length.
	maxBufferedBodySize = 32 << 10
	// A body of minDirectBodySize or more, with a Content-Length and in one Write, bypasses responseBuffers.body.
	minDirectBodySize = 4 << 10
	// requestIDHeader is copied from each request to its response.
	requestIDHeader = "X-Request-Id"
)

// responseBuffers are reused, so that they stay in the CPU's cache.
type responseBuffers struct {
	header       http.Header
	output, body []byte
}

var responseBufferPool = sync.Pool{New: func() any { return &responseBuffers{header: http.Header{}} }}

// responseWriter implements http.ResponseWriter and the methods of http.ResponseController.
type responseWriter struct {
	*responseBuffers
	ctx           requestContext
	requestBody   requestBody
	requestHeader http.Header

	statusCode int
	// declaredSize is the handler's Content-Length, or -1.
	declaredSize, bodySize int64
	err                    error

	// trailerNames has the values of the Trailer header.
	trailerNames []string

	isHTTP10, isHeadRequest           bool
	hasContentType, isChunked, isLast bool
	hasSentHead                       atomic.Bool
}

// newResponseWriter also sets the context and the body of request.
func newResponseWriter(connection *httpConnection, request *http.Request) *responseWriter {
	w := &responseWriter{
		responseBuffers: responseBufferPool.Get().(*responseBuffers), declaredSize: -1,
		isHTTP10: request.ProtoMinor == 0, isHeadRequest: request.Method == http.MethodHead, isLast: request.Close,
	}
	w.ctx.connection, w.ctx.isWrite, w.requestHeader = connection, request.Method == http.MethodPost, request.Header
	w.ctx.refusalTime = connection.exchange.refusalTime
	if values := request.Header[requestIDHeader]; values != nil {
		w.header[requestIDHeader], w.ctx.requestID = values[:1:1], values[0]
	}
	if request.Body == http.NoBody {
		w.ctx.isBodyRead, w.requestBody.isAtEnd = true, true
	} else {
		w.requestBody.writer, w.requestBody.source, w.requestBody.unreadSize = w, request.Body, request.ContentLength
		w.requestBody.expectsContinue = !w.isHTTP10 &&
			httpguts.HeaderValuesContainsToken(request.Header["Expect"], "100-continue")
		request.Body = &w.requestBody
	}
	*request = *request.WithContext(&w.ctx)
	return w
}

// Header implements http.ResponseWriter.
func (w *responseWriter) Header() http.Header { return w.header }

// WriteHeader implements http.ResponseWriter.
func (w *responseWriter) WriteHeader(statusCode int) {
	isInformational := statusCode < http.StatusOK && statusCode != http.StatusSwitchingProtocols
	// The first read of the body sends status 100.
	if w.statusCode != 0 || isInformational && w.isHTTP10 || statusCode == http.StatusContinue {
		return
	}
	w.statusCode = statusCode
	head := append(w.output, "HTTP/1.1 "...)
	if w.isHTTP10 {
		head = append(w.output, "HTTP/1.0 "...)
	}
	head = append(strconv.AppendInt(head, int64(statusCode), 10), ' ')
	w.output = append(append(head, http.StatusText(statusCode)...), "\r\n"...)
	hasDate := false
	for name, values := range w.header {
		if hasDate = hasDate || name == "Date"; w.interpretHeader(name, values) {
			for _, value := range values {
				w.appendHeader(name, value)
			}
		}
	}
	if isInformational {
		_, w.err = w.ctx.connection.stream.Write(append(w.output, "\r\n"...))
		w.statusCode, w.output = 0, w.output[:0]
		return
	}
	if !hasDate {
		w.output = append(w.output, getDateLine()...)
	}
	// The gateway may have got its history only during the request.
	history := &w.ctx.connection.server.history
	if value := history.getResponseValue(statusCode, w.requestHeader); value != "" {
		w.appendHeader(historyheader.Name, value)
		if len(w.requestHeader[wire.ClusterHeader]) == 0 {
			w.appendHeader(wire.ClusterHeader, history.clusterText)
		}
	} else if history.isSuccessorOf(w.requestHeader.Get(wire.ClusterHeader)) {
		w.appendHeader(wire.SuccessorHeader, history.clusterText+" "+history.getValue())
	}
	if getDigest := w.ctx.connection.server.getGatewayDigest; getDigest != nil {
		w.appendHeader(gatewaylist.DigestHeader, getDigest())
	}
}

// interpretHeader reports whether the handler's header is sent as it is.
func (w *responseWriter) interpretHeader(name string, values []string) bool {
	switch name {
	case "Content-Type", "Content-Encoding":
		w.hasContentType = true
	case "Content-Length":
		size, err := strconv.ParseUint(strings.Join(values, ","), 10, 63)
		if err != nil || !w.allowsBody() {
			return false
		}
		w.declaredSize = int64(size)
	case "Connection":
		w.isLast = w.isLast || httpguts.HeaderValuesContainsToken(values, "close")
		return w.statusCode == http.StatusSwitchingProtocols
	case "Trailer":
		w.trailerNames = values
	case "Transfer-Encoding":
		return false
	default:
		return httpguts.ValidHeaderFieldName(name)
	}
	return true
}

var lineBreakReplacer = strings.NewReplacer("\r", " ", "\n", " ")

func (w *responseWriter) appendHeader(name, value string) {
	if strings.IndexByte(value, '\r') >= 0 || strings.IndexByte(value, '\n') >= 0 {
		value = lineBreakReplacer.Replace(value)
	}
	w.output = append(append(append(append(w.output, name...), ": "...), value...), "\r\n"...)
}

type dateLine struct {
	second int64
	text   string
}

var latestDateLine atomic.Pointer[dateLine]

func getDateLine() string {
	now, line := time.Now(), latestDateLine.Load()
	if line == nil || line.second != now.Unix() {
		line = &dateLine{now.Unix(), "Date: " + now.UTC().Format(http.TimeFormat) + "\r\n"}
		latestDateLine.Store(line)
	}
	return line.text
}

func (w *responseWriter) allowsBody() bool {
	return w.statusCode >= http.StatusOK && w.statusCode != http.StatusNoContent &&
		w.statusCode != http.StatusNotModified
}

// Write implements http.ResponseWriter.
func (w *responseWriter) Write(data []byte) (int, error) {
	w.WriteHeader(http.StatusOK)
	switch {
	case w.err != nil || len(data) == 0:
		return 0, w.err
	case !w.allowsBody():
		return 0, http.ErrBodyNotAllowed
	case w.declaredSize >= 0 && w.bodySize+int64(len(data)) > w.declaredSize:
		return 0, http.ErrContentLength
	}
	w.bodySize += int64(len(data))
	if len(data) >= minDirectBodySize && int64(len(data)) == w.declaredSize && w.hasContentType && !w.isHeadRequest {
		return w.sendWholeBody(data)
	}
	for rest := data; len(rest) > 0 && !w.isHeadRequest; {
		if len(w.body) == maxBufferedBodySize && w.FlushError() != nil {
			return 0, w.err
		}
		size := min(len(rest), maxBufferedBodySize-len(w.body))
		w.body, rest = append(w.body, rest[:size]...), rest[size:]
	}
	return len(data), nil
}

// sendWholeBody does not copy body. The loop sends it together with the head.
func (w *responseWriter) sendWholeBody(body []byte) (int, error) {
	if w.FlushError() == nil {
		_, w.err = w.ctx.connection.stream.Write(body)
	}
	if w.err != nil {
		return 0, w.err
	}
	return len(body), nil
}

// completeHead adds the headers that depend on the body. isComplete says that w.body is all of it.
func (w *responseWriter) completeHead(isComplete bool) {
	if !w.hasContentType && len(w.body) > 0 {
		w.appendHeader("Content-Type", http.DetectContentType(w.body))
	}
	switch {
	case w.declaredSize >= 0 || !w.allowsBody() || w.isHeadRequest && w.bodySize == 0:
	case isComplete && w.trailerNames == nil:
		w.output = append(strconv.AppendInt(append(w.output, "Content-Length: "...), w.bodySize, 10), "\r\n"...)
	case w.isHeadRequest:
	case w.isHTTP10:
		w.isLast = true
	default:
		w.isChunked = true
		w.appendHeader("Transfer-Encoding", "chunked")
	}
	if w.isLast {
		w.appendHeader("Connection", "close")
	} else if w.isHTTP10 {
		w.appendHeader("Connection", "keep-alive")
	}
	w.output = append(w.output, "\r\n"...)
}

func (w *responseWriter) appendLastChunk() {
	w.output = append(w.output, "0\r\n"...)
	for key, values := range w.header {
		name, isTrailer := strings.CutPrefix(key, http.TrailerPrefix)
		isTrailer = isTrailer || httpguts.HeaderValuesContainsToken(w.trailerNames, name)
		if isTrailer && httpguts.ValidHeaderFieldName(name) && httpguts.ValidTrailerHeader(name) {
			for _, value := range values {
				w.appendHeader(name, value)
			}
		}
	}
	w.output = append(w.output, "\r\n"...)
}

func (w *responseWriter) sendOutput(isComplete bool) {
	if w.WriteHeader(http.StatusOK); w.err != nil {
		return
	}
	if !w.hasSentHead.Swap(true) {
		w.completeHead(isComplete)
	}
	if !w.isChunked {
		w.output = append(w.output, w.body...)
	} else if len(w.body) > 0 {
		w.output = append(strconv.AppendInt(w.output, int64(len(w.body)), 16), "\r\n"...)
		w.output = append(append(w.output, w.body...), "\r\n"...)
	}
	if w.isChunked && isComplete {
		w.appendLastChunk()
	}
	if len(w.output) > 0 {
		_, w.err = w.ctx.connection.stream.Write(w.output)
	}
	w.output, w.body = w.output[:0], w.body[:0]
}

// finishResponse follows the handler. It reports whether the connection can carry another request.
func (w *responseWriter) finishResponse() bool {
	if w.WriteHeader(http.StatusOK); !w.requestBody.discardRest(!w.isLast) {
		w.isLast, w.ctx.connection.exchange.hasUnreadInput = true, true
	}
	if w.sendOutput(true); w.err != nil {
		return false
	}
	clear(w.header)
	responseBufferPool.Put(w.responseBuffers)
	w.responseBuffers, w.err = nil, net.ErrClosed
	return !w.isLast && (w.isHeadRequest || w.bodySize >= w.declaredSize)
}

// Flush implements http.Flusher.
func (w *responseWriter) Flush() { w.sendOutput(false) }

// FlushError serves http.ResponseController.
func (w *responseWriter) FlushError() error {
	w.Flush()
	return w.err
}

// EnableFullDuplex serves http.ResponseController. A body is always readable until its handler returns.
func (*responseWriter) EnableFullDuplex() error { return nil }

// SetReadDeadline serves http.ResponseController.
func (w *responseWriter) SetReadDeadline(deadline time.Time) error {
	return w.ctx.connection.socket.SetReadDeadline(deadline)
}

// SetWriteDeadline serves http.ResponseController.
func (w *responseWriter) SetWriteDeadline(deadline time.Time) error {
	return w.ctx.connection.socket.SetWriteDeadline(deadline)
}

// Hijack implements http.Hijacker.
func (w *responseWriter) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	if w.statusCode != 0 {
		w.Flush()
	}
	if w.err != nil {
		return nil, nil, w.err
	}
	c := w.ctx.connection
	w.ctx.LeaveLoop()
	c.exchange.isHijacked, w.err = true, http.ErrHijacked
	c.returnChunkInput()
	stream := hijackedStream{&c.stream}
	buffers := bufio.NewReadWriter(bufio.NewReader(stream), bufio.NewWriter(stream))
	return stream, buffers, stream.SetDeadline(time.Time{})
}
