package httpserver

import (
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palomar-seats/packlog/internal/gateway"
	"github.com/palomar-seats/packlog/internal/node/httpjson"
)

// MaxRefusedConnectionCount connections beyond the limit are open at a time, each to get one response with
// status 503. Further ones wait in the listen backlog.
const MaxRefusedConnectionCount = 256

const slotPollInterval = 2 * time.Millisecond

// ConnectionBudget decides how many connections a server serves. It must be safe for concurrent use.
type ConnectionBudget interface {
	// TryAcquire reports whether one more connection may be served. If so, Release follows its closing.
	TryAcquire() bool
	Release()
}

// budgetListener marks the connections that the budget does not admit.
type budgetListener struct {
	net.Listener
	budget       ConnectionBudget
	refusalSlots chan struct{}
	ctx          context.Context // It ends with Close.
	cancel       context.CancelFunc
	pauses       *pauseDetector
	aborted      chan struct{} // It is closed when Server.Drain ends the waits for the cluster.
	connections  sync.Map      // Its keys are the admitted, open *budgetConnection values.
	closeSocket  func() error  // It closes Listener once, and does not end ctx.
	isDraining   atomic.Bool
	shares       *connectionShares // Only LimitConnections sets it.
	observer     LoadObserver      // It may be nil.

	anonymousAdmitted, anonymousRefused anonymousConnections
}

func newBudgetListener(listener net.Listener, budget ConnectionBudget) *budgetListener {
	ctx, cancel := context.WithCancel(context.Background())
	return &budgetListener{
		Listener: listener, budget: budget, refusalSlots: make(chan struct{}, MaxRefusedConnectionCount),
		ctx: ctx, cancel: cancel, pauses: startPauseDetector(ctx), aborted: make(chan struct{}),
		closeSocket: sync.OnceValue(listener.Close),
	}
}

// Accept implements net.Listener. At a limit it holds one further connection until that has a slot.
func (l *budgetListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		if l.isDraining.Load() {
			<-l.ctx.Done() // An earlier error would make http.Server.Serve call Close.
		}
		return nil, err
	}
	isRefused, err := l.acquireSlot()
	if err != nil {
		_ = socket.Close() // Nothing was read or written.
		return nil, err
	}
	connection := &budgetConnection{Conn: socket, isRefused: isRefused, openTime: readOpenTime(socket)}
	if isRefused {
		connection.release = sync.OnceFunc(func() { <-l.refusalSlots })
		l.anonymousRefused.addConnection(connection)
		return connection, nil
	}
	connection.listenerCtx, connection.aborted, connection.pauses = l.ctx, l.aborted, l.pauses
	connection.isDraining = &l.isDraining
	connection.shares, connection.observer = l.shares, l.observer
	connection.release = sync.OnceFunc(func() {
		l.connections.Delete(connection)
		l.budget.Release()
	})
	l.anonymousAdmitted.addConnection(connection)
	l.connections.Store(connection, nil)
	return connection, nil
}

// acquireSlot waits for a slot of the budget or, with isRefused, of refusalSlots.
func (l *budgetListener) acquireSlot() (isRefused bool, err error) {
	for !l.budget.TryAcquire() {
		if l.anonymousAdmitted.evictOldest() {
			continue
		}
		if len(l.refusalSlots) == cap(l.refusalSlots) {
			l.anonymousRefused.evictOldest()
		}
		select {
		case l.refusalSlots <- struct{}{}:
			return true, nil
		case <-l.ctx.Done():
			return false, net.ErrClosed
		case <-time.After(slotPollInterval):
		}
	}
	return false, nil
}

// Close implements net.Listener.
func (l *budgetListener) Close() error {
	l.cancel()
	return l.closeSocket()
}

type budgetConnection struct {
	// A Server replaces Conn with a *loopStream.
	net.Conn
	flow        gateway.Flow
	listenerCtx context.Context
	isRefused   bool
	release     func()
	pauses      *pauseDetector
	openTime    time.Duration          // Of getBootTime.
	bearer      atomic.Pointer[bearer] // Of the last request of the connection.
	aborted     <-chan struct{}
	isDraining  *atomic.Bool
	phase       atomic.Int32
	observer    LoadObserver
	// inputTime is a getBootTime at or after which the last input has arrived.
	inputTime atomic.Int64
	// handlerStartTime is the getBootTime at which the handler of the last request started.
	handlerStartTime atomic.Int64
	// anonymousConnections.addConnection sets these.
	evictionTime time.Duration
	endAnonymity func()
	// These belong to a listener of LimitConnections.
	shares            *connectionShares
	isBetweenRequests atomic.Bool
	isClosed          atomic.Bool
}

// Close implements net.Conn.
func (c *budgetConnection) Close() error {
	defer c.releaseResources()
	return c.Conn.Close()
}

func (c *budgetConnection) releaseResources() {
	c.isClosed.Store(true)
	c.unbindBearer()
	c.endAnonymity()
	c.releaseShare()
	c.release()
}

// CloseWrite lets a server deliver a response before it closes a connection with unread input.
func (c *budgetConnection) CloseWrite() error {
	if connection, isTCP := c.Conn.(*net.TCPConn); isTCP {
		return connection.CloseWrite()
	}
	return nil
}

type connectionKey struct{}

// attachConnection is the ConnContext of a server on a budgetListener.
func attachConnection(ctx context.Context, connection net.Conn) context.Context {
	if wrapper, isWrapper := connection.(interface{ NetConn() net.Conn }); isWrapper {
		return attachConnection(ctx, wrapper.NetConn())
	}
	return context.WithValue(ctx, connectionKey{}, connection)
}

// getConnection returns the connection of the request with ctx, or nil if no Server serves it.
func getConnection(ctx context.Context) *budgetConnection {
	connection, _ := ctx.Value(connectionKey{}).(*budgetConnection)
	return connection
}

// answerRefusedConnections gives the one request of each refused connection status 503.
func answerRefusedConnections(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		connection := getConnection(request.Context())
		connection.handlerStartTime.Store(int64(getBootTime()))
		if !connection.isRefused {
			if connection.precedesPause() || connection.isDraining.Load() {
				writer.Header()["Connection"] = httpjson.CloseConnection
			}
			connection.serveRequest(handler, writer, request)
			return
		}
		writer.Header()["Connection"] = httpjson.CloseConnection
		httpjson.WriteResponse(writer, nil, httpjson.NewError(http.StatusServiceUnavailable, "overloaded",
			"the node is at its connection limit (gateway.max_http_connection_count or the descriptor limit)"))
	})
}
