package httpapi

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"

	"golang.org/x/sync/semaphore"

	"github.com/palomar-seats/packlog/internal/node/httpserver"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/ticketing/stateread"
)

func TestReadsOfAStalledClusterEndWithinTheCallersTimeout(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	handler := NewHandler(Options{
		Backend: backendFunc(func(multibatch.Batch, func(multibatch.Reply, error)) {}),
		ReadState: func(ctx context.Context, _ stateread.Query) (stateread.Answer, error) {
			<-ctx.Done()
			return stateread.Answer{}, ctx.Err()
		},
	})
	defer httpserver.StartServer(listener, httpserver.Options{Handler: handler, IsNonBlocking: IsNonBlocking},
		fixedBudget{semaphore.NewWeighted(8)}, slog.New(slog.DiscardHandler)).Close()
	for _, path := range []string{"/seat-map", "/seat-map", "/availability", "/layout", "/reservations", ""} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet,
			"http://"+listener.Addr().String()+"/v1/shows/1"+path, nil)
		require.NoError(t, err)
		request.Header.Set("Packlog-Timeout-Ms", "50")
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		body, _ := io.ReadAll(response.Body)
		require.NoError(t, response.Body.Close())
		if response.StatusCode != http.StatusServiceUnavailable || response.Close ||
			!strings.Contains(string(body), `"overloaded"`) || !strings.Contains(string(body), "not_applied") {
			t.Errorf("%s has %s %s, expected overloaded on an open connection", path, response.Status, body)
		}
	}
}
