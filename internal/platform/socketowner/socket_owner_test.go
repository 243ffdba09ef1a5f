package socketowner

import (
	"net"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestOnlyAnOpenSocketOfThisUserIsAccepted(t *testing.T) {
	require.NoError(t, CheckSupport())
	for _, address := range []string{"127.0.0.1:0", "[::1]:0"} {
		t.Run(address, func(t *testing.T) {
			listener, err := net.Listen("tcp", address)
			require.Prerequisite(t, "the address "+address, err)
			defer listener.Close()
			connection, err := net.Dial("tcp", listener.Addr().String())
			require.NoError(t, err)
			local, remote := convertAddress(connection.RemoteAddr()), convertAddress(connection.LocalAddr())
			require.NoError(t, CheckPeer(local, remote))
			require.ErrorText(t, CheckPeer(local, local), "is closed")
			require.NoError(t, connection.Close())
			require.ErrorText(t, CheckPeer(local, remote), "is closed")
		})
	}
}
