package server

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/ticketing"
)

func newMockedReplicaReader(t *testing.T, replicas ...http.HandlerFunc) *replicaReader {
	cluster, err := config.NewLoopbackCluster(len(replicas), 0, config.DefaultBasePort)
	require.NoError(t, err)
	for index, handler := range replicas {
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		cluster.Replicas[index].AdminAddress = server.Listener.Addr().String()
	}
	p := &process{}
	p.Cluster, p.Application = cluster, ticketing.NewApplication()
	reader := newReplicaReader(p)
	t.Cleanup(reader.getClient().Close)
	return reader
}

func serveEmptyAnswer(writer http.ResponseWriter, _ *http.Request) {
	_, _ = io.WriteString(writer, "{}")
}

func TestReadIsRepeatedAfterEveryReplicaHasRefusedIt(t *testing.T) {
	var callCount atomic.Int64
	replica := func(writer http.ResponseWriter, request *http.Request) {
		if callCount.Add(1) <= 3 {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
		serveEmptyAnswer(writer, request)
	}
	reader := newMockedReplicaReader(t, replica, replica, replica)
	require.NoError(t, reader.QueryState(t.Context(), packlog.StateQuery{}, nil))
}

func TestCanceledReadLeavesAPausedReplica(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var callCount atomic.Int64
	paused := func(_ http.ResponseWriter, request *http.Request) {
		callCount.Add(1)
		_, _ = io.Copy(io.Discard, request.Body)
		cancel()
		<-request.Context().Done()
	}
	reader := newMockedReplicaReader(t, paused, serveEmptyAnswer, serveEmptyAnswer)
	firstErr := reader.QueryState(ctx, packlog.StateQuery{}, nil)
	require.NoError(t, reader.QueryState(t.Context(), packlog.StateQuery{}, nil))
	if firstErr == nil || callCount.Load() != 1 {
		t.Fatalf("the first error is %v, and the paused replica got %d calls, expected 1", firstErr, callCount.Load())
	}
}
