package httpapi

import (
	"errors"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/palomar-seats/packlog/internal/gateway"
	"github.com/palomar-seats/packlog/internal/node/httpserver"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/fakecluster"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestImportWaitsForItsRateAndForRoomInTheQueue(t *testing.T) {
	for name, refusal := range map[string]error{
		"queue": gateway.ErrOverloaded,
		"rate":  errors.Join(gateway.ErrNotAccepted, &wire.Refusal{Text: "max-rate", RetryAfter: time.Millisecond}),
	} {
		t.Run(name, func(t *testing.T) {
			cluster := fakecluster.New(t)
			var batchCount atomic.Int64
			backend := backendFunc(func(batch multibatch.Batch, complete func(multibatch.Reply, error)) {
				if batchCount.Add(1)%2 == 0 {
					complete(multibatch.Reply{}, refusal)
					return
				}
				cluster.Submit(gateway.Sender{}, batch, complete)
			})
			listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
			require.NoError(t, err)
			// This timeout leaves a single batch no time to wait.
			handler := NewHandler(Options{Backend: backend, RequestTimeout: httpserver.MinWriteTimeout})
			defer httpserver.StartServer(listener, httpserver.Options{Handler: handler},
				fixedBudget{semaphore.NewWeighted(1)}, slog.New(slog.DiscardHandler)).Close()
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPost,
				"http://"+listener.Addr().String()+"/v1/shows/5/manifest", strings.NewReader(lawnManifest))
			require.NoError(t, err)
			request.Header.Set("Idempotency-Key", "key")
			request.Close = true
			response, err := http.DefaultClient.Do(request)
			require.NoError(t, err)
			defer response.Body.Close()
			if response.StatusCode != http.StatusOK {
				t.Errorf("response is %s, expected 200", response.Status)
			}
		})
	}
}
