package eventloop

import (
	"crypto/tls"
	"io"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"
)

// AdoptOptions configures Adopt. The zero value is valid.
type AdoptOptions struct {
	// TLS and HandshakeTimeout are those of ListenOptions.
	TLS              *tls.Config
	HandshakeTimeout time.Duration
	// PlaintextResponse is sent without encryption to a peer whose first input is no TLS record.
	PlaintextResponse []byte
}

// InputEndHandler is optionally implemented by a Handler that still writes after the peer's orderly close.
type InputEndHandler interface {
	// HandleInputEnd replaces the HandleClose with io.EOF. The connection stays open until Close or an error.
	HandleInputEnd(conn *Conn)
}

// Adopt makes the accepted, non-blocking TCP socket fd a connection of the loop. It closes fd if it fails.
func (l *Loop) Adopt(fd int, address netip.AddrPort, options AdoptOptions, accept AcceptFunc) error {
	conn := newConn(l)
	if err := l.register(fd, connEvents, conn); err != nil {
		closeDescriptor(fd)
		return err
	}
	conn.fd, conn.remoteAddress, conn.state = int32(fd), address, stateHandshaking
	if options.TLS != nil {
		conn.tls = newTLSSession(conn, options.TLS, false)
		conn.tls.handshake.plaintextResponse = options.PlaintextResponse
		conn.startOpenTimer(options.HandshakeTimeout)
	}
	conn.attachHandler(accept)
	return nil
}

// attachHandler runs on the loop of a new connection.
func (c *Conn) attachHandler(accept AcceptFunc) {
	c.handler = accept(c)
	if c.handler == nil {
		c.Close()
	} else if c.tls == nil && c.state != stateClosed {
		c.markOpen()
	}
}

// HasPeerClosed reports whether the peer has ended its output. Input that precedes the end may be unread.
func (c *Conn) HasPeerClosed() bool { return c.hasPeerClosed }

// CloseOutput ends the output, which must have been written completely. Input is still delivered.
func (c *Conn) CloseOutput() {
	if c.state != stateOpen {
		return
	}
	if c.tls != nil {
		c.tls.sendClosingAlert(nil)
	}
	_ = unix.Shutdown(int(c.fd), unix.SHUT_WR) // It fails only after a reset, which the next poll reports.
}

// ReadTCPInfo returns the zero value if the connection is closed.
func (c *Conn) ReadTCPInfo() unix.TCPInfo {
	if info, err := unix.GetsockoptTCPInfo(int(c.fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
		return *info
	}
	return unix.TCPInfo{}
}

// endInput follows the peer's FIN or close_notify.
func (c *Conn) endInput() {
	handler, allowsHalfClose := c.handler.(InputEndHandler)
	if !allowsHalfClose || c.state != stateOpen {
		c.CloseWithReason(io.EOF)
		return
	}
	c.hasInputEnded = true
	handler.HandleInputEnd(c)
}

// Detach removes an open TCP connection without pending work from its loop, and reports whether it has. Only
// Loop.Attach may then use the connection.
func (c *Conn) Detach() bool {
	if c.state != stateOpen || c.datagram != nil || c.input != nil || c.GetBufferedByteCount() > 0 ||
		c.isReadQueued || c.isFlushQueued || c.isPaused || c.hasPeerClosed ||
		unix.EpollCtl(c.loop.poller.epollFD, unix.EPOLL_CTL_DEL, int(c.fd), nil) != nil {
		return false
	}
	c.loop.table[c.fd] = registration{}
	return true
}

// Attach continues a detached connection on l. A failure closes it, and HandleClose follows.
func (l *Loop) Attach(conn *Conn) {
	conn.loop = l
	if err := l.register(int(conn.fd), connEvents, conn); err != nil {
		closeDescriptor(int(conn.fd))
		conn.fd = -1
		conn.abort(err)
	}
}
