package eventlog_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/eventlog"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/logclient"
)

func TestKeyedAppendLeavesASilentNodeWithinTheDeadlineOfItsContext(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(writer, `{"results":[{"sequence":0}]}`)
	}))
	defer server.Close()
	const silentAddress = "silent:1"
	dialEnds := make(chan struct{}, 100)
	config := logclient.Config{
		Addresses: []string{silentAddress, server.Listener.Addr().String()}, RequestTimeout: time.Minute,
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			if address != silentAddress {
				return new(net.Dialer).DialContext(ctx, "tcp", address)
			}
			<-ctx.Done()
			dialEnds <- struct{}{}
			return nil, ctx.Err()
		},
	}
	for range 3 {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		_, err := eventlog.AppendWithKey(ctx, config, "key", eventlog.Event{1})
		cancel()
		require.NoError(t, err)
	}
	if <-dialEnds; len(dialEnds) > 0 {
		t.Errorf("%d further calls have dialed the silent node, expected 0", len(dialEnds))
	}
}

func TestKeyedAppendFailsAtARefusalOnlyAfterARoundOfNodes(t *testing.T) {
	startNode := func(statusCode int, body string) string {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			http.Error(writer, body, statusCode)
		}))
		t.Cleanup(server.Close)
		return server.Listener.Addr().String()
	}
	const refusal = `{"outcome":"not_applied"}`
	config := logclient.Config{RequestTimeout: time.Hour, Addresses: []string{
		startNode(http.StatusMisdirectedRequest, refusal), startNode(http.StatusUnauthorized, refusal),
	}}
	_, err := eventlog.AppendWithKey(t.Context(), config, "key", eventlog.Event{1})
	require.ErrorIs(t, err, logclient.ErrAccessDenied, "401")
	config.Addresses = append(config.Addresses, startNode(http.StatusOK, `{"results":[{"sequence":0}]}`))
	_, err = eventlog.AppendWithKey(t.Context(), config, "key", eventlog.Event{1})
	require.NoError(t, err)
}
