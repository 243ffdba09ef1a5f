package logclient

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// firstUnprunedOp follows an earlier history of op 1, the restore's op 2, and the pruned op 3.
const firstUnprunedOp = 4

// startRestoredReplica returns the address of a replica whose status reflects a prune only after its first stream.
func startRestoredReplica(t *testing.T, index int, isPruned bool) string {
	var isPruneListed atomic.Bool
	mux := http.NewServeMux()
	mux.HandleFunc(changestream.StatusPath, func(writer http.ResponseWriter, _ *http.Request) {
		status := changestream.Status{
			ClusterID: feedClusterID, HistoryID: &feedHistoryID,
			ReplicaIndex: index, ReplicaCount: 3, Op: feedOpCount, HeadOp: feedOpCount,
			OldestOp: 3, EarlierRanges: [][2]uint64{{1, 2}},
			Lineage: changestream.Lineage{{ID: wire.HistoryID{0xE1}, LastOp: 1}},
		}
		if isPruneListed.Load() {
			status.OldestOp, status.EarlierRanges = firstUnprunedOp, nil
		}
		_ = json.NewEncoder(writer).Encode(status)
	})
	mux.HandleFunc(changestream.StreamPath, func(writer http.ResponseWriter, request *http.Request) {
		isPruneListed.Store(isPruned)
		from := request.URL.Query().Get(changestream.FromParameter)
		_, _ = fmt.Sscanf(from, changestream.FromLineageFormat, new(int), &from)
		firstOp, _ := strconv.ParseUint(from, 10, 64)
		switch blocks := encodeFeed(firstOp, false); {
		case !isPruned || firstOp >= firstUnprunedOp:
			_, _ = writer.Write(blocks)
		case firstOp == 1:
			_, _ = writer.Write(blocks[:len(blocks)-len(encodeFeed(2, false))])
		default:
			http.Error(writer, "not retained", http.StatusGone)
		}
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func TestOldestOmitsAnEarlierHistoryThatAPruneHasDisconnected(t *testing.T) {
	for _, test := range []struct{ prunedReplicaCount, expectedFirstOp int }{{0, 1}, {2, 1}, {3, firstUnprunedOp}} {
		var addresses []string
		for index := range 3 {
			addresses = append(addresses, startRestoredReplica(t, index, index < test.prunedReplicaCount))
		}
		seats, err := receiveSeats(t, SubscribeConfig{AdminAddresses: addresses, Start: StartOldest})
		expectedCount := (feedOpCount + 1 - test.expectedFirstOp) * feedChangesPerOp
		if !errors.Is(err, io.EOF) || len(seats) != expectedCount {
			t.Errorf("with %d pruned replicas, received %d changes and error %v, expected %d and io.EOF",
				test.prunedReplicaCount, len(seats), err, expectedCount)
		}
	}
}
