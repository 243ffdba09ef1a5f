package logclient

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/changestream"
)

// partialReplica serves the ops from oldestOp on.
type partialReplica struct {
	oldestOp, lagOpCount uint64
	// isAtOpZero is a replica that has executed nothing. isDown fails every call.
	isAtOpZero, isDown bool
	// installsCheckpoint makes the first status report op 1 instead of oldestOp.
	installsCheckpoint bool
	// The status call with slowStatusNumber times out, and the first busyCount stream requests get status 503.
	slowStatusNumber, busyCount int64
	// The status call with restartStatusNumber reports op 0.
	restartStatusNumber int64
	// The replica is down after the status call with lastStatusNumber, if that is positive.
	lastStatusNumber int64
	// hasNoEarlierChange says that the ops before oldestOp are known to be empty.
	hasNoEarlierChange bool
}

func (r partialReplica) startServer(t *testing.T, isPrimary bool) string {
	var statusCount, streamCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		status := changestream.Status{ClusterID: feedClusterID, HistoryID: &feedHistoryID,
			IsPrimary: isPrimary, Op: feedOpCount - r.lagOpCount,
			OldestOp: r.oldestOp}
		if r.isAtOpZero {
			status.Op = 0
		}
		isStatusCall := request.URL.Path == changestream.StatusPath
		firstOp, _ := strconv.ParseUint(request.URL.Query().Get(changestream.FromParameter), 10, 64)
		switch {
		case r.hasNoEarlierChange && strings.HasPrefix(request.URL.Path, changestream.SkipPath):
			_ = json.NewEncoder(writer).Encode(r.oldestOp)
		case r.isDown || r.lastStatusNumber > 0 && statusCount.Load() >= r.lastStatusNumber ||
			!isStatusCall && streamCount.Add(1) <= r.busyCount:
			http.Error(writer, "unavailable", http.StatusServiceUnavailable)
		case isStatusCall:
			if number := statusCount.Add(1); number == r.slowStatusNumber {
				<-request.Context().Done()
			} else if number == 1 && r.installsCheckpoint {
				status.OldestOp = 1
			} else if number == r.restartStatusNumber {
				status.Op = 0
			}
			_ = json.NewEncoder(writer).Encode(status)
		case firstOp < r.oldestOp:
			serveGone(writer, firstOp)
		case firstOp > status.Op:
			_ = http.NewResponseController(writer).Flush()
			<-request.Context().Done()
		default:
			serveWholeFeed(writer, firstOp)
		}
	}))
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func TestSubscriptionFromOldestDeliversTheLongestHistoryAndEnds(t *testing.T) {
	const afterLastOp = feedOpCount + 1
	for _, test := range []struct {
		name            string
		replicas        []partialReplica
		expectedFirstOp int
	}{
		{"no replica has changes", []partialReplica{{oldestOp: afterLastOp}}, afterLastOp},
		{"a checkpoint is installed after Subscribe",
			[]partialReplica{{oldestOp: afterLastOp, installsCheckpoint: true}}, afterLastOp},
		{"the oldest change ages out", []partialReplica{{oldestOp: 3, installsCheckpoint: true},
			{oldestOp: 4, installsCheckpoint: true}, {isDown: true}}, 3},
		{"only a backup loses the oldest change",
			[]partialReplica{{oldestOp: 1, busyCount: 1}, {oldestOp: 4, installsCheckpoint: true}}, 1},
		{"the primary misses the first poll, and a backup's oldest change ages out",
			[]partialReplica{{oldestOp: 2, slowStatusNumber: 1}, {oldestOp: 4, installsCheckpoint: true}}, 2},
		{"the primary restarts",
			[]partialReplica{{oldestOp: 1, busyCount: 25, restartStatusNumber: 2}, {oldestOp: afterLastOp}}, 1},
		{"a backup starts later", []partialReplica{{oldestOp: 1}, {oldestOp: 4}}, 1},
		{"the primary is busy, and a backup starts later", []partialReplica{{oldestOp: 1, busyCount: 1}, {oldestOp: 4}},
			1},
		{"the primary is busy, and a backup is empty",
			[]partialReplica{{oldestOp: 1, busyCount: 1}, {oldestOp: afterLastOp}}, 1},
		{"the primary misses the first poll",
			[]partialReplica{{oldestOp: 1, slowStatusNumber: 1}, {oldestOp: afterLastOp}}, 1},
		{"the primary is busy and misses the second poll",
			[]partialReplica{{oldestOp: 1, slowStatusNumber: 2, busyCount: 25}, {oldestOp: afterLastOp}}, 1},
		{"a backup is down", []partialReplica{{oldestOp: 2}, {oldestOp: 2}, {isDown: true}}, 2},
		{"a backup is down, and the others miss the second poll", []partialReplica{{oldestOp: 2, slowStatusNumber: 2},
			{oldestOp: 2, slowStatusNumber: 2}, {isDown: true}}, 2},
		{"the primary misses the first poll, and a backup is at op 0",
			[]partialReplica{{oldestOp: 1, slowStatusNumber: 1}, {oldestOp: 1, isAtOpZero: true}}, 1},
		{"only a stalled backup has the oldest change",
			[]partialReplica{{oldestOp: 3}, {oldestOp: 2, lagOpCount: 1}, {isDown: true}}, 2},
		{"a backup is at op 0", []partialReplica{{oldestOp: 2}, {oldestOp: 2}, {oldestOp: 1, isAtOpZero: true}}, 2},
	} {
		t.Run(test.name, func(t *testing.T) {
			var addresses []string
			for index, replica := range test.replicas {
				addresses = append(addresses, replica.startServer(t, index == 0))
			}
			seats, err := receiveSeats(t, SubscribeConfig{AdminAddresses: addresses, Start: StartOldest})
			expectedCount := (afterLastOp - test.expectedFirstOp) * feedChangesPerOp
			if !errors.Is(err, io.EOF) || len(seats) != expectedCount {
				t.Errorf("received %d changes and error %v, expected %d and io.EOF", len(seats), err, expectedCount)
			}
		})
	}
}

func TestSubscribeFailsIfItsContextEndsBeforeThePrimaryAnswers(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), statusTimeout/2)
	defer cancel()
	addresses := []string{partialReplica{oldestOp: 1, slowStatusNumber: 1}.startServer(t, true),
		partialReplica{oldestOp: 1, lagOpCount: 2}.startServer(t, false)}
	subscription, err := Subscribe(ctx, SubscribeConfig{AdminAddresses: addresses, StopsAtEnd: true})
	if err == nil {
		subscription.Close()
		t.Fatal("Subscribe succeeded with the end of a lagging backup, expected an error")
	}
}

func TestSubscriptionFailsIfNoReplicaReachesItsEnd(t *testing.T) {
	primary := partialReplica{oldestOp: 1, busyCount: 1 << 30, lastStatusNumber: 1}
	addresses := []string{primary.startServer(t, true),
		partialReplica{oldestOp: 1, isAtOpZero: true}.startServer(t, false)}
	_, err := receiveSeats(t, SubscribeConfig{AdminAddresses: addresses, Timeout: 500 * time.Millisecond})
	if errors.Is(err, io.EOF) {
		t.Fatal("the subscription ended with io.EOF before its end, expected a failure")
	}
}

func TestExpiredStartIsNotResolvedWithoutARestartingReplica(t *testing.T) {
	primary, backup := partialReplica{oldestOp: 2, restartStatusNumber: 2},
		partialReplica{oldestOp: 4, installsCheckpoint: true}
	addresses := []string{primary.startServer(t, true), backup.startServer(t, false)}
	seats, err := receiveSeats(t, SubscribeConfig{AdminAddresses: addresses, Start: StartOldest})
	if !errors.Is(err, ErrOffsetNotRetained) || len(seats) > 0 {
		t.Fatalf("received %d changes and error %v, expected none and ErrOffsetNotRetained", len(seats), err)
	}
}

func TestDefaultStartOmitsNoChange(t *testing.T) {
	for name, replica := range map[string]partialReplica{
		"the first ops are recycled":            {oldestOp: 3},
		"all ops are recycled":                  {oldestOp: feedOpCount + 1},
		"the first op is recycled at the start": {oldestOp: 3, installsCheckpoint: true},
	} {
		seats, err := receiveSeats(t, SubscribeConfig{AdminAddresses: []string{replica.startServer(t, true)}})
		if !errors.Is(err, ErrOffsetNotRetained) || len(seats) > 0 {
			t.Errorf("%s: received %d changes and error %v, expected ErrOffsetNotRetained", name, len(seats), err)
		}
	}
	address := partialReplica{oldestOp: feedOpCount, hasNoEarlierChange: true}.startServer(t, true)
	seats, err := receiveSeats(t, SubscribeConfig{AdminAddresses: []string{address}})
	if !errors.Is(err, io.EOF) || len(seats) != feedChangesPerOp {
		t.Errorf("after empty ops, received %d changes and error %v, expected %d", len(seats), err, feedChangesPerOp)
	}
}
