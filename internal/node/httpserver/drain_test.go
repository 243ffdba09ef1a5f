package httpserver

import (
	"io"
	"log/slog"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/gateway"
	"github.com/palomar-seats/packlog/internal/node/httpjson"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// delayedBackend answers after a delay.
type delayedBackend time.Duration

func (b delayedBackend) Submit(_ gateway.Sender, _ multibatch.Batch, complete func(multibatch.Reply, error)) {
	time.AfterFunc(time.Duration(b), func() { complete(multibatch.Reply{Status: multibatch.StatusApplied}, nil) })
}

func TestDrainAnswersEveryAcceptedRequest(t *testing.T) {
	for commitDelay, expected := range map[time.Duration]string{
		shutdownTimeout * 3 / 2: `"applied"`, time.Hour: `"outcome":"unknown"`,
	} {
		t.Run(commitDelay.String(), func(t *testing.T) {
			t.Parallel()
			accepted := make(chan struct{})
			handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				close(accepted)
				batch := multibatch.Batch{Kind: multibatch.KindRequest}
				_, err := SubmitBatch(request.Context(), delayedBackend(commitDelay), batch)
				httpjson.WriteResponse(writer, "applied", err)
			})
			listener, dial := listenAndDial(t)
			server := StartServer(listener, Options{Handler: handler}, unlimitedBudget{}, slog.New(slog.DiscardHandler))
			connection := dial()
			_, err := io.WriteString(connection, "POST / HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n")
			require.NoError(t, err)
			<-accepted
			server.Drain()
			if response, _ := io.ReadAll(connection); !strings.Contains(string(response), expected) {
				t.Errorf("the response is %q, expected %s", response, expected)
			}
		})
	}
}
