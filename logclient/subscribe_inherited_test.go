package logclient

import (
	"context"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

const forkCommonOp = 2

var inheritingForkID = wire.NewForkHistoryID(7<<16, feedHistoryID, 0)

// encodeBranch is encodeFeed with one more op, and with another timestamp from firstOwnOp on.
func encodeBranch(firstOp, firstOwnOp uint64) []byte {
	firstOwnOp = min(max(firstOp, firstOwnOp), feedOpCount+1)
	data := encodeFeed(firstOp, false)
	data = data[:len(data)-len(encodeFeed(firstOwnOp, false))]
	var encoder changestream.Encoder
	for op := firstOwnOp; op <= feedOpCount+1; op++ {
		encoder.Begin(changestream.Header{ClusterID: feedClusterID, Op: op, Timestamp: 1})
		data = encoder.Finish(encoder.AppendRecords(data, make([]byte, len(Record{})), nil))
	}
	return data
}

// readAcrossFork reads the feed from firstOp up to end. It then replaces the history by a fork after forkCommonOp,
// whose first stream is refused, and returns the next batches up to that of the op after feedOpCount.
func readAcrossFork(t *testing.T, firstOp uint64, end Offset, firstOwnOp uint64) ([]ChangeBatch[Change], error) {
	config := SubscribeConfig{From: Offset{Cluster: [4]byte(feedHistoryID[:]), Op: firstOp}}
	return subscribeAcrossFork(t, config, end, firstOwnOp)
}

// subscribeAcrossFork is readAcrossFork for a subscription with config.
func subscribeAcrossFork(
	t *testing.T, config SubscribeConfig, end Offset, firstOwnOp uint64,
) ([]ChangeBatch[Change], error) {
	parent := mockReplica{
		status: changestream.Status{ClusterID: feedClusterID, HistoryID: &feedHistoryID, ReplicaCount: 1, Op: 9},
		serveStream: func(writer http.ResponseWriter, firstOp uint64) {
			for data := encodeFeed(firstOp, false); len(data) > 0; {
				header, _ := changestream.ParseHeader(data)
				if header.Op == end.Op && header.FirstIndex == end.Index {
					return
				}
				_, _ = writer.Write(data[:header.Size])
				data = data[header.Size:]
			}
		},
	}
	var hasForked, hasRefused atomic.Bool
	fork := parent
	fork.status.HistoryID = &inheritingForkID
	fork.status.Forks = []changestream.EarlierHistory{{ID: feedHistoryID, LastOp: forkCommonOp}}
	fork.serveStream = func(writer http.ResponseWriter, firstOp uint64) {
		if hasRefused.Swap(true) {
			_, _ = writer.Write(encodeBranch(firstOp, firstOwnOp))
		} else {
			serveBusy(writer, firstOp)
		}
	}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch {
		case !hasForked.Load():
			parent.ServeHTTP(writer, request)
		case request.URL.Path != changestream.StatusPath &&
			request.URL.Query().Get(changestream.HistoryParameter) != inheritingForkID.String():
			serveGone(writer, 0)
		default:
			fork.ServeHTTP(writer, request)
		}
	}))
	defer server.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	config.AdminAddresses = []string{server.Listener.Addr().String()}
	subscription, err := Subscribe(ctx, config)
	require.NoError(t, err)
	defer subscription.Close()
	var batch ChangeBatch[Change]
	for batch.NextOffset.Op != end.Op || batch.NextOffset.Index != end.Index {
		batch, err = subscription.Receive(ctx)
		require.NoError(t, err)
	}
	hasForked.Store(true)
	var batches []ChangeBatch[Change]
	for batch.NextOffset.Op <= feedOpCount+1 {
		if batch, err = subscription.Receive(ctx); err != nil {
			return batches, err
		}
		if batch.NextOffset.Cluster != [4]byte(feedHistoryID[:]) || len(batch.Changes) > 0 {
			batches = append(batches, batch)
		}
	}
	return batches, nil
}

func TestSubscriptionFollowsAForkThatHasInheritedItsChanges(t *testing.T) {
	t.Parallel()
	for _, end := range []Offset{{Op: 5}, {Op: 4, Index: changestream.MaxChangeCount}} {
		batches, err := readAcrossFork(t, 1, end, math.MaxUint64)
		require.NoError(t, err)
		end.Cluster = [4]byte(inheritingForkID[:])
		index := slices.IndexFunc(batches, func(batch ChangeBatch[Change]) bool { return len(batch.Changes) > 0 })
		if batches[0].NextOffset != end || index < 1 || batches[index].Changes[0].Offset != end {
			t.Errorf("the fork starts with NextOffset %s and change %s, expected %s", batches[0].NextOffset,
				batches[index].Changes[0].Offset, end)
		}
	}
}

func TestErrorAfterAForkNamesTheFirstOpThatMayDiffer(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ firstOp, firstOwnOp, expectedOp uint64 }{
		"no inherited op":                {1, forkCommonOp + 1, forkCommonOp + 1},
		"one inherited op":               {1, forkCommonOp + 2, forkCommonOp + 2},
		"an inherited op was never read": {forkCommonOp + 2, math.MaxUint64, forkCommonOp + 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			batches, err := readAcrossFork(t, test.firstOp, Offset{Op: 5}, test.firstOwnOp)
			require.ErrorIs(t, err, ErrOffsetNotRetained, "")
			expected := Offset{Cluster: [4]byte(inheritingForkID[:]), Op: test.expectedOp}
			require.ErrorText(t, err, "start at offset "+expected.String())
			if len(batches) > 0 {
				t.Errorf("the subscription has delivered %d batches of the fork, expected none", len(batches))
			}
		})
	}
}

func TestErrorOfAReadWhoseEndIsLostNamesItsPosition(t *testing.T) {
	t.Parallel()
	config := SubscribeConfig{From: Offset{Cluster: [4]byte(feedHistoryID[:]), Op: 1}, StopsAtEnd: true}
	_, err := subscribeAcrossFork(t, config, Offset{Op: forkCommonOp}, math.MaxUint64)
	require.ErrorIs(t, err, ErrOffsetNotRetained, "")
	expected := Offset{Cluster: [4]byte(inheritingForkID[:]), Op: forkCommonOp}
	require.ErrorText(t, err, "start at offset "+expected.String())
}

func TestKnownBugSubscriptionAfterTheFirstInheritedOpFailsAtAFork(t *testing.T) {
	t.Parallel()
	_, violation := readAcrossFork(t, forkCommonOp+2, Offset{Op: 5}, math.MaxUint64)
	if violation != nil {
		require.ErrorIs(t, violation, ErrOffsetNotRetained, "")
	}
	knownbug.ExpectFailure(t, violation)
}

// The first fork is lost during the comparison, and the second has every op of the subscription.
func TestSubscriptionFollowsAForkThatBeginsDuringAComparison(t *testing.T) {
	t.Parallel()
	followSecondFork(t, 0)
}

func TestSubscriptionWaitsForThePrimaryOfAForkThatBeginsDuringAComparison(t *testing.T) {
	t.Parallel()
	followSecondFork(t, 12*time.Second)
}

// followSecondFork lets the second fork recover for recoveryDuration. The comparison with the first one takes 10 s.
func followSecondFork(t *testing.T, recoveryDuration time.Duration) {
	var recoveryEnd atomic.Int64
	end, laterID := Offset{Op: 5}, wire.NewForkHistoryID(8<<16, inheritingForkID, 0)
	var stage atomic.Int32
	statuses := make([]changestream.Status, 3)
	for index, id := range []*wire.HistoryID{&feedHistoryID, &inheritingForkID, &laterID} {
		statuses[index] = changestream.Status{ClusterID: feedClusterID, HistoryID: id, ReplicaCount: 1, Op: 9}
	}
	statuses[1].Forks = []changestream.EarlierHistory{{ID: feedHistoryID, LastOp: forkCommonOp}}
	statuses[2].Forks = []changestream.EarlierHistory{{ID: feedHistoryID, LastOp: end.Op + 1}}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		index, historyID := stage.Load(), request.URL.Query().Get(changestream.HistoryParameter)
		status := statuses[index]
		status.IsRecovering = time.Now().UnixNano() < recoveryEnd.Load()
		mockReplica{status: status, serveStream: func(writer http.ResponseWriter, firstOp uint64) {
			switch data := encodeFeed(firstOp, false); {
			case index == 0:
				_, _ = writer.Write(data[:max(len(data)-len(encodeFeed(end.Op, false)), 0)])
			case historyID == inheritingForkID.String():
				recoveryEnd.CompareAndSwap(0, time.Now().Add(recoveryDuration).UnixNano())
				stage.Store(2)
				serveBusy(writer, firstOp)
			case historyID == laterID.String():
				_, _ = writer.Write(encodeBranch(firstOp, math.MaxUint64))
			default:
				serveGone(writer, 0)
			}
		}}.ServeHTTP(writer, request)
	}))
	defer server.Close()
	subscription, err := Subscribe(t.Context(), SubscribeConfig{
		AdminAddresses: []string{server.Listener.Addr().String()}, Timeout: 10 * time.Second,
		From: Offset{Cluster: [4]byte(feedHistoryID[:]), Op: 1},
	})
	require.NoError(t, err)
	defer subscription.Close()
	for {
		batch, err := subscription.Receive(t.Context())
		if require.NoError(t, err); stage.Load() == 0 && batch.NextOffset.Op == end.Op {
			stage.Store(1)
		} else if stage.Load() == 2 && len(batch.Changes) > 0 {
			if offset := batch.Changes[0].Offset; offset.Op != end.Op || offset.Index != 0 {
				t.Fatalf("the subscription continues at %s, expected op %d", offset, end.Op)
			}
			return
		}
	}
}
