package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestNewConsumerWaitsForAVoterOfAForkThatHasJustResumed(t *testing.T) {
	forkID := wire.NewForkHistoryID(2<<20, wire.NewBootstrapHistoryID(1<<20, 4), 0)
	var callCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(writer).Encode(changestream.Status{HistoryID: &forkID, IsIsolated: callCount.Add(1) < 3})
	}))
	defer server.Close()
	cluster, err := config.NewLoopbackCluster(3, 0, config.DefaultBasePort)
	require.NoError(t, err)
	cluster.Replicas[0].AdminAddress = server.Listener.Addr().String()
	client := admin.NewClient(cluster, nil)
	defer client.Close()
	if status := waitForFeedStatus(t.Context(), client, config.NewReplicaID(0)); status.IsIsolated ||
		status.GetHistoryID() != forkID {
		t.Errorf("the status is %+v, expected that of the serving fork", status)
	}
}
