package httptransport

import (
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// The server accepts connections and sends nothing, like the kernel of a paused node.
func TestFailedRequestReleasesItsConnection(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	transport := New(Options{MaxConnectionCount: 1, ConnectTimeout: time.Hour})
	defer transport.CloseIdleConnections()
	for range 3 { // Each needs the only slot.
		ctx, cancel := context.WithCancel(t.Context())
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+listener.Addr().String(), nil)
		require.NoError(t, err)
		go func() { _, _ = transport.RoundTrip(request) }() //nolint:bodyclose // It gets no response.
		connection, err := listener.Accept()
		require.NoError(t, err)
		cancel()
		require.NoError(t, connection.SetReadDeadline(time.Now().Add(time.Minute)))
		_, err = io.Copy(io.Discard, connection)
		require.NoError(t, err)
		require.NoError(t, connection.Close())
	}
}

func TestFailedRequestEndsItsDial(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	dialEnd := make(chan struct{})
	transport := New(Options{ConnectTimeout: time.Hour, Dial: func(ctx context.Context, _ string) (net.Conn, error) {
		defer close(dialEnd)
		cancel()
		<-ctx.Done()
		return nil, ctx.Err()
	}})
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://127.0.0.1:1", nil)
	require.NoError(t, err)
	_, err = transport.RoundTrip(request) //nolint:bodyclose // It gets no response.
	require.ErrorIs(t, err, context.Canceled, "")
	select {
	case <-dialEnd:
	case <-time.After(time.Minute):
		t.Fatal("the dial has outlived its request")
	}
}
