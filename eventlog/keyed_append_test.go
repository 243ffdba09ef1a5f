package eventlog_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/eventlog"
	"github.com/palomar-seats/packlog/eventlog/eventlogapp"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/logclient"
	"github.com/palomar-seats/packlog/packlogtest"
)

// lossyConnection discards the start of a response, calls handleLoss, and ends.
type lossyConnection struct {
	net.Conn
	handleLoss func()
}

func (c lossyConnection) Read(buffer []byte) (int, error) {
	_, _ = c.Conn.Read(buffer)
	c.handleLoss()
	return 0, io.ErrUnexpectedEOF
}

// newLossyConfig returns a configuration whose first connection loses its response.
func newLossyConfig(cluster *packlogtest.Cluster, handleLoss func()) logclient.Config {
	var hasDialed atomic.Bool
	return logclient.Config{
		Addresses: []string{strings.TrimPrefix(cluster.GetHTTPURL(0), "http://")}, RequestTimeout: time.Minute,
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			if err == nil && !hasDialed.Swap(true) {
				connection = lossyConnection{connection, handleLoss}
			}
			return connection, err
		},
	}
}

func TestKeyedAppendIsRepeatedWithoutADuplicate(t *testing.T) {
	cluster := packlogtest.StartCluster(t, eventlogapp.NewApplication(), packlogtest.ClusterOptions{})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, err := eventlog.AppendWithKey(ctx, newLossyConfig(cluster, cancel), "first", eventlog.Event{1})
	require.ErrorIs(t, err, logclient.ErrOutcomeUnknown, "")
	for sequence, key := range []string{"first", "second"} {
		config := newLossyConfig(cluster, func() {})
		positions, err := eventlog.AppendWithKey(t.Context(), config, key, eventlog.Event{1})
		if err != nil || len(positions) != 1 || positions[0].Sequence != uint64(sequence) {
			t.Errorf("key %q has positions %v and error %v, expected sequence %d", key, positions, err, sequence)
		}
	}
	config := newLossyConfig(cluster, nil)
	config.Dial = nil
	_, err = eventlog.AppendWithKey(t.Context(), config, "first", eventlog.Event{2})
	require.ErrorIs(t, err, logclient.ErrNotApplied, "422")
}

// A retry and a new append of equal events have equal bytes.
func TestEqualAppendsWithoutAKeyAreSeparateEvents(t *testing.T) {
	cluster := packlogtest.StartCluster(t, eventlogapp.NewApplication(), packlogtest.ClusterOptions{})
	for sequence := range uint64(2) {
		positions, err := (&eventlog.Client{Client: cluster.Connect()}).Append(t.Context(), eventlog.Event{1})
		require.NoError(t, err)
		if positions[0].Sequence != sequence {
			t.Errorf("the event has sequence %d, expected %d", positions[0].Sequence, sequence)
		}
	}
}

func TestKeyedAppendRetriesAtALimit(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var attemptCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		if attemptCount.Add(1) == 2 {
			cancel()
		}
		http.Error(writer, `{"message": "max-rate", "outcome": "not_applied"}`, http.StatusTooManyRequests)
	}))
	defer server.Close()
	config := logclient.Config{Addresses: []string{server.Listener.Addr().String()}}
	_, err := eventlog.AppendWithKey(ctx, config, "key", eventlog.Event{1})
	require.ErrorIs(t, err, logclient.ErrLimitExceeded, "max-rate")
	require.ErrorIs(t, err, context.Canceled, "")
}
