package httpserver

import (
	"bufio"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// sendEmptyRequest reports whether the response ends connection.
func sendEmptyRequest(connection net.Conn, method string) (isLast bool, err error) {
	if _, err := io.WriteString(connection, method+" / HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n"); err != nil {
		return false, fmt.Errorf("write the %s request: %w", method, err)
	}
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	if err != nil {
		return false, fmt.Errorf("read the response to the %s request: %w", method, err)
	}
	return response.Close, response.Body.Close()
}

// closeNotifyingListener closes the channel closed with its socket.
type closeNotifyingListener struct {
	net.Listener
	closed chan struct{}
}

func (l closeNotifyingListener) Close() error {
	defer close(l.closed)
	return l.Listener.Close()
}

// openPersistentConnection returns a connection that has served several requests.
func openPersistentConnection(t *testing.T, method string) (*Server, net.Conn, <-chan struct{}) {
	socket, dial := listenAndDial(t)
	listener := closeNotifyingListener{socket, make(chan struct{})}
	handler := http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})
	server := StartServer(listener, Options{Handler: handler}, unlimitedBudget{}, slog.New(slog.DiscardHandler))
	t.Cleanup(server.Close)
	connection := dial()
	for index := range 5 {
		if isLast, err := sendEmptyRequest(connection, method); err != nil || isLast {
			t.Fatalf("request %d has isLast %v and error %v, expected a persistent connection", index, isLast, err)
		}
	}
	return server, connection, listener.closed
}

func TestDrainAnswersARequestOnAPersistentConnection(t *testing.T) {
	for _, method := range []string{http.MethodPost, http.MethodGet} {
		t.Run(method, func(t *testing.T) {
			server, connection, listenerClosed := openPersistentConnection(t, method)
			var drain sync.WaitGroup
			drain.Go(server.Drain)
			defer drain.Wait()
			<-listenerClosed
			isLast, err := sendEmptyRequest(connection, method)
			require.NoError(t, err)
			if !isLast {
				t.Error(`the response lacks "Connection: close"`)
			}
		})
	}
}

// The caller has not yet read the FIN of the node, as if that were in transit.
func TestDrainAnswersARequestThatCrossesTheCloseOfAnIdleConnection(t *testing.T) {
	server, connection, _ := openPersistentConnection(t, http.MethodPost)
	server.Drain()
	_, err := io.WriteString(connection, "POST / HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n")
	require.NoError(t, err)
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	if body, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusServiceUnavailable ||
		!response.Close || !strings.Contains(string(body), "not_applied") {
		t.Errorf("the response is %s %s, expected a last one with status 503 and not_applied", response.Status, body)
	}
}
