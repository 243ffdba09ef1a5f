package server

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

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

func refuseRead(writer http.ResponseWriter, _ *http.Request) {
	writer.WriteHeader(http.StatusServiceUnavailable)
}

func TestPrimaryGetsThePrimaryBody(t *testing.T) {
	primary := func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		if !request.URL.Query().Has(allowsPrimaryParameter) {
			writer.WriteHeader(http.StatusConflict)
		}
		_, _ = writer.Write(body)
	}
	var answer string
	reader := newMockedReplicaReader(t, refuseRead, primary, refuseRead)
	require.NoError(t, reader.QueryState(t.Context(), packlog.StateQuery{Body: "all", PrimaryBody: "bounded"}, &answer))
	if answer != "bounded" {
		t.Errorf("the primary got body %q, expected PrimaryBody", answer)
	}
}

func TestStatelessReadAsksEachReplicaOnceWithoutASlowReadSlot(t *testing.T) {
	var callCount atomic.Int64
	replica := func(writer http.ResponseWriter, request *http.Request) {
		callCount.Add(1)
		refuseRead(writer, request)
	}
	reader := newMockedReplicaReader(t, replica, replica, replica)
	require.NoError(t, reader.slowReadSlots.Acquire(t.Context(), concurrentReadCount))
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	if err := reader.QueryState(ctx, packlog.StateQuery{IsStateless: true}, nil); err == nil || callCount.Load() != 3 {
		t.Fatalf("error = %v after %d calls, expected a refusal after 3", err, callCount.Load())
	}
}

func TestRefusedReadReleasesItsSlotBetweenRounds(t *testing.T) {
	var isServing atomic.Bool
	var reader *replicaReader
	var waiter sync.WaitGroup
	defer waiter.Wait()
	startWaiter := sync.OnceFunc(func() {
		waiter.Go(func() {
			if reader.slowReadSlots.Acquire(t.Context(), 1) == nil {
				isServing.Store(true)
				reader.slowReadSlots.Release(1)
			}
		})
	})
	reader = newMockedReplicaReader(t, func(writer http.ResponseWriter, request *http.Request) {
		if startWaiter(); !isServing.Load() {
			refuseRead(writer, request)
		}
		serveEmptyAnswer(writer, request)
	}, refuseRead, refuseRead)
	require.NoError(t, reader.slowReadSlots.Acquire(t.Context(), concurrentReadCount-1))
	require.NoError(t, reader.QueryState(t.Context(), packlog.StateQuery{}, nil))
}
