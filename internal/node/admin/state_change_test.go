package admin

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestEveryCallThatChangesStateNeedsItsTargetAndIsLogged(t *testing.T) {
	cluster, err := config.NewLoopbackCluster(3, 0, config.DefaultBasePort)
	require.NoError(t, err)
	var log strings.Builder
	id := config.NewReplicaID(0)
	handler := NewHandler(HandlerOptions{Cluster: cluster, Node: id, Logger: slog.New(slog.NewTextHandler(&log, nil))})
	handler.AddRoute("/call", credentials.Role.IsPrivileged, func(http.ResponseWriter, *http.Request) {})
	for _, method := range []string{http.MethodPost, http.MethodDelete, http.MethodPut} {
		for target, expectedCode := range map[string]int{
			"": http.StatusMisdirectedRequest, formatTarget(cluster.ClusterID, id): http.StatusOK,
		} {
			log.Reset()
			request := httptest.NewRequestWithContext(t.Context(), method, "/call", nil)
			request.Header.Set(targetHeader, target)
			response := httptest.NewRecorder()
			handler.ServeHTTP(response, request)
			if response.Code != expectedCode || strings.Contains(log.String(), "anonymous") != (target != "") {
				t.Errorf("%s with target %q has status %d and log %q", method, target, response.Code, &log)
			}
		}
	}
}
