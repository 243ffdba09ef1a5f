package admin

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestRevocationEndsAResponseInProgress(t *testing.T) {
	cluster, err := config.NewLoopbackCluster(3, 0, config.DefaultBasePort)
	require.NoError(t, err)
	directory := t.TempDir()
	cluster.CredentialsDirectory = directory
	require.NoError(t, credentials.Initialize(cluster))
	node, err := credentials.LoadNode(directory, config.NewReplicaID(0))
	require.NoError(t, err)
	consumer, err := credentials.LoadClient(credentials.GetClientPath(directory, "consumer"))
	require.NoError(t, err)

	handler := NewHandler(HandlerOptions{Cluster: cluster, Node: config.NewReplicaID(0), Credentials: node})
	var lastError error
	handler.AddRoute("GET /stream", credentials.Role.CanReadLog, func(writer http.ResponseWriter, _ *http.Request) {
		for _, name := range []string{"sales", "consumer"} {
			require.NoError(t, credentials.RevokeClient(directory, name))
			_, err := node.Reload()
			require.NoError(t, errors.Join(err, http.NewResponseController(writer).Flush()))
			_, lastError = io.WriteString(writer, name)
		}
	})
	request, response := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/stream", nil),
		httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+consumer.Token)
	handler.ServeHTTP(response, request)
	if body := response.Body.String(); body != "sales" || !errors.Is(lastError, credentials.ErrUnknownToken) {
		t.Fatalf("body %q and error %v, expected %q and ErrUnknownToken", body, lastError, "sales")
	}
}
