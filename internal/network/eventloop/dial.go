package eventloop

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog/internal/network/datagram"
	"github.com/palomar-seats/packlog/internal/network/resolver"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// DefaultOpenTimeout is the default limit on name resolution, connection and TLS handshake together.
const DefaultOpenTimeout = 10 * time.Second

// controlSegmentCount counts a dialer's SYN, its first ACK, and its FIN or RST.
const controlSegmentCount = 3

// DialOptions configures Dial. The zero value is valid.
type DialOptions struct {
	SocketOptions
	// TLS enables TLS. An empty ServerName is taken from the address.
	TLS *tls.Config
	// IsStandby lets the server defer the TLS handshake behind all others.
	IsStandby bool
	// Timeout replaces DefaultOpenTimeout.
	Timeout time.Duration
	// SourceAddress, if valid, is the local address. Each source address has its own port range.
	SourceAddress netip.Addr
	// Datagram switches the connection to UDP before HandleOpen, which must precede the first Write.
	// The handler should implement InputAwaiter.
	Datagram bool
	// SharesSocket lets the datagram connections of a loop with one IPv4 SourceAddress use one socket. That saves a
	// process with thousands of them CPU time, but they get no ICMP errors (journal/10023-generator-sockets.md).
	SharesSocket bool
	// LimitsPacketRate is datagram.Stream.LimitPacketRate.
	LimitsPacketRate bool
	// Ticket, if set, resumes a closed datagram connection without a handshake. If the server does not have the
	// ticket, the connection closes with datagram.ErrReset after the first Write.
	Ticket *datagram.Ticket
}

// Dial starts to connect to "host:port" and returns at once. handler gets HandleOpen on success
// and only HandleClose on failure. A host name is resolved off the loop at every call, and each of
// its addresses is tried.
func (l *Loop) Dial(address string, options DialOptions, handler Handler) *Conn {
	conn := newConn(l)
	conn.handler = handler
	if options.Ticket != nil {
		if err := conn.resumeDialedConnection(options); err != nil {
			conn.abort(fmt.Errorf("resume the connection to %s: %w", address, err))
		}
		return conn
	}
	if options.Datagram {
		conn.handler = &upgradeHandler{handler: handler, options: options}
	}
	if options.TLS != nil {
		configuration := options.TLS.Clone()
		if configuration.ServerName == "" {
			// A malformed address is reported by the resolution below.
			configuration.ServerName, _, _ = net.SplitHostPort(address)
		}
		if options.IsStandby {
			configuration.NextProtos = []string{wire.ClientStandbyProtocol}
		}
		conn.tls = newTLSSession(conn, configuration, true)
	}
	connect := func(resolved netip.AddrPort, err error) {
		delete(l.resolving, conn)
		if err == nil && conn.state == stateConnecting {
			err = conn.startConnect(resolved, options)
		}
		if err != nil {
			conn.abort(fmt.Errorf("connect to %s: %w", address, err))
		}
	}
	timeout := cmp.Or(options.Timeout, DefaultOpenTimeout)
	if literal, err := netip.ParseAddrPort(address); err == nil {
		conn.startOpenTimer(timeout)
		connect(literal, nil)
		return conn
	}
	l.resolving[conn] = struct{}{}
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), timeout)
		defer cancel()
		resolved, err := resolver.Default.SelectAddress(ctx, address)
		deadline, _ := ctx.Deadline()
		l.Post(func() {
			if conn.state == stateConnecting {
				conn.startOpenTimer(max(time.Until(deadline), time.Millisecond).Round(time.Millisecond))
			}
			connect(resolved, err)
		})
	}()
	return conn
}

func (c *Conn) startOpenTimer(timeout time.Duration) {
	timeout = cmp.Or(timeout, DefaultOpenTimeout)
	c.openTimer = c.loop.ScheduleAfter(timeout, func() {
		c.abort(fmt.Errorf("connection with %s not established within %s: %w", c.remoteAddress, timeout,
			os.ErrDeadlineExceeded))
	})
}

func (c *Conn) startConnect(address netip.AddrPort, options DialOptions) error {
	if c.loop.isFinished {
		return ErrLoopStopped
	}
	c.remoteAddress = address
	fd, err := createSocket(address.Addr(), unix.SOCK_STREAM, options.SocketOptions)
	if err != nil {
		return err
	}
	if options.SourceAddress.IsValid() {
		err = errors.Join(
			unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1),
			unix.Bind(fd, toSockaddr(netip.AddrPortFrom(options.SourceAddress, 0))))
	}
	if err == nil {
		err = unix.Connect(fd, toSockaddr(address))
	}
	if err == nil || errors.Is(err, unix.EINPROGRESS) {
		err = c.loop.register(fd, connEvents, c)
	}
	if err != nil {
		closeDescriptor(fd)
		return err
	}
	c.fd = int32(fd)
	c.loop.sentPacketCount.Add(controlSegmentCount)
	return nil
}

func (c *Conn) finishConnect() {
	code, err := unix.GetsockoptInt(int(c.fd), unix.SOL_SOCKET, unix.SO_ERROR)
	if err == nil && code != 0 {
		err = unix.Errno(code)
	}
	if err == nil && c.isSelfConnected() {
		// TIME_WAIT would keep the server from binding its port for a minute.
		c.disableLinger()
		err = unix.ECONNREFUSED
	}
	switch {
	case err != nil:
		c.abort(fmt.Errorf("connect to %s: %w", c.remoteAddress, err))
	case c.tls != nil:
		c.state = stateHandshaking
		c.tls.handshake.queueStep()
	default:
		c.markOpen()
	}
}

// isSelfConnected detects a TCP simultaneous open: nothing listens on the dialed local port, and
// the kernel has chosen it as the source port.
func (c *Conn) isSelfConnected() bool {
	local, err := unix.Getsockname(int(c.fd))
	return err == nil && fromSockaddr(local) == c.remoteAddress
}
