package httpserver

import (
	"bufio"
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/node/httpjson"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

type unlimitedBudget struct{}

func (unlimitedBudget) TryAcquire() bool { return true }
func (unlimitedBudget) Release()         {}

func listenAndDial(t *testing.T) (net.Listener, func() net.Conn) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener, func() net.Conn {
		connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		return connection
	}
}

func TestWriteOnAConnectionFromBeforeAPauseIsRefused(t *testing.T) {
	listener, dial := listenAndDial(t)
	handler := &httpjson.Router[bool]{Authenticate: func(*http.Request) (bool, error) { return true, nil }}
	handler.AddRoute(http.MethodPost, "/", func(ctx context.Context, request *http.Request, _ bool) (any, error) {
		if request.URL.Path == "/pause" { // The process has not run for a minute.
			connection := getConnection(ctx)
			connection.openTime, connection.pauses = connection.openTime-time.Minute, &pauseDetector{}
			connection.pauses.lastRunTime.Store(int64(getBootTime() - time.Minute))
		}
		return "applied", CheckRequestAge(ctx, time.Hour)
	})
	server := StartServer(listener, Options{Handler: handler}, unlimitedBudget{}, slog.New(slog.DiscardHandler))
	defer server.Close()
	expectResponse := func(connection net.Conn, path string, expectedCode int, expectsClose bool) {
		_, err := io.WriteString(connection, "POST "+path+" HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n")
		require.NoError(t, err)
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		if response.StatusCode != expectedCode || response.Close != expectsClose {
			t.Errorf("%s has status %d and Close %t, expected %d and %t", path, response.StatusCode, response.Close,
				expectedCode, expectsClose)
		}
	}
	connection := dial()
	expectResponse(connection, "/before", http.StatusOK, false)
	expectResponse(connection, "/pause", http.StatusServiceUnavailable, false)
	expectResponse(connection, "/pipelined", http.StatusServiceUnavailable, true)
	expectResponse(dial(), "/after", http.StatusOK, false)
}

func TestOpenTimeIncludesTheWaitInTheListenBacklog(t *testing.T) {
	const backlogDuration, kernelTickDuration = 200 * time.Millisecond, 10 * time.Millisecond
	listener, dial := listenAndDial(t)
	budgeted := newBudgetListener(listener, unlimitedBudget{})
	defer budgeted.Close()
	dial()
	time.Sleep(backlogDuration)
	accepted, err := budgeted.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	if age := getBootTime() - accepted.(*budgetConnection).openTime; age < backlogDuration/2-kernelTickDuration {
		t.Errorf("the connection's age is %v, expected about %v or more", age, backlogDuration)
	}
}
