package httpapi

import (
	"bufio"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/palomar-seats/packlog/internal/gateway"
	"github.com/palomar-seats/packlog/internal/node/httpserver"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/testsupport/fakecluster"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// runInterruptedImport calls interrupt during the first batch of an import, and returns after the import's handler.
func runInterruptedImport(
	t *testing.T, protocol string, interrupt func(*net.TCPConn) error,
) (connection net.Conn, batchCount int64) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	connection, err = new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	var submittedCount atomic.Int64
	var servedRequest atomic.Pointer[http.Request]
	interruptOnce := sync.OnceFunc(func() {
		inputEnded := servedRequest.Load().Context().Done()
		if err := interrupt(connection.(*net.TCPConn)); err != nil {
			t.Error(err)
		}
		<-inputEnded
	})
	cluster, done := fakecluster.New(t), make(chan struct{})
	handler := NewHandler(Options{RequestTimeout: time.Minute, Backend: backendFunc(
		func(batch multibatch.Batch, complete func(multibatch.Reply, error)) {
			submittedCount.Add(1)
			interruptOnce()
			cluster.Submit(gateway.Sender{}, batch, complete)
		})})
	options := httpserver.Options{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		defer close(done)
		servedRequest.Store(request)
		handler.ServeHTTP(writer, request)
	})}
	server := httpserver.StartServer(listener, options, fixedBudget{semaphore.NewWeighted(1)},
		slog.New(slog.DiscardHandler))
	t.Cleanup(func() { server.Close() })
	_, err = fmt.Fprintf(connection, "POST /v1/shows/5/manifest %s\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s",
		protocol, len(lawnManifest), lawnManifest)
	require.NoError(t, err)
	<-done
	return connection, submittedCount.Load()
}

func TestImportSubmitsNothingAfterItsCallerHasClosed(t *testing.T) {
	for _, protocol := range []string{"HTTP/1.1", "HTTP/1.0"} {
		if _, batchCount := runInterruptedImport(t, protocol, (*net.TCPConn).Close); batchCount != 1 {
			t.Errorf("the import over %s submitted %d batches, expected only the first", protocol, batchCount)
		}
	}
}

// A proxy passes its caller's close on as a half-close, and acknowledges what the node sends afterwards.
func TestImportSubmitsNothingAfterAHalfClose(t *testing.T) {
	if _, batchCount := runInterruptedImport(t, "HTTP/1.1", (*net.TCPConn).CloseWrite); batchCount != 1 {
		t.Errorf("the import submitted %d batches, expected only the first", batchCount)
	}
}

func TestKnownBugHalfCloseAbortsAnImport(t *testing.T) {
	connection, _ := runInterruptedImport(t, "HTTP/1.1", (*net.TCPConn).CloseWrite)
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	var violation error
	if response.StatusCode == http.StatusServiceUnavailable {
		violation = fmt.Errorf("response is %s, expected 200", response.Status)
	} else if response.StatusCode != http.StatusOK {
		t.Fatalf("response is %s, expected 200 or 503", response.Status)
	}
	knownbug.ExpectFailure(t, violation)
}
