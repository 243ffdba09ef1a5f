package httpserver

import (
	"bufio"
	"context"
	"net"
	"net/http"
	"slices"
	"time"
)

// MinCachedRunLength consecutive cached responses take a connection from net/http. Taking and returning it costs
// a goroutine and new buffers, so a connection that alternates between routes stays with net/http.
const MinCachedRunLength = 4

// ResponseCache returns the whole HTTP/1.1 response to a request that it has authenticated, or nil if the request
// needs Options.Handler. It must not wait for the cluster.
type ResponseCache func(SimpleRequest) []byte

// ServeCachedRequests is called by a handler that has written a cached response with a Content-Length or no body.
// It may answer the following requests of the connection from cache, without net/http, whose goroutines,
// allocations and second write cost more than the response itself (journal/451-seat-map-cpu.md). It returns the
// connection to net/http with the first other request, so it has no error response of its own.
func ServeCachedRequests(writer http.ResponseWriter, request *http.Request, cache ResponseCache) {
	accepted := getConnection(request.Context())
	if accepted == nil || request.Close || !request.ProtoAtLeast(1, 1) || request.Body != http.NoBody {
		return
	}
	accepted.countCachedResponse()
	if accepted.cachedRunLength < MinCachedRunLength {
		return
	}
	connection, reader, err := hijackConnection(writer)
	if err != nil {
		return
	}
	stop := context.AfterFunc(accepted.listenerCtx, func() { _ = connection.Close() })
	defer stop()
	getResponse := func(request SimpleRequest) []byte {
		if accepted.isDraining.Load() {
			return nil // Only net/http adds "Connection: close".
		}
		return cache(request)
	}
	if err := answerFromCache(connection, reader, request.Host, getResponse); err != nil {
		_ = connection.Close()
		return
	}
	connection.unreadBuffer(reader)
	server := request.Context().Value(http.ServerContextKey).(*http.Server)
	_ = server.Serve(&singleListener{connection}) // It returns at its second Accept, and the connection stays open.
}

// hijackConnection sends the current response, and returns its connection and a reader of that.
func hijackConnection(writer http.ResponseWriter) (*replayConnection, *bufio.Reader, error) {
	controller := http.NewResponseController(writer)
	if err := controller.Flush(); err != nil {
		return nil, nil, err
	}
	hijacked, buffers, err := controller.Hijack()
	if err != nil {
		return nil, nil, err
	}
	connection, wasReturned := hijacked.(*replayConnection)
	if !wasReturned {
		connection = &replayConnection{Conn: hijacked}
	}
	connection.unreadBuffer(buffers.Reader)
	buffers.Reader.Reset(connection)
	return connection, buffers.Reader, nil
}

// answerFromCache returns nil when the next request in reader needs net/http. RestrictHost has accepted host.
func answerFromCache(connection net.Conn, reader *bufio.Reader, host string, cache ResponseCache) error {
	for {
		_ = connection.SetReadDeadline(time.Now().Add(idleTimeout)) // It fails only after Close, as the read does.
		if _, err := reader.Peek(1); err != nil {
			return err
		}
		input, _ := reader.Peek(reader.Buffered())
		request, size := parseSimpleRequest(input)
		if size == 0 || request.Host == nil || string(request.Host) != host {
			return nil
		}
		response := cache(request)
		if response == nil {
			return nil
		}
		_ = connection.SetWriteDeadline(time.Now().Add(TransferTimeout))
		if _, err := connection.Write(response); err != nil {
			return err
		}
		_, _ = reader.Discard(size)
	}
}

// replayConnection is a connection whose input begins with bytes that were read before.
type replayConnection struct {
	net.Conn
	unread []byte
}

// unreadBuffer makes the buffered bytes of reader the next input.
func (c *replayConnection) unreadBuffer(reader *bufio.Reader) {
	buffered, _ := reader.Peek(reader.Buffered())
	c.unread = slices.Concat(buffered, c.unread)
}

// Read implements net.Conn.
func (c *replayConnection) Read(buffer []byte) (int, error) {
	if len(c.unread) == 0 {
		return c.Conn.Read(buffer)
	}
	size := copy(buffer, c.unread)
	c.unread = c.unread[size:]
	return size, nil
}

// NetConn returns the underlying connection, as that of tls.Conn does.
func (c *replayConnection) NetConn() net.Conn { return c.Conn }

// CloseWrite lets net/http deliver a response before it closes a connection with unread input.
func (c *replayConnection) CloseWrite() error {
	return c.Conn.(interface{ CloseWrite() error }).CloseWrite()
}

// singleListener accepts one connection.
type singleListener struct{ connection net.Conn }

// Accept implements net.Listener.
func (l *singleListener) Accept() (net.Conn, error) {
	connection := l.connection
	if connection == nil {
		return nil, net.ErrClosed
	}
	l.connection = nil
	return connection, nil
}

// Close closes the connection unless it was accepted, which a server that is shutting down does not do.
func (l *singleListener) Close() error {
	if l.connection == nil {
		return nil
	}
	return l.connection.Close()
}

// Addr implements net.Listener.
func (l *singleListener) Addr() net.Addr { return &net.TCPAddr{} }
