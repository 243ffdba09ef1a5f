package httpserver

import (
	"bufio"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// sendEmptyPost returns an error unless a POST on connection gets a response.
func sendEmptyPost(connection net.Conn) error {
	if _, err := io.WriteString(connection, "POST / HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n"); err != nil {
		return fmt.Errorf("write the POST request: %w", err)
	}
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	if err != nil {
		return fmt.Errorf("read the response to the POST request: %w", err)
	}
	return response.Body.Close()
}

func TestKnownBugDrainFailsARequestOnAPersistentConnection(t *testing.T) {
	listener, dial := listenAndDial(t)
	handler := http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})
	server := StartServer(listener, Options{Handler: handler}, unlimitedBudget{}, slog.New(slog.DiscardHandler))
	t.Cleanup(server.Close)
	connection := dial()
	require.NoError(t, sendEmptyPost(connection))
	require.NoError(t, sendEmptyPost(connection)) // The connection is persistent.

	// The request arrives just after the listener has closed. No response has had "Connection: close".
	violation := make(chan error, 1)
	go func() {
		<-server.listener.ctx.Done()
		violation <- sendEmptyPost(connection)
	}()
	server.Drain()
	knownbug.ExpectFailure(t, <-violation)
}
