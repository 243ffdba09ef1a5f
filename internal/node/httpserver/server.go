// Package httpserver serves an application's HTTP API on a node, and implements packlog.Node for its routes.
package httpserver

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/palomar-seats/packlog/internal/node/credentials"
)

const (
	// DefaultRequestTimeout bounds the wait of a request for the cluster.
	DefaultRequestTimeout = 10 * time.Second
	// readHeaderTimeout also bounds the TLS handshake and the wait for a connection's first request.
	readHeaderTimeout = 5 * time.Second
	// TransferTimeout bounds reading a request, and separately writing a response.
	TransferTimeout = 15 * time.Second
	idleTimeout     = 2 * time.Minute
	maxHeaderSize   = 16 << 10
	shutdownTimeout = time.Second
)

// Options configures StartServer.
type Options struct {
	Handler http.Handler
	// Credentials is nil in a cluster without TLS.
	Credentials *credentials.Node
	// HostName is the parameter of RestrictHost.
	HostName string
	// RefusedConnectionLimit, if positive, replaces MaxRefusedConnectionCount.
	RefusedConnectionLimit int
}

// Server serves the API on one listener. A nil *Server serves nothing.
type Server struct {
	server   *http.Server
	listener *budgetListener
	done     chan struct{}
}

// StartServer serves the API on listener, with TLS if options has credentials. It speaks HTTP/1.1 only,
// so budget also bounds the concurrent requests.
func StartServer(listener net.Listener, options Options, budget ConnectionBudget, logger *slog.Logger) *Server {
	budgeted := newBudgetListener(listener, budget)
	if options.RefusedConnectionLimit > 0 {
		budgeted.refusalSlots = make(chan struct{}, options.RefusedConnectionLimit)
	}
	listener = budgeted
	if tlsConfig := options.Credentials.NewClientListenerTLSConfig(); tlsConfig != nil {
		listener = tls.NewListener(listener, tlsConfig)
		options.Handler = recordBearers(options.Handler, options.Credentials)
		go budgeted.closeRevokedConnections(options.Credentials)
	} else {
		options.Handler = authenticateEveryCaller(options.Handler)
	}
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	s := &Server{listener: budgeted, done: make(chan struct{}), server: &http.Server{
		Handler:           answerRefusedConnections(RestrictHost(options.Handler, options.HostName)),
		Protocols:         &protocols,
		ReadHeaderTimeout: readHeaderTimeout, ReadTimeout: TransferTimeout, IdleTimeout: idleTimeout,
		WriteTimeout:   2*TransferTimeout + DefaultRequestTimeout,
		MaxHeaderBytes: maxHeaderSize,
		// Callers provoke these messages, for example with a failed handshake.
		ErrorLog:    slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
		ConnContext: attachConnection,
	}}
	go func() {
		defer close(s.done)
		if err := s.server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			logger.Error("HTTP API stopped", "address", listener.Addr().String(), "error", err)
		}
	}()
	return s
}

// Close waits up to one second for running requests and then closes every connection.
func (s *Server) Close() {
	if s == nil {
		return
	}
	_ = s.awaitShutdown()
	s.closeConnections()
}

// awaitShutdown closes the listener, and fails unless all requests end within shutdownTimeout.
func (s *Server) awaitShutdown() error {
	ctx, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
	defer cancel()
	return s.server.Shutdown(ctx)
}

func (s *Server) closeConnections() {
	_ = s.server.Close() // Shutdown has already closed the listener, the only source of an error.
	<-s.done
}
