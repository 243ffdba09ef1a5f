// Package httptransport builds the HTTP transport of every call to a node.
//
// An http.Transport continues a dial and its handshake after their request has ended, by default without a deadline.
// Each call to a silent node would then keep a socket, and a slot of MaxConnectionCount.
package httptransport

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"time"

	"github.com/palomar-seats/packlog/internal/network/resolver"
)

const (
	// defaultConnectTimeout also ends a dial whose request has succeeded on another connection.
	defaultConnectTimeout = 30 * time.Second
	// minConnectShare suffices for a handshake on a distant link.
	minConnectShare = time.Second
	// idleConnectionTimeout is below the idle timeouts of a node's listeners.
	idleConnectionTimeout = 15 * time.Second
	keepAliveProbeCount   = 5
	defaultProbeInterval  = 15 * time.Second
)

// Options configures a Transport.
type Options struct {
	// Dial opens a connection below TLS. The default dials TCP.
	Dial func(ctx context.Context, address string) (net.Conn, error)
	// TLSConfig applies to https URLs, and may be nil.
	TLSConfig *tls.Config
	// ConnectTimeout bounds a dial together with its handshake.
	ConnectTimeout time.Duration
	// ProbeInterval is that of the TCP keep-alive probes, which end a connection to a machine that was reset.
	ProbeInterval time.Duration
	// MaxConnectionCount, if not 0, limits the connections to each address, and keeps as many idle.
	MaxConnectionCount int
	// DisablesReuse closes each connection after its response.
	DisablesReuse bool
}

// Transport is an http.RoundTripper that abandons a dial and its handshake when their request fails.
type Transport struct {
	options   Options
	transport *http.Transport
}

// requestFailureKey is the key of a context that ends when the request fails. A dial gets its request's values.
type requestFailureKey struct{}

// connectTimeoutKey is the key of the time.Duration that replaces Options.ConnectTimeout.
type connectTimeoutKey struct{}

// New returns a Transport. The caller must call CloseIdleConnections, unless it sets Options.DisablesReuse.
func New(options Options) *Transport {
	if options.Dial == nil {
		options.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			return resolver.Default.Dial(ctx, &net.Dialer{}, address)
		}
	}
	options.ConnectTimeout = cmp.Or(options.ConnectTimeout, defaultConnectTimeout)
	options.ProbeInterval = cmp.Or(options.ProbeInterval, defaultProbeInterval)
	t := &Transport{options: options}
	t.transport = &http.Transport{
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			return t.openConnection(ctx, address, false)
		},
		DialTLSContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			return t.openConnection(ctx, address, true)
		},
		MaxConnsPerHost: options.MaxConnectionCount, MaxIdleConnsPerHost: options.MaxConnectionCount,
		DisableKeepAlives: options.DisablesReuse, IdleConnTimeout: idleConnectionTimeout,
	}
	return t
}

// RoundTrip implements http.RoundTripper.
func (t *Transport) RoundTrip(request *http.Request) (_ *http.Response, err error) {
	failure, reportFailure := context.WithCancel(context.Background())
	defer func() {
		if err != nil {
			reportFailure()
		}
	}()
	ctx := context.WithValue(request.Context(), requestFailureKey{}, failure)
	return t.transport.RoundTrip(request.WithContext(ctx))
}

// CloseIdleConnections is that of http.Transport.
func (t *Transport) CloseIdleConnections() { t.transport.CloseIdleConnections() }

func (t *Transport) openConnection(ctx context.Context, address string, usesTLS bool) (net.Conn, error) {
	share, _ := ctx.Value(connectTimeoutKey{}).(time.Duration)
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(share, t.options.ConnectTimeout))
	defer cancel()
	defer context.AfterFunc(ctx.Value(requestFailureKey{}).(context.Context), cancel)()
	connection, err := t.options.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	if socket, isTCP := connection.(*net.TCPConn); isTCP {
		interval := t.options.ProbeInterval
		// A system without these settings keeps its defaults.
		_ = socket.SetKeepAliveConfig(
			net.KeepAliveConfig{Enable: true, Idle: interval, Interval: interval, Count: keepAliveProbeCount})
	}
	if !usesTLS {
		return connection, nil
	}
	config := cmp.Or(t.options.TLSConfig.Clone(), &tls.Config{})
	if config.ServerName == "" {
		config.ServerName, _, _ = net.SplitHostPort(address) // net/http always passes a port.
	}
	secured := tls.Client(connection, config)
	if err := secured.HandshakeContext(ctx); err != nil {
		_ = connection.Close()
		return nil, err
	}
	return secured, nil
}

// ShareConnectTime returns a context in which a node that accepts no connection leaves time for two others of
// addressCount before the deadline of ctx, which must have one. It shortens no wait for a response.
func ShareConnectTime(ctx context.Context, addressCount int) context.Context {
	deadline, _ := ctx.Deadline()
	timeout := max(time.Until(deadline)/time.Duration(min(addressCount, 3)), minConnectShare)
	return context.WithValue(ctx, connectTimeoutKey{}, timeout)
}
