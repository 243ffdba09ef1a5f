package eventloop

import (
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// maxAcceptsPerIteration keeps a burst of connections from delaying established connections.
	maxAcceptsPerIteration = 32
	acceptRetryDelay       = 10 * time.Millisecond
)

// ListenOptions configures Listen. The zero value is valid.
type ListenOptions struct {
	SocketOptions
	// TLS enables TLS. Its callbacks run on the loop and must not block. GetConfigForClient is ignored.
	TLS *tls.Config
	// HandshakeTimeout replaces DefaultOpenTimeout.
	HandshakeTimeout time.Duration
	// MaxConnectionCount, if positive, limits the open connections. Further ones are closed at once.
	MaxConnectionCount int
	// IsPermitted, if set, runs on the listening loop for each new connection, which is closed on false.
	IsPermitted func(local, remote netip.AddrPort) bool
	// Loops receive the accepted connections in turn. The default is the listening loop alone.
	Loops []*Loop
}

// AcceptFunc returns the handler for a new connection, or nil to close it. It runs on the
// connection's loop before any TLS handshake.
type AcceptFunc func(conn *Conn) Handler

// Listener accepts TCP connections.
type Listener struct {
	loop            *Loop
	fd              int
	address         netip.AddrPort
	options         ListenOptions
	accept          AcceptFunc
	nextLoopIndex   int
	retryTimer      *Timer
	connectionCount atomic.Int64
	isClosed        atomic.Bool
}

// Listen listens on "host:port". Port 0 selects a free port.
func (l *Loop) Listen(address string, options ListenOptions, accept AcceptFunc) (*Listener, error) {
	if len(options.Loops) == 0 {
		options.Loops = []*Loop{l}
	}
	listener := &Listener{loop: l, options: options, accept: accept}
	if err := listener.openSocket(address); err != nil {
		return nil, fmt.Errorf("listen on %s: %w", address, err)
	}
	return listener, nil
}

func (l *Listener) openSocket(address string) error {
	resolved, err := resolveAddress(address)
	if err != nil {
		return err
	}
	// As in package net, either wildcard address means every address family that the kernel has.
	if resolved.Addr().IsUnspecified() {
		err = l.listenAt(netip.AddrPortFrom(netip.IPv6Unspecified(), resolved.Port()))
		if !errors.Is(err, unix.EAFNOSUPPORT) && !errors.Is(err, unix.EADDRNOTAVAIL) {
			return err
		}
		resolved = netip.AddrPortFrom(netip.IPv4Unspecified(), resolved.Port())
	}
	return l.listenAt(resolved)
}

func (l *Listener) listenAt(resolved netip.AddrPort) (err error) {
	// Accepted sockets inherit the options of the listening socket.
	if l.fd, err = createSocket(resolved.Addr(), unix.SOCK_STREAM, l.options.SocketOptions); err != nil {
		return err
	}
	err = unix.SetsockoptInt(l.fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1)
	if err == nil {
		l.address, err = bindSocket(l.fd, resolved)
	}
	if err == nil {
		err = unix.Listen(l.fd, math.MaxUint16) // the kernel caps it at net.core.somaxconn
	}
	if err == nil {
		err = l.loop.register(l.fd, unix.EPOLLIN, l)
	}
	if err != nil {
		closeDescriptor(l.fd)
	}
	return err
}

// GetAddress returns the bound address. It is safe to call from any goroutine.
func (l *Listener) GetAddress() netip.AddrPort { return l.address }

// AdjustConnectionCount counts delta descriptors that the process uses elsewhere as connections, and returns
// the new count. It is safe to call from any goroutine.
func (l *Listener) AdjustConnectionCount(delta int) int {
	return int(l.connectionCount.Add(int64(delta)))
}

// Close stops listening. Accepted connections stay open.
func (l *Listener) Close() {
	l.isClosed.Store(true)
	if l.fd >= 0 {
		l.retryTimer.Cancel()
		l.loop.release(l.fd)
		l.fd = -1
	}
}

func (l *Listener) handleLoopStop()     { l.Close() }
func (l *Listener) handleEvents(uint32) { l.acceptPending() }

func (l *Listener) acceptPending() {
	l.retryTimer.Cancel()
	retryDelay := time.Duration(0)
	for range maxAcceptsPerIteration {
		fd, address, err := unix.Accept4(l.fd, unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC)
		if errors.Is(err, unix.EAGAIN) || l.fd < 0 {
			return
		}
		if err != nil {
			// At the descriptor limit, connections wait in the backlog.
			retryDelay = acceptRetryDelay
			break
		}
		l.dispatch(fd, fromSockaddr(address))
	}
	l.retryTimer = l.loop.ScheduleAfter(retryDelay, l.acceptPending)
}

func (l *Listener) dispatch(fd int, address netip.AddrPort) {
	count := int(l.connectionCount.Add(1))
	if l.options.MaxConnectionCount > 0 && count > l.options.MaxConnectionCount || !l.isPermitted(fd, address) {
		l.discard(fd)
		return
	}
	loop := l.options.Loops[l.nextLoopIndex]
	l.nextLoopIndex = (l.nextLoopIndex + 1) % len(l.options.Loops)
	if loop == l.loop {
		l.adopt(loop, fd, address, count)
	} else if !loop.Post(func() { l.adopt(loop, fd, address, count) }) {
		l.discard(fd)
	}
}

func (l *Listener) isPermitted(fd int, remote netip.AddrPort) bool {
	if l.options.IsPermitted == nil {
		return true
	}
	local, err := unix.Getsockname(fd)
	return err == nil && l.options.IsPermitted(fromSockaddr(local), remote)
}

func (l *Listener) discard(fd int) {
	l.connectionCount.Add(-1)
	closeDescriptor(fd)
}

// adopt runs on loop and turns an accepted socket into one of its connections.
func (l *Listener) adopt(loop *Loop, fd int, address netip.AddrPort, connectionCount int) {
	options := AdoptOptions{TLS: l.options.TLS, HandshakeTimeout: l.options.HandshakeTimeout}
	err := loop.Adopt(fd, address, options, func(conn *Conn) Handler {
		conn.listener, conn.acceptedCount = l, int32(connectionCount)
		return l.accept(conn)
	})
	if err != nil {
		l.connectionCount.Add(-1)
	}
}
