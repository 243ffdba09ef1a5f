package logclient

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

const pacedOpInterval = time.Millisecond

// pacedCluster has a primary at index 0 and two backups. The first replica that gets a stream is slow.
type pacedCluster struct {
	startTime time.Time
	// getSlowOps returns the op in the slow replica's status and the end of its stream, given the others' op.
	getSlowOps func(op uint64) (statusOp, streamOp uint64)
	// slowIndex and lastIndex are those of the first and the last stream, or -1.
	slowIndex, lastIndex atomic.Int64
}

func (c *pacedCluster) getOps(index int64) (statusOp, streamOp uint64) {
	op := 1 + uint64(time.Since(c.startTime)/pacedOpInterval)
	if index == c.slowIndex.Load() {
		return c.getSlowOps(op)
	}
	return op, op
}

func (c *pacedCluster) startReplica(t *testing.T, index int64) string {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if statusOp, _ := c.getOps(index); request.URL.Path == changestream.StatusPath {
			_ = json.NewEncoder(writer).Encode(changestream.Status{
				ClusterID: feedClusterID, HistoryID: &feedHistoryID, IsPrimary: index == 0, Op: statusOp,
			})
			return
		}
		c.slowIndex.CompareAndSwap(-1, index)
		c.lastIndex.Store(index)
		var encoder changestream.Encoder
		op, _ := strconv.ParseUint(request.URL.Query().Get(changestream.FromParameter), 10, 64)
		for ; request.Context().Err() == nil; time.Sleep(pacedOpInterval) {
			for _, streamOp := c.getOps(index); op <= streamOp; op++ {
				encoder.Begin(changestream.Header{
					ClusterID: feedClusterID, Op: op, Timestamp: int64(op) * int64(pacedOpInterval),
				})
				data, _ := encoder.AppendRecord(nil)
				_, _ = writer.Write(encoder.Finish(data))
			}
			_ = http.NewResponseController(writer).Flush()
		}
	}))
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func TestSubscriptionLeavesALaggingBackupWithoutAGapOrARepetition(t *testing.T) {
	const lagOpCount = 300
	delayOp := func(op uint64) uint64 { return max(op, lagOpCount+1) - lagOpCount }
	for name, getSlowOps := range map[string]func(uint64) (uint64, uint64){
		"slow execution":    func(op uint64) (uint64, uint64) { return op/2 + 1, op/2 + 1 },
		"delayed execution": func(op uint64) (uint64, uint64) { return delayOp(op), delayOp(op) },
		"delayed stream":    func(op uint64) (uint64, uint64) { return op, delayOp(op) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := &pacedCluster{startTime: time.Now(), getSlowOps: getSlowOps}
			c.slowIndex.Store(-1)
			c.lastIndex.Store(-1)
			subscription, err := Subscribe(t.Context(), SubscribeConfig{
				AdminAddresses: []string{c.startReplica(t, 0), c.startReplica(t, 1), c.startReplica(t, 2)},
			})
			require.NoError(t, err)
			defer subscription.Close()
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			// endOp is the other backup's op when the stream has moved.
			for nextOp, endOp := uint64(1), uint64(0); endOp == 0 || nextOp <= endOp; {
				batch, err := subscription.Receive(ctx)
				require.NoError(t, err)
				for _, change := range batch.Changes {
					if change.Offset.Op != nextOp {
						t.Fatalf("received op %d, expected %d", change.Offset.Op, nextOp)
					}
					nextOp++
				}
				if index := c.lastIndex.Load(); index != c.slowIndex.Load() && endOp == 0 {
					endOp, _ = c.getOps(index)
				}
			}
		})
	}
}

func TestSlowConsumerAndReplayCauseNoMove(t *testing.T) {
	monitor := &replicaMonitor{lag: newLagDetector(), replicas: []replicaHealth{
		{previousOp: 10}, {}, {status: changestream.Status{IsPrimary: true}},
	}}
	monitor.stream.isOpen.Store(true)
	for nextOp, expectedCount := range map[uint64]int{0: 0, 10: 0, 11: 1} {
		monitor.stream.nextOp.Store(nextOp)
		if indexes, _ := monitor.findProbeTargets(); len(indexes) != expectedCount {
			t.Errorf("at op %d the probe calls %v, expected %d replicas", nextOp, indexes, expectedCount)
		}
	}
	if monitor.isStreamBehind(t.Context(), 20) {
		t.Error("a stream that the subscription does not read counts as behind")
	}
}
