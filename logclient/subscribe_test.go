package logclient

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

const (
	feedOpCount      = 5
	feedChangesPerOp = 2*changestream.MaxChangeCount + 10
)

var (
	feedClusterID = wire.ClusterID{1, 2, 3, 4, 5}
	feedHistoryID = wire.HistoryID(feedClusterID)
)

// encodeFeed returns the blocks from firstOp on. The seats count the changes.
func encodeFeed(firstOp uint64, isSnapshot bool) (data []byte) {
	var encoder changestream.Encoder
	for op := firstOp; op <= feedOpCount; op++ {
		encoder.Begin(changestream.Header{ClusterID: feedClusterID, Op: op, IsSnapshot: isSnapshot})
		for index := range uint32(feedChangesPerOp) {
			var record *Record
			data, record = encoder.AppendRecord(data)
			binary.LittleEndian.PutUint32(record[4:], uint32(op-1)*feedChangesPerOp+index)
		}
		data = encoder.Finish(data)
	}
	return data
}

func startFeedReplica(
	t *testing.T, isPrimary bool, serveStream func(writer http.ResponseWriter, firstOp uint64),
) string {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == changestream.StatusPath {
			_ = json.NewEncoder(writer).Encode(changestream.Status{ClusterID: feedClusterID, HistoryID: &feedHistoryID,
				IsPrimary: isPrimary,
				Op:        feedOpCount})
			return
		}
		firstOp, _ := strconv.ParseUint(request.URL.Query().Get(changestream.FromParameter), 10, 64)
		serveStream(writer, max(firstOp, 1))
	}))
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func serveWholeFeed(writer http.ResponseWriter, firstOp uint64) {
	_, _ = writer.Write(encodeFeed(firstOp, false))
}

func serveGone(writer http.ResponseWriter, _ uint64) { http.Error(writer, "gone", http.StatusGone) }

func receiveSeats(t *testing.T, config SubscribeConfig) (seats []uint32, err error) {
	config.StopsAtEnd = true
	subscription, err := Subscribe(t.Context(), config)
	if err != nil {
		return nil, err
	}
	defer subscription.Close()
	for {
		batch, err := subscription.Receive(t.Context())
		if err != nil {
			return seats, err
		}
		for _, change := range batch.Changes {
			seats = append(seats, binary.LittleEndian.Uint32(change.Record[4:]))
		}
		subscription.Release(batch)
	}
}

func TestSubscriptionResumesAfterEveryKindOfBadStream(t *testing.T) {
	whole := encodeFeed(1, false)
	streams := [][]byte{slices.Concat(whole[:len(whole)/feedOpCount], encodeFeed(3, false)),
		slices.Concat(whole[:len(whole)/feedOpCount], whole)}
	for size := 0; size < len(whole); size += 997 {
		flipped := slices.Clone(whole)
		flipped[size] ^= 1
		streams = append(streams, whole[:size], flipped)
	}
	primary := startFeedReplica(t, true, serveWholeFeed)
	for index, stream := range streams {
		var wasCalled atomic.Bool
		backup := startFeedReplica(t, false, func(writer http.ResponseWriter, _ uint64) {
			wasCalled.Store(true)
			_, _ = writer.Write(stream)
		})
		firstSeat := uint32(index * 37 % feedChangesPerOp)
		seats, err := receiveSeats(t, SubscribeConfig{AdminAddresses: []string{primary, backup},
			From: Offset{Cluster: [4]byte(feedClusterID[:]), Op: 1, Index: firstSeat}})
		if !errors.Is(err, io.EOF) || !wasCalled.Load() || len(seats) != feedOpCount*feedChangesPerOp-int(firstSeat) {
			t.Fatalf("stream %d: received %d changes and error %v; the backup was called: %t", index, len(seats), err,
				wasCalled.Load())
		}
		for position, seat := range seats {
			if seat != firstSeat+uint32(position) {
				t.Fatalf("stream %d: change %d has seat %d", index, position, seat)
			}
		}
	}
}

func TestSubscriptionErrors(t *testing.T) {
	gone, whole := startFeedReplica(t, false, serveGone), startFeedReplica(t, true, serveWholeFeed)
	interrupted := startFeedReplica(t, false, func(writer http.ResponseWriter, _ uint64) {
		snapshot := encodeFeed(feedOpCount, true)
		_, _ = writer.Write(snapshot[:len(snapshot)-1])
	})
	busy := startFeedReplica(t, false, func(writer http.ResponseWriter, _ uint64) {
		http.Error(writer, "busy", http.StatusServiceUnavailable)
	})
	for _, test := range []struct {
		config       SubscribeConfig
		expected     error
		expectedText string
	}{
		{SubscribeConfig{AdminAddresses: []string{gone, whole}}, io.EOF, ""},
		{SubscribeConfig{AdminAddresses: []string{gone, gone}}, ErrOffsetNotRetained, "gone"},
		{SubscribeConfig{AdminAddresses: []string{whole}, From: Offset{Op: 1}}, ErrOffsetNotRetained,
			"another cluster"},
		{SubscribeConfig{AdminAddresses: []string{interrupted, whole}, Start: StartSnapshot, Timeout: time.Millisecond},
			ErrSnapshotInterrupted, ""},
		{SubscribeConfig{AdminAddresses: []string{busy}, Timeout: time.Millisecond}, nil, "busy"},
		{SubscribeConfig{AdminAddresses: []string{whole}, ClusterID: [16]byte{9}}, nil, "belongs to cluster 0102"},
		{SubscribeConfig{AdminAddresses: []string{whole}, Start: 7}, nil, "Start is 7"},
		{SubscribeConfig{AdminAddresses: []string{whole}, Application: "counter"}, nil, `the cluster runs "ticketing"`},
		{SubscribeConfig{}, nil, "AdminAddresses is empty"},
	} {
		_, err := receiveSeats(t, test.config)
		if test.expected != nil && !errors.Is(err, test.expected) || !strings.Contains(err.Error(), test.expectedText) {
			t.Errorf("%+v: error is %v, expected %v with %q", test.config, err, test.expected, test.expectedText)
		}
	}
}

func TestSubscribeRepeatsAStatusCallThatTimesOut(t *testing.T) {
	var wasCalled atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !wasCalled.Swap(true) {
			<-request.Context().Done()
		}
		_ = json.NewEncoder(writer).Encode(changestream.Status{ClusterID: feedClusterID, HistoryID: &feedHistoryID})
	}))
	defer server.Close()
	_, err := receiveSeats(t, SubscribeConfig{AdminAddresses: []string{server.Listener.Addr().String()}})
	if !errors.Is(err, io.EOF) {
		t.Fatalf("error is %v, expected io.EOF", err)
	}
}

func TestSubscriptionRefusesAReplicaThatNamesNoHistory(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(writer).Encode(changestream.Status{ClusterID: feedClusterID})
	}))
	defer server.Close()
	_, err := receiveSeats(t,
		SubscribeConfig{AdminAddresses: []string{server.Listener.Addr().String()}, Timeout: 2 * time.Second})
	require.ErrorText(t, err, "upgrade it")
}

func FuzzChangeStream(f *testing.F) {
	f.Add(encodeFeed(feedOpCount, false), "01020304-5-3")
	f.Fuzz(func(t *testing.T, data []byte, offsetText string) {
		offset, err := ParseOffset(offsetText)
		if again, _ := ParseOffset(offset.String()); err == nil && again != offset {
			t.Fatalf("offset %q changes in a round trip", offsetText)
		}
		reader := blockReader[Change]{decodeChange: copyChange, findOffsetPrefix: new(replicaMonitor).findOffsetPrefix}
		reader.startStream(bytes.NewReader(data), feedClusterID, offset, false)
		for err = nil; err == nil; {
			_, err = reader.readBatch()
		}
	})
}
