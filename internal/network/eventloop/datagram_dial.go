package eventloop

import (
	"net/netip"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog/internal/network/datagram"
)

// upgradeHandler performs the client's side of the switch to datagrams, then yields to handler.
type upgradeHandler struct {
	handler     Handler
	options     DialOptions
	requestTime time.Duration
}

func (u *upgradeHandler) HandleOpen(conn *Conn) {
	u.requestTime = conn.loop.now
	conn.startOpenTimer(u.options.Timeout)
	conn.Write([]byte(datagram.UpgradeRequest))
}

func (u *upgradeHandler) HandleData(conn *Conn, data []byte) int {
	if !datagram.IsAnswerComplete(data) {
		return 0
	}
	if err := u.switchToDatagrams(conn, data); err != nil {
		conn.abort(err)
		return len(data)
	}
	conn.openTimer.Cancel()
	conn.datagram.stream.StartPathCheck(conn.loop.now, conn.loop.now-u.requestTime)
	conn.queueFlush()
	conn.datagram.watchProbeTimer()
	return len(data)
}

// finishUpgrade follows the first packet from the server.
func (u *upgradeHandler) finishUpgrade(conn *Conn) {
	conn.handler = u.handler
	conn.markOpen()
}

func (u *upgradeHandler) HandleClose(conn *Conn, reason error) {
	if conn.datagram != nil {
		reason = datagram.WrapPathError(reason)
	}
	u.handler.HandleClose(conn, reason)
}

func (u *upgradeHandler) switchToDatagrams(conn *Conn, grant []byte) error {
	connectionID, err := datagram.ParseGrant(grant)
	if err != nil {
		return err
	}
	stream, ticket, err := conn.exportStream(connectionID, true)
	if err != nil {
		return err
	}
	return conn.connectDatagrams(&datagramSession{stream: stream, ticket: ticket}, u.options)
}

// connectDatagrams continues a dialed connection in session, on a UDP socket.
func (c *Conn) connectDatagrams(session *datagramSession, options DialOptions) (err error) {
	if c.loop.isFinished {
		return ErrLoopStopped
	}
	if options.SharesSocket {
		err = c.shareSocket(session, options.SourceAddress)
	}
	fd := -1
	if err == nil && !session.sharesSocket {
		fd, err = c.openDatagramSocket(options.SourceAddress)
	}
	if err != nil {
		return err
	}
	if options.LimitsPacketRate {
		session.stream.LimitPacketRate()
	}
	c.disableLinger()
	c.switchToDatagrams(session)
	c.fd = int32(fd)
	return nil
}

func (c *Conn) openDatagramSocket(source netip.Addr) (fd int, err error) {
	// The receive window limits a datagram connection, so the socket keeps its default buffers.
	if fd, err = createSocket(c.remoteAddress.Addr(), unix.SOCK_DGRAM, SocketOptions{}); err != nil {
		return -1, err
	}
	if source.IsValid() {
		err = unix.Bind(fd, toSockaddr(netip.AddrPortFrom(source, 0)))
	}
	if err == nil {
		err = unix.Connect(fd, toSockaddr(c.remoteAddress))
	}
	if err == nil {
		err = c.loop.register(fd, unix.EPOLLIN, c)
	}
	if err != nil {
		closeDescriptor(fd)
		return -1, err
	}
	return fd, nil
}
