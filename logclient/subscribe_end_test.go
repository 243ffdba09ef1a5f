package logclient

import (
	"cmp"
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
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// startScriptedReplica answers successive status calls with statuses, of which the last repeats, or fails every
// call without them. Its stream ends at the op of its last answer.
func startScriptedReplica(t *testing.T, index int, statuses ...changestream.Status) string {
	var callCount, lastOp atomic.Uint64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch {
		case len(statuses) == 0:
			http.Error(writer, "unavailable", http.StatusServiceUnavailable)
		case request.URL.Path == changestream.StatusPath:
			status := statuses[min(int(callCount.Add(1)), len(statuses))-1]
			status.ClusterID, status.ReplicaIndex, status.ReplicaCount, status.OldestOp = feedClusterID, index, 3, 1
			status.HistoryID = cmp.Or(status.HistoryID, &feedHistoryID)
			lastOp.Store(status.Op)
			_ = json.NewEncoder(writer).Encode(status)
		default:
			firstOp, _ := strconv.ParseUint(request.URL.Query().Get(changestream.FromParameter), 10, 64)
			blocks := encodeFeed(firstOp, false)
			_, _ = writer.Write(blocks[:max(len(blocks)-len(encodeFeed(lastOp.Load()+1, false)), 0)])
		}
	}))
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func TestEndIncludesEveryAcknowledgedOp(t *testing.T) {
	type script = []changestream.Status
	stale, current := changestream.Status{Op: 2, HeadOp: 2}, changestream.Status{Op: feedOpCount, HeadOp: feedOpCount}
	unexecuted := changestream.Status{Op: 2, HeadOp: feedOpCount}
	for name, replicas := range map[string][3]script{
		"the primary is silent, and a backup has yet to execute": {nil, {stale}, {unexecuted, unexecuted, current}},
		"a replaced primary answers first": {
			{{Op: 2, HeadOp: 2, IsPrimary: true}}, {{IsRecovering: true}}, {{IsRecovering: true}, current},
		},
		"a view change discards the end of a log": {nil, {current}, {{Op: 2, HeadOp: 9}, current}},
		"a cut-off replica has a longer log":      {{{Op: 2, HeadOp: 9}}, {current}, {current}},
	} {
		var addresses []string
		for index, statuses := range replicas {
			addresses = append(addresses, startScriptedReplica(t, index, statuses...))
		}
		seats, err := receiveSeats(t, SubscribeConfig{AdminAddresses: addresses})
		if expected := feedOpCount * feedChangesPerOp; !errors.Is(err, io.EOF) || len(seats) != expected {
			t.Errorf("%s: received %d changes and error %v, expected %d and io.EOF", name, len(seats), err, expected)
		}
	}
}

func TestEndWithoutAMajorityIsAnErrorUnlessAllowed(t *testing.T) {
	stale, silent := startScriptedReplica(t, 0, changestream.Status{Op: 2, HeadOp: 2}), startScriptedReplica(t, 1)
	for _, addresses := range [][]string{{stale}, {stale, stale}, {stale, silent, silent}} {
		config := SubscribeConfig{AdminAddresses: addresses, Timeout: 50 * time.Millisecond}
		if _, err := receiveSeats(t, config); !strings.Contains(err.Error(), "AllowsStaleEnd") {
			t.Errorf("error with %d addresses is %v, expected one that names AllowsStaleEnd", len(addresses), err)
		}
		config.AllowsStaleEnd, config.Timeout = true, 0
		if seats, err := receiveSeats(t, config); !errors.Is(err, io.EOF) || len(seats) != 2*feedChangesPerOp {
			t.Errorf("received %d changes and error %v, expected those of 2 ops and io.EOF", len(seats), err)
		}
	}
}

func TestStaleEndIsAtLeastMinEndOp(t *testing.T) {
	address := startScriptedReplica(t, 0, changestream.Status{Op: 2, HeadOp: feedOpCount},
		changestream.Status{Op: feedOpCount, HeadOp: feedOpCount})
	seats, err := receiveSeats(t,
		SubscribeConfig{AdminAddresses: []string{address}, AllowsStaleEnd: true, MinEndOp: feedOpCount})
	if expected := feedOpCount * feedChangesPerOp; !errors.Is(err, io.EOF) || len(seats) != expected {
		t.Errorf("received %d changes and error %v, expected %d and io.EOF", len(seats), err, expected)
	}
}

func TestOffsetOfAnotherHistoryIsRefused(t *testing.T) {
	first := changestream.Status{HistoryID: &wire.HistoryID{7}, Op: 1}
	second := changestream.Status{HistoryID: &wire.HistoryID{8}, Op: 1}
	address := startScriptedReplica(t, 0, first, second)
	subscription, err := Subscribe(t.Context(), SubscribeConfig{AdminAddresses: []string{address}})
	if err != nil {
		t.Fatal(err)
	}
	defer subscription.Close()
	var saved Offset
	for err == nil {
		var batch ChangeBatch[Change]
		if batch, err = subscription.Receive(t.Context()); err == nil {
			saved = batch.NextOffset
		}
	}
	if !errors.Is(err, ErrOffsetNotRetained) || saved.Cluster != [4]byte{7} {
		t.Fatalf("the running subscription ends at %s with %v, expected %v", saved, err, ErrOffsetNotRetained)
	}
	config := SubscribeConfig{AdminAddresses: []string{address}, From: saved}
	if _, err = Subscribe(t.Context(), config); !errors.Is(err, ErrOffsetNotRetained) {
		t.Fatalf("error of a new subscription is %v, expected %v", err, ErrOffsetNotRetained)
	}
	config.From = Offset{Cluster: [4]byte(feedClusterID[:]), Op: 1}
	_, err = Subscribe(t.Context(), config)
	if !errors.Is(err, ErrOffsetNotRetained) || !strings.Contains(err.Error(), "use 08000000-1-0") {
		t.Fatalf("error for an offset with the cluster ID is %v, expected one with the offset in this history", err)
	}
}
