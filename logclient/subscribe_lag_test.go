package logclient

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

const distantOp = 1 << 40

// startAdvancingReplica reports firstOp, and one op more at each further status call.
func startAdvancingReplica(t *testing.T, isPrimary bool, firstOp uint64, serveStream http.HandlerFunc) string {
	var callCount atomic.Uint64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != changestream.StatusPath {
			serveStream(writer, request)
			return
		}
		_ = json.NewEncoder(writer).Encode(changestream.Status{
			ClusterID: feedClusterID, HistoryID: &feedHistoryID,
			IsPrimary: isPrimary, Op: firstOp + callCount.Add(1) - 1,
		})
	}))
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func serveEmptyBlock(op uint64, isSnapshot bool) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		var encoder changestream.Encoder
		encoder.Begin(changestream.Header{ClusterID: feedClusterID, Op: op, IsSnapshot: isSnapshot})
		_, _ = writer.Write(encoder.Finish(nil))
	}
}

func requireFirstBatchEndsAfter(t *testing.T, config SubscribeConfig, expectedOp uint64) {
	subscription, err := Subscribe(t.Context(), config)
	require.NoError(t, err)
	defer subscription.Close()
	batch, err := subscription.Receive(t.Context())
	if err != nil || batch.NextOffset.Op != expectedOp+1 {
		t.Fatalf("the batch ends at %s with error %v, expected op %d", batch.NextOffset, err, expectedOp+1)
	}
}

func TestSnapshotIsNotReadFromAReplicaThatCatchesUp(t *testing.T) {
	requireFirstBatchEndsAfter(t, SubscribeConfig{Start: StartSnapshot, AdminAddresses: []string{
		startAdvancingReplica(t, false, 1, serveEmptyBlock(1, true)),
		startAdvancingReplica(t, true, distantOp, serveEmptyBlock(distantOp, true)),
	}}, distantOp)
}

func TestSubscriptionLeavesAReplicaThatCatchesUp(t *testing.T) {
	waitForCatchUp := func(_ http.ResponseWriter, request *http.Request) {
		select {
		case <-request.Context().Done():
		case <-time.After(20 * statusInterval):
			t.Error("the subscription waits for the backup, although the primary has its op")
		}
	}
	from := Offset{Cluster: [4]byte(feedClusterID[:4]), Op: distantOp}
	requireFirstBatchEndsAfter(t, SubscribeConfig{From: from, AdminAddresses: []string{
		startAdvancingReplica(t, false, 1, waitForCatchUp),
		startAdvancingReplica(t, true, distantOp, serveEmptyBlock(distantOp, false)),
	}}, distantOp)
}
