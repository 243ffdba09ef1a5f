package eventloop

import (
	"net/netip"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestNodeLinkHasALowRetransmissionTimeout(t *testing.T) {
	fd, err := createSocket(netip.IPv4Unspecified(), unix.SOCK_STREAM, SocketOptions{IsNodeLink: true})
	require.NoError(t, err)
	defer closeDescriptor(fd)
	microseconds, err := unix.GetsockoptInt(fd, unix.IPPROTO_TCP, tcpMinRTOOption)
	if err != nil {
		t.Skipf("this kernel has no TCP_RTO_MIN_US: %v", err)
	}
	if microseconds > 20000 {
		t.Fatalf("TCP_RTO_MIN_US is %d, expected at most 20000", microseconds)
	}
}
