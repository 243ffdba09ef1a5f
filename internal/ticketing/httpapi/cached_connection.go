package httpapi

import (
	"bufio"
	"context"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"
)

// minCachedRunLength consecutive cached responses make a cachedServer take a connection over. Taking it over and
// returning it costs about as much as two of those responses save.
const minCachedRunLength = 4

// cachedServer answers the requests of a connection from a cache, without net/http, whose goroutines, allocations
// and second write cost more than the response itself (journal/451-seat-map-cpu.md). It returns the connection to
// net/http with the first request that it cannot answer, so it produces no error response of its own.
type cachedServer struct {
	// findBody returns nil for a request that needs anything but a cached body. It must not block.
	findBody func(simpleRequest) *cachedBody

	registerShutdown sync.Once
	shutdownCtx      context.Context
}

// serveBody answers request with body. It may then serve the following requests of the connection.
func (s *cachedServer) serveBody(writer http.ResponseWriter, request *http.Request, body *cachedBody) {
	body.ServeHTTP(writer, request)
	state := getConnection(request.Context())
	if state == nil || request.Close || !request.ProtoAtLeast(1, 1) || request.Body != http.NoBody {
		return
	}
	runLength := state.countCachedResponse()
	controller := http.NewResponseController(writer)
	if runLength < minCachedRunLength {
		return
	}
	if err := controller.Flush(); err != nil {
		return
	}
	connection, buffers, err := controller.Hijack()
	if err != nil {
		return
	}
	replayed, isReturned := connection.(*replayConnection)
	if !isReturned {
		replayed = &replayConnection{Conn: connection}
	}
	replayed.unreadBuffer(buffers.Reader)
	buffers.Reader.Reset(replayed)
	s.serveConnection(request.Context().Value(http.ServerContextKey).(*http.Server), replayed, buffers.Reader,
		request.Host)
}

// serveConnection ends by closing connection or returning it to server. The handlers have accepted host.
func (s *cachedServer) serveConnection(
	server *http.Server, connection *replayConnection, reader *bufio.Reader, host string,
) {
	s.registerShutdown.Do(func() {
		ctx, cancel := context.WithCancel(context.Background())
		s.shutdownCtx = ctx
		server.RegisterOnShutdown(cancel)
	})
	stop := context.AfterFunc(s.shutdownCtx, func() { _ = connection.Close() })
	defer stop()
	if err := s.answerRequests(connection, reader, host); err != nil {
		_ = connection.Close()
		return
	}
	connection.unreadBuffer(reader)
	_ = server.Serve(&singleListener{connection}) // It returns at the second Accept, and the connection goes on.
}

// answerRequests returns nil when the next request in reader needs net/http.
func (s *cachedServer) answerRequests(connection net.Conn, reader *bufio.Reader, host string) error {
	for {
		_ = connection.SetReadDeadline(time.Now().Add(idleTimeout)) // It fails only after Close, as the read then does.
		if _, err := reader.Peek(1); err != nil {
			return err
		}
		input, _ := reader.Peek(reader.Buffered())
		request, size := parseSimpleRequest(input)
		if size == 0 || string(request.host) != host {
			return nil
		}
		body := s.findBody(request)
		if body == nil {
			return nil
		}
		response := body.selectResponse(request.ifNoneMatch, request.acceptEncoding)
		_ = connection.SetWriteDeadline(time.Now().Add(transferTimeout))
		if _, err := connection.Write(response.message); err != nil {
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
