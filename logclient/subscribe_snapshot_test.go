package logclient

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// startSnapshotReplica serves the first blockCount blocks of the snapshot after feedOpCount to a request for from.
func startSnapshotReplica(t *testing.T, isPrimary bool, from string, blockCount int) string {
	snapshot, size := encodeFeed(feedOpCount, true), 0
	for range blockCount {
		header, err := changestream.ParseHeader(snapshot[size:])
		require.NoError(t, err)
		size += header.Size
	}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch {
		case request.URL.Path == changestream.StatusPath:
			status := changestream.Status{ClusterID: feedClusterID, HistoryID: &feedHistoryID,
				IsPrimary: isPrimary, Op: feedOpCount}
			_ = json.NewEncoder(writer).Encode(status)
		case request.URL.Query().Get(changestream.FromParameter) == from:
			_, _ = writer.Write(snapshot[:size])
		default:
			serveGone(writer, 0)
		}
	}))
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func TestOffsetInsideASnapshotSurvivesItsTextAndIsRefused(t *testing.T) {
	addresses := []string{startSnapshotReplica(t, true, changestream.FromSnapshot, 1)}
	subscription, err := Subscribe(t.Context(), SubscribeConfig{AdminAddresses: addresses, Start: StartSnapshot})
	require.NoError(t, err)
	defer subscription.Close()
	batch, err := subscription.Receive(t.Context())
	require.NoError(t, err)
	for _, offset := range []Offset{batch.NextOffset, batch.Changes[0].Offset, batch.Changes[0].Offset.GetNext()} {
		saved, err := ParseOffset(offset.String())
		if err != nil || saved != offset {
			t.Fatalf("offset %s is parsed as %s, %v", offset, saved, err)
		}
		_, err = receiveSeats(t, SubscribeConfig{AdminAddresses: addresses, From: saved})
		if !errors.Is(err, ErrSnapshotInterrupted) {
			t.Fatalf("error from offset %s is %v, expected %v", saved, err, ErrSnapshotInterrupted)
		}
	}
	if _, err := subscription.Receive(t.Context()); !errors.Is(err, ErrSnapshotInterrupted) {
		t.Fatalf("error of the unfinished snapshot is %v, expected %v", err, ErrSnapshotInterrupted)
	}
}

func TestSnapshotContinuesOnAnotherReplica(t *testing.T) {
	for blockCount := 1; blockCount <= 2; blockCount++ {
		seats, err := receiveSeats(t, SubscribeConfig{Start: StartSnapshot, AdminAddresses: []string{
			startSnapshotReplica(t, false, changestream.FromSnapshot, blockCount),
			startSnapshotReplica(t, true, changestream.FromSnapshotAtPrefix+"5", 3),
		}})
		if !errors.Is(err, io.EOF) || len(seats) != feedChangesPerOp {
			t.Fatalf("received %d seats and error %v, expected %d and io.EOF", len(seats), err, feedChangesPerOp)
		}
		for index, seat := range seats {
			if expected := uint32((feedOpCount-1)*feedChangesPerOp + index); seat != expected {
				t.Fatalf("seat %d is %d, expected %d", index, seat, expected)
			}
		}
	}
}
