package logclient

import (
	"crypto/tls"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestReconnectionResumesTheSessionOfEachGateway(t *testing.T) {
	servers := []*httptest.Server{httptest.NewTLSServer(nil), httptest.NewTLSServer(nil)}
	defer servers[0].Close()
	defer servers[1].Close()
	shared := servers[0].Client().Transport.(*http.Transport).TLSClientConfig
	shared.ClientSessionCache = tls.NewLRUClientSessionCache(0)
	for index := range 2 * len(servers) {
		address := servers[index%len(servers)].Listener.Addr().String()
		conn, err := tls.Dial("tcp", address, buildConnectionTLSConfig(shared, address, false))
		require.NoError(t, err)
		require.NoError(t, conn.CloseWrite())
		_, err = io.ReadAll(conn) // The ticket follows the handshake.
		require.NoError(t, err)
		if isExpected := index >= len(servers); conn.ConnectionState().DidResume != isExpected {
			t.Errorf("connection %d has DidResume %v", index, !isExpected)
		}
		require.NoError(t, conn.Close())
	}
}
