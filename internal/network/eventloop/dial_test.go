package eventloop

import (
	"errors"
	"net/netip"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// The kernel may choose the dialed port as the source port. The test forces that choice with bind.
func TestSelfConnectionFailsAndReleasesThePort(t *testing.T) {
	loop, handler := createLoop(t), newTestHandler()
	handler.onOpen = func(conn *Conn) { conn.Close() }
	host := netip.MustParseAddr("127.0.0.10")
	fd, err := createSocket(host, unix.SOCK_STREAM, SocketOptions{})
	require.NoError(t, err)
	address, err := bindSocket(fd, netip.AddrPortFrom(host, 0))
	require.NoError(t, err)
	if err := unix.Connect(fd, toSockaddr(address)); !errors.Is(err, unix.EINPROGRESS) {
		require.NoError(t, err)
	}
	conn := newConn(loop)
	conn.fd, conn.remoteAddress, conn.handler = int32(fd), address, handler
	require.NoError(t, loop.register(fd, connEvents, conn))
	runLoop(t, loop)
	if reason := receiveValue(t, handler.closed); !errors.Is(reason, unix.ECONNREFUSED) {
		t.Errorf("close reason is %v, expected ECONNREFUSED", reason)
	}
	runOnLoop(t, loop, func() {
		_, err = loop.Listen(address.String(), ListenOptions{}, func(*Conn) Handler { return nil })
	})
	require.NoError(t, err)
}
