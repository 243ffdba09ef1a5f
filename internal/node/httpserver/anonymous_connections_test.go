package httpserver

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/testsupport/fakecluster"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestCallerReplacesOnlyAConnectionWithoutACredential(t *testing.T) {
	t.Parallel()
	directory, node := fakecluster.NewCredentials(t)
	sales, err := credentials.LoadClient(credentials.GetClientPath(directory, "sales"))
	require.NoError(t, err)
	anonymousRequests := make(chan struct{})
	options := Options{Credentials: node, Handler: http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if GetBearerToken(request) != sales.Token {
			close(anonymousRequests)
			<-request.Context().Done()
		}
	})}
	listener, dial := listenAndDial(t)
	defer StartServer(listener, options, fixedBudget{semaphore.NewWeighted(2)}, slog.New(slog.DiscardHandler)).Close()
	sendRequest := func(connection net.Conn, token string) {
		_, err := fmt.Fprintf(connection, "GET / HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\n\r\n", token)
		require.NoError(t, err)
	}
	expectStatus := func(connection net.Conn, expected int) {
		t.Helper()
		sendRequest(connection, sales.Token)
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		require.NoError(t, err)
		defer response.Body.Close()
		if response.StatusCode != expected {
			t.Fatalf("the status is %d, expected %d", response.StatusCode, expected)
		}
	}
	oldest := tls.Client(dial(), sales.NewTLSConfig())
	expectStatus(oldest, http.StatusOK)
	sendRequest(tls.Client(dial(), sales.NewTLSConfig()), "unknown")
	<-anonymousRequests
	time.Sleep(minEvictionAge + minEvictionDelay)
	expectStatus(tls.Client(dial(), sales.NewTLSConfig()), http.StatusOK)
	expectStatus(tls.Client(dial(), sales.NewTLSConfig()), http.StatusServiceUnavailable)
	expectStatus(oldest, http.StatusOK)
}
