package eventlog_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/eventlog"
	"github.com/palomar-seats/packlog/eventlog/eventlogapp"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/logclient"
	"github.com/palomar-seats/packlog/packlogtest"
)

// delayedConnection keeps the request, as the socket of a frozen node does.
type delayedConnection struct {
	net.Conn
	handleRequest func(request []byte)
}

func (c delayedConnection) Write(request []byte) (int, error) {
	c.handleRequest(request)
	return len(request), nil
}

func TestAbandonedKeyedAppendNeverAppliesAfterALaterOne(t *testing.T) {
	cluster := packlogtest.StartCluster(t, eventlogapp.NewApplication(), packlogtest.ClusterOptions{})
	subscription := cluster.Subscribe()
	address := strings.TrimPrefix(cluster.GetHTTPURL(0), "http://")
	config := logclient.Config{Addresses: []string{address}, RequestTimeout: time.Minute}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	requests, delayedConfig := make(chan string, 1), config
	delayedConfig.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return delayedConnection{connection, func(request []byte) {
			requests <- string(request)
			cancel()
		}}, err
	}
	_, err := eventlog.AppendWithKey(ctx, delayedConfig, "abandoned", eventlog.Event{1})
	require.ErrorIs(t, err, logclient.ErrOutcomeUnknown, "")
	later, err := eventlog.AppendWithKey(t.Context(), config, "later", eventlog.Event{2})
	require.NoError(t, err)

	connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", address)
	require.NoError(t, err)
	defer connection.Close()
	_, err = fmt.Fprint(connection, <-requests)
	require.NoError(t, err)
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	last, err := eventlog.AppendWithKey(t.Context(), config, "last", eventlog.Event{3})
	require.NoError(t, err)
	if later[0].Sequence != 0 || last[0].Sequence != 1 || response.StatusCode != http.StatusConflict {
		t.Fatalf("the sequences are %d and %d and the abandoned append has status %d, expected 0, 1 and 409",
			later[0].Sequence, last[0].Sequence, response.StatusCode)
	}
	repeated, err := eventlog.AppendWithKey(t.Context(), config, "abandoned", eventlog.Event{1})
	require.NoError(t, err)

	var events []eventlog.Event
	for len(events) <= int(repeated[0].Sequence) {
		batch, err := subscription.Receive(t.Context())
		require.NoError(t, err)
		for _, change := range batch.Changes {
			events = append(events, change.Record)
		}
	}
	if !slices.Equal(events, []eventlog.Event{{2}, {3}, {1}}) {
		t.Errorf("the log has %v, expected the events 2, 3 and 1", events)
	}
}

func TestKeyedAppendIsSentOnlyAfterThePendingFence(t *testing.T) {
	type exchange struct {
		path       string
		statusCode int
		body       string
	}
	const positions, unknown = `{"results":[{"sequence":0}]}`, `{"outcome":"unknown"}`
	exchanges := []exchange{
		{"/v1/events", 504, unknown}, {"/v1/events", 200, positions},
		{"/v1/fences", 403, unknown},
		{"/v1/fences", 200, `{"fenced":true}`}, {"/v1/events", 409, `{"error":"fenced","outcome":"not_applied"}`},
		{"/v1/events", 504, unknown}, {"/v1/events", 200, positions},
		{"/v1/fences", 404, `{"error":"unknown_path","outcome":"not_applied"}`}, {"/v1/events", 200, positions},
		{"/v1/events", 200, positions},
	}
	var mutex sync.Mutex
	var tokens []string
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		expected := exchanges[0]
		if exchanges = exchanges[1:]; request.URL.Path != expected.path {
			t.Errorf("path is %s, expected %s", request.URL.Path, expected.path)
		}
		if token := request.Header.Get("Packlog-Fencing-Token"); token != "" && !slices.Contains(tokens, token) {
			tokens = append(tokens, token)
		}
		writer.WriteHeader(expected.statusCode)
		_, _ = io.WriteString(writer, expected.body)
	}))
	defer server.Close()
	config := logclient.Config{Addresses: []string{"fenced:1"}}
	config.Dial = func(ctx context.Context, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", server.Listener.Addr().String())
	}
	for callIndex, expected := range []error{nil, logclient.ErrNotApplied, nil, nil, nil} {
		_, err := eventlog.AppendWithKey(t.Context(), config, fmt.Sprint(callIndex), eventlog.Event{1})
		if !errors.Is(err, expected) {
			t.Fatalf("call %d has error %v, expected %v", callIndex, err, expected)
		}
	}
	mutex.Lock()
	defer mutex.Unlock()
	if len(exchanges) != 0 || len(tokens) != 4 {
		t.Errorf("%d exchanges remain after %d tokens, expected 0 and 4", len(exchanges), len(tokens))
	}
}
