package logclient

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/changestream"
)

func TestSubscriptionLeavesAReplicaThatBecomesThePrimary(t *testing.T) {
	var isPrimary atomic.Bool
	promoted := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == changestream.StatusPath {
			_ = json.NewEncoder(writer).Encode(changestream.Status{
				ClusterID: feedClusterID, HistoryID: &feedHistoryID,
				Op: feedOpCount, OldestOp: 1, IsPrimary: isPrimary.Load(),
			})
			return
		}
		isPrimary.Store(true)
		<-request.Context().Done()
	}))
	defer promoted.Close()
	addresses := []string{promoted.Listener.Addr().String(), startFeedReplica(t, true, serveWholeFeed)}
	seats, err := receiveSeats(t, SubscribeConfig{AdminAddresses: addresses, AllowsStaleEnd: true})
	if expected := feedOpCount * feedChangesPerOp; !errors.Is(err, io.EOF) || len(seats) != expected {
		t.Fatalf("received %d changes and error %v, expected %d and io.EOF", len(seats), err, expected)
	}
}
