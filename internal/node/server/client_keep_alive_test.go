package server

import (
	"net"
	"os"
	"strconv"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog/internal/gateway"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// findAcceptedSocket returns the descriptor of this process whose peer is connection, or -1.
func findAcceptedSocket(t *testing.T, connection net.Conn) int {
	entries, err := os.ReadDir("/proc/self/fd")
	require.NoError(t, err)
	for _, entry := range entries {
		fd, _ := strconv.Atoi(entry.Name())
		peer, _ := unix.Getpeername(fd) // It fails for other descriptors.
		local, _ := unix.Getsockname(fd)
		peerAddress, _ := peer.(*unix.SockaddrInet4)
		localAddress, _ := local.(*unix.SockaddrInet4)
		if peerAddress != nil && localAddress != nil &&
			peerAddress.Port == connection.LocalAddr().(*net.TCPAddr).Port &&
			localAddress.Port == connection.RemoteAddr().(*net.TCPAddr).Port {
			return fd
		}
	}
	return -1
}

func TestGatewayProbesIdleTCPClients(t *testing.T) {
	f := startGatewayFixture(t, false, keepGatewayDefaults)
	connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", f.clientConfig.Addresses[0])
	require.NoError(t, err)
	defer connection.Close()
	f.waitUntil("the connection is accepted", func(s gateway.Statistics) bool { return s.AcceptedConnectionCount > 0 })
	fd := findAcceptedSocket(t, connection)
	for _, option := range []struct{ level, name, expected int }{
		{unix.SOL_SOCKET, unix.SO_KEEPALIVE, 1},
		{unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, 30},
		{unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, 75_000},
	} {
		value, err := unix.GetsockoptInt(fd, option.level, option.name)
		if require.NoError(t, err); value != option.expected {
			t.Errorf("socket option %d is %d, expected %d", option.name, value, option.expected)
		}
	}
}
