// Package httpserver serves an application's HTTP API on a node, and implements packlog.Node for its routes.
package httpserver

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/palomar-seats/packlog/internal/network/eventloop"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const (
	// DefaultRequestTimeout bounds the wait of a request for the cluster.
	DefaultRequestTimeout = 10 * time.Second
	// readHeaderTimeout also bounds the TLS handshake and the wait for a connection's first request.
	readHeaderTimeout = 5 * time.Second
	// TransferTimeout bounds reading a request, and separately writing a response.
	TransferTimeout  = 15 * time.Second
	idleTimeout      = 2 * time.Minute
	maxHeaderSize    = 16 << 10
	shutdownTimeout  = time.Second
	acceptRetryDelay = 100 * time.Millisecond
)

// NonRetainingHandler marks a handler that uses a request, its URL and its header only until it returns. A handler
// that wraps it, such as http.TimeoutHandler, has no such mark.
type NonRetainingHandler struct {
	http.Handler
	// IsNonBlocking is that of Options.
	IsNonBlocking func(*http.Request) bool
}

// Options configures StartServer.
type Options struct {
	Handler http.Handler
	// ReusesRequests requires that Handler behaves as a NonRetainingHandler.
	ReusesRequests bool
	// IsNonBlocking, if not nil, selects the requests whose handler runs on an event loop, by the rules of LeaveLoop.
	// Each other request has a goroutine.
	IsNonBlocking func(*http.Request) bool
	// CoalescingInterval is that of eventloop.LoopOptions.
	CoalescingInterval time.Duration
	// Credentials is nil in a cluster without TLS.
	Credentials *credentials.Node
	// ClusterID and GetHistoryID are those of Node. Without GetHistoryID, the server never has a history.
	ClusterID    wire.ClusterID
	GetHistoryID func() wire.HistoryID
	// ReplacedClusterIDs is that of Node.
	ReplacedClusterIDs []wire.ClusterID
	// GetGatewayDigest, if not nil, returns the value of the header Packlog-Gateways for each response.
	GetGatewayDigest func() string
	// HostName is the parameter of RestrictHost.
	HostName string
	// RefusedConnectionLimit, if positive, replaces MaxRefusedConnectionCount.
	RefusedConnectionLimit int
	// LoadObserver, if not nil, turns on the control of overloads. CoreCount sizes the requestPacer and the loops.
	LoadObserver LoadObserver
	CoreCount    int
	// IsUrgent is packlog.Admission.IsUrgentHTTP.
	IsUrgent func(start []byte) bool
}

// Server serves the API on one listener. A nil *Server serves nothing.
type Server struct {
	listener     *budgetListener
	loops        loopGroup
	adoptOptions eventloop.AdoptOptions
	credentials  *credentials.Node
	handler      http.Handler
	logger       *slog.Logger
	counters     counters
	collapse     collapseDetector
	pacer        *requestPacer
	history      historyGuard
	// These are those of Options.
	getGatewayDigest func() string
	isNonBlocking    func(*http.Request) bool
	reusesRequests   bool
	// ctx is the parent of each request's context. closeConnections cancels it.
	ctx           context.Context
	cancel        context.CancelFunc
	acceptedCount uint64 // It belongs to acceptConnections.
	// connectionCount includes the closed connections whose handler still runs.
	connectionCount atomic.Int64
	done            chan struct{} // It is closed when acceptConnections returns.
}

// StartServer serves the API on listener, with TLS if options has credentials. It speaks HTTP/1.1 only,
// so budget also bounds the concurrent requests.
func StartServer(listener net.Listener, options Options, budget ConnectionBudget, logger *slog.Logger) *Server {
	s := &Server{
		listener: newBudgetListener(listener, budget), credentials: options.Credentials,
		loops: loopGroup{
			maxCount: min(options.CoreCount, maxLoopCount), coalescingInterval: options.CoalescingInterval,
		},
		adoptOptions: eventloop.AdoptOptions{
			TLS: options.Credentials.NewClientListenerTLSConfig(), HandshakeTimeout: readHeaderTimeout,
			PlaintextResponse: plaintextResponse,
		},
		logger: logger, done: make(chan struct{}), reusesRequests: options.ReusesRequests,
		pacer: newRequestPacer(options.CoreCount, options.LoadObserver, options.IsUrgent),
		history: historyGuard{
			clusterID: options.ClusterID, clusterText: options.ClusterID.String(), getHistoryID: options.GetHistoryID,
			replacedIDs: options.ReplacedClusterIDs, hasTLS: options.Credentials != nil,
		},

		getGatewayDigest: options.GetGatewayDigest, isNonBlocking: options.IsNonBlocking,
	}
	options.Handler = s.history.refuseOtherHistories(options.Handler)
	s.loops.server = s
	s.listener.observer = options.LoadObserver
	if options.RefusedConnectionLimit > 0 {
		s.listener.refusalSlots = make(chan struct{}, options.RefusedConnectionLimit)
	}
	if s.credentials != nil {
		options.Handler = recordBearers(options.Handler, options.Credentials)
		go s.closeRevokedConnections()
	} else {
		options.Handler = authenticateEveryCaller(options.Handler)
	}
	s.handler = answerRefusedConnections(RestrictHost(options.Handler, options.HostName))
	s.ctx, s.cancel = context.WithCancel(context.Background())
	go s.acceptConnections()
	return s
}

func (s *Server) acceptConnections() {
	defer close(s.done)
	for {
		socket, err := s.listener.Accept()
		if err != nil && (errors.Is(err, net.ErrClosed) || s.listener.ctx.Err() != nil) {
			return
		}
		if err != nil { // For example, the process has no free descriptor.
			s.logger.Warn("HTTP API cannot accept a connection", "address", s.listener.Addr().String(), "error", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		if err := s.adoptSocket(socket.(*budgetConnection)); err != nil {
			s.logger.Warn("HTTP API cannot serve a connection", "address", s.listener.Addr().String(), "error", err)
			_ = socket.Close() // Nothing was read or written.
		}
	}
}

// Close waits up to one second for running requests and then closes every connection.
func (s *Server) Close() {
	if s == nil {
		return
	}
	s.awaitShutdown()
	s.closeConnections()
}

// awaitShutdown closes the listener, and reports whether all requests have ended within shutdownTimeout.
func (s *Server) awaitShutdown() bool {
	s.pacer.stopPacing()
	_ = s.listener.Close() // A listener has no output to lose.
	<-s.done
	for deadline := time.Now().Add(shutdownTimeout); ; time.Sleep(drainPollInterval) {
		hasConnection := s.connectionCount.Load() > 0
		s.loops.visitConnections((*httpConnection).interruptIfIdle)
		if !hasConnection || time.Now().After(deadline) {
			return !hasConnection
		}
	}
}

func (s *Server) closeConnections() {
	s.loops.stopLoops()
	s.cancel()
}
