package main

import (
	"context"
	"errors"
	"io"
	"testing"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/logclient"
)

// newChangeSource returns one op for each of timestamps.
func newChangeSource(history byte, timestamps ...int64) func(context.Context) (logclient.Change, error) {
	offset := logclient.Offset{Cluster: [4]byte{history}}
	return func(context.Context) (logclient.Change, error) {
		if offset.Op++; offset.Op > uint64(len(timestamps)) {
			return logclient.Change{}, io.EOF
		}
		return logclient.Change{Offset: offset, Timestamp: timestamps[offset.Op-1]}, nil
	}
}

func TestInheritedChangesAreNotLost(t *testing.T) {
	for expectedOp, current := range [][]int64{0: {10, 20, 30, 40}, 1: {15, 20}, 2: {10, 25, 30}, 3: {10, 20}} {
		offset, err := findFirstDifference(t.Context(), newChangeSource(1, 10, 20, 30), newChangeSource(2, current...))
		if offset.Op != uint64(expectedOp) || errors.Is(err, io.EOF) != (expectedOp == 0) {
			t.Errorf("the first change that %v lacks is %s with error %v, expected op %d", current, offset, err,
				expectedOp)
		}
	}
}

func TestOnlyAForkWithoutAPrimaryIsAwaited(t *testing.T) {
	cluster := &config.Cluster{Replicas: make([]config.Node, 2)}
	unforked := changestream.Status{HistoryID: &wire.HistoryID{1}}
	electing := changestream.Status{HistoryID: &wire.HistoryID{2}, IsIsolated: true,
		Forks: []changestream.EarlierHistory{{ID: wire.HistoryID{1}}}}
	for index, other := range []changestream.Status{unforked, electing, {}} {
		_, err := findReplacedHistory(cluster, []changestream.Status{unforked, other})
		if expected := index > 0; err == nil || errors.Is(err, errForkUnavailable) != expected {
			t.Errorf("the error with status %+v is %v, expected errForkUnavailable: %t", other, err, expected)
		}
	}
}
