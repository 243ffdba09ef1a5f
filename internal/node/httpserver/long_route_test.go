package httpserver

import (
	"errors"
	"io"
	"log/slog"
	"net/http"
	"testing"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/gateway"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

type failingBackend struct{}

func (failingBackend) Submit(_ gateway.Sender, _ multibatch.Batch, complete func(multibatch.Reply, error)) {
	complete(multibatch.Reply{}, errors.New("the backend got the batch"))
}

func TestRouteSubmitsAfterTheRequestTimeout(t *testing.T) {
	t.Parallel()
	listener, dial := listenAndDial(t)
	node, failures := &Node{Backend: failingBackend{}}, make(chan error, 1)
	handler := http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		time.Sleep(DefaultRequestTimeout + 100*time.Millisecond) // The kernel measures the age of the request.
		_, err := node.Submit(request.Context(),
			packlog.Request{Caller: packlog.Caller{CanSubmit: true}, Events: make([]byte, packlog.EventSize)})
		failures <- err
	})
	server := StartServer(listener, Options{Handler: handler}, unlimitedBudget{}, slog.New(slog.DiscardHandler))
	defer server.Close()
	_, err := io.WriteString(dial(), "POST / HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n")
	require.NoError(t, err)
	require.ErrorText(t, <-failures, "the backend got the batch")
}
