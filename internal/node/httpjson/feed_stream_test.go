package httpjson

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/testsupport/mockfeed"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/logclient"
)

// waitForStreamLine follows the feed of replica until a line contains expectedText.
func waitForStreamLine(t *testing.T, replica *mockfeed.Replica, blocksInBatch bool, expectedText string) {
	stream := &FeedStream[logclient.Change]{
		Slots: NewStreamSlots(), IsAuthenticated: func() bool { return true }, Subscribe: logclient.Subscribe,
		Config: logclient.SubscribeConfig{AdminAddresses: []string{replica.StartServer(t)}},
		AppendBatch: func(ctx context.Context, _ logclient.ChangeBatch[logclient.Change]) error {
			if blocksInBatch {
				<-ctx.Done()
			}
			return nil
		},
	}
	require.NoError(t, stream.Open(t.Context(), time.Hour))
	server := httptest.NewServer(stream)
	defer server.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, server.URL, nil)
	require.NoError(t, err)
	response, err := server.Client().Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		if strings.Contains(lines.Text(), expectedText) {
			return
		}
	}
	t.Fatalf("the stream has no line with %s", expectedText)
}

func TestStreamOfACutOffNodeEnds(t *testing.T) {
	t.Parallel()
	waitForStreamLine(t, &mockfeed.Replica{IsIsolated: true}, false, `"error":"unavailable"`)
}

func TestProgressLinesContinueDuringABatch(t *testing.T) {
	t.Parallel()
	waitForStreamLine(t, &mockfeed.Replica{}, true, `{"progress":true,"waiting":true}`)
}

func TestProgressLineShowsThatNoReplicaServes(t *testing.T) {
	t.Parallel()
	waitForStreamLine(t, &mockfeed.Replica{IsBusy: true}, false, `"waiting":true`)
}

// An EventSource reconnects only after status 200.
func TestEventStreamOfACutOffNodeEndsWithAFailureEvent(t *testing.T) {
	t.Parallel()
	replica := &mockfeed.Replica{IsIsolated: true}
	stream := &FeedStream[logclient.Change]{
		Slots: NewStreamSlots(), IsAuthenticated: func() bool { return true }, Subscribe: logclient.Subscribe,
		isEventStream: true, Config: logclient.SubscribeConfig{
			AdminAddresses: []string{replica.StartServer(t)}, From: logclient.Offset{Cluster: [4]byte{1}, Op: 2},
		},
	}
	require.NoError(t, stream.Open(t.Context(), time.Hour))
	server := httptest.NewServer(stream)
	defer server.Close()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL, nil)
	require.NoError(t, err)
	response, err := server.Client().Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	if response.StatusCode != http.StatusOK || !strings.Contains(string(body), "event: failure") {
		t.Fatalf("the status is %d and the body %q, expected 200 and a failure event", response.StatusCode, body)
	}
}

func TestStreamOutlastsTheEndOfItsInput(t *testing.T) {
	t.Parallel()
	stream := &FeedStream[logclient.Change]{
		Slots: NewStreamSlots(), IsAuthenticated: func() bool { return true }, Subscribe: logclient.Subscribe,
		Config:      logclient.SubscribeConfig{AdminAddresses: []string{new(mockfeed.Replica).StartServer(t)}},
		AppendBatch: func(ctx context.Context, _ logclient.ChangeBatch[logclient.Change]) error { return ctx.Err() },
	}
	require.NoError(t, stream.Open(t.Context(), time.Hour))
	server := httptest.NewServer(stream)
	defer server.Close() // It returns once the stream has noticed the closed connection.
	connection, err := net.DialTCP("tcp", nil, server.Listener.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	defer connection.Close()
	_, err = io.WriteString(connection, "GET / HTTP/1.0\r\n\r\n")
	require.NoError(t, errors.Join(err, connection.CloseWrite()))
	for progressCount, lines := 0, bufio.NewScanner(connection); progressCount <= probeCount; {
		if !lines.Scan() || strings.Contains(lines.Text(), `"error"`) {
			t.Fatalf("the stream has ended with %q after %d progress lines", lines.Text(), progressCount)
		}
		progressCount += strings.Count(lines.Text(), `"progress"`)
	}
}
