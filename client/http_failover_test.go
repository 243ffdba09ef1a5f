package client_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestHTTPClientLeavesASilentNodeWithinTheDeadlineOfItsContext(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(writer, "{}")
	}))
	defer server.Close()
	var silentAddress atomic.Pointer[string] // The first one that is dialed.
	c, err := client.NewHTTPClient(client.Config{
		Addresses: []string{"a:1", "b:1"}, RequestTimeout: time.Minute,
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			if silentAddress.CompareAndSwap(nil, &address); address != *silentAddress.Load() {
				return new(net.Dialer).DialContext(ctx, "tcp", server.Listener.Addr().String())
			}
			<-ctx.Done()
			return nil, ctx.Err()
		},
	})
	require.NoError(t, err)
	defer c.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	_, err = c.GetShowJSON(ctx, 1)
	require.NoError(t, err)
}

func TestHTTPClientRepeatsAReadAfterAnOutage(t *testing.T) {
	t.Parallel()
	var hasFailed atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		if !hasFailed.Swap(true) {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
		_, _ = io.WriteString(writer, `{"error":"unavailable"}`)
	}))
	defer server.Close()
	c, err := client.NewHTTPClient(client.Config{Addresses: []string{server.Listener.Addr().String()}})
	require.NoError(t, err)
	defer c.Close()
	_, err = c.GetShowJSON(t.Context(), 1)
	require.NoError(t, err)
}

func TestHTTPClientWaitsForASlowResponseUntilTheDeadlineOfItsContext(t *testing.T) {
	t.Parallel()
	const timeout = 12 * time.Second
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		time.Sleep(timeout/3 + time.Second)
		_, _ = io.WriteString(writer, "{}")
	}))
	defer server.Close()
	address := server.Listener.Addr().String()
	c, err := client.NewHTTPClient(
		client.Config{Addresses: []string{address, address, address}, RequestTimeout: time.Minute})
	require.NoError(t, err)
	defer c.Close()
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	_, err = c.GetShowJSON(ctx, 1)
	require.NoError(t, err)
}
