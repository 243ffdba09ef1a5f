package httpserver

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/gateway"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// rateLimitedBackend refuses its first batch, and then every second one.
type rateLimitedBackend struct{ batchCount int }

func (b *rateLimitedBackend) Submit(_ gateway.Sender, _ multibatch.Batch, complete func(multibatch.Reply, error)) {
	var err error
	if b.batchCount++; b.batchCount%2 == 1 {
		err = errors.Join(gateway.ErrNotAccepted, &wire.Refusal{Text: "max-rate", RetryAfter: time.Millisecond})
	}
	complete(multibatch.Reply{Status: multibatch.StatusApplied}, err)
}

func TestRateRefusesOnlyTheFirstBatchOfARequest(t *testing.T) {
	listener, dial := listenAndDial(t)
	backend, outcomes := new(rateLimitedBackend), make(chan error, 3)
	handler := http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		for range cap(outcomes) {
			_, err := SubmitBatch(request.Context(), backend, multibatch.Batch{Kind: multibatch.KindRequest})
			outcomes <- err
		}
	})
	server := StartServer(listener, Options{Handler: handler}, unlimitedBudget{}, slog.New(slog.DiscardHandler))
	defer server.Close()
	_, err := io.WriteString(dial(), "POST / HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n")
	require.NoError(t, err)
	require.ErrorIs(t, <-outcomes, wire.ErrLimitExceeded, "max-rate")
	require.NoError(t, <-outcomes)
	require.NoError(t, <-outcomes)
}

// indebtedBackend answers its first batch, and then only those that may borrow the rate.
type indebtedBackend struct{ batchCount int }

func (b *indebtedBackend) Submit(sender gateway.Sender, _ multibatch.Batch, complete func(multibatch.Reply, error)) {
	var err error
	if b.batchCount++; b.batchCount > 1 && !sender.MayBorrowRate {
		err = errors.Join(gateway.ErrNotAccepted, &wire.Refusal{Text: "max-rate", RetryAfter: time.Second})
	}
	checksum := multibatch.ComputeReplyChecksum(multibatch.Batch{}.Session, 0, nil, nil)
	complete(multibatch.Reply{Status: multibatch.StatusApplied, Checksum: checksum}, err)
}

func TestOnlyALaterQueryBorrowsTheRateBeforeItsDeadline(t *testing.T) {
	listener, dial := listenAndDial(t)
	backend, outcomes := new(indebtedBackend), make(chan error, 3)
	handler := http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		for _, kind := range []multibatch.Kind{multibatch.KindQuery, multibatch.KindQuery, multibatch.KindRequest} {
			ctx, cancel := context.WithTimeout(request.Context(), MinWriteTimeout)
			_, err := SubmitBatch(ctx, backend, multibatch.Batch{Kind: kind})
			cancel()
			outcomes <- err
		}
	})
	server := StartServer(listener, Options{Handler: handler}, unlimitedBudget{}, slog.New(slog.DiscardHandler))
	defer server.Close()
	_, err := io.WriteString(dial(), "POST / HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n")
	require.NoError(t, err)
	require.NoError(t, <-outcomes)
	require.NoError(t, <-outcomes)
	require.ErrorIs(t, <-outcomes, wire.ErrLimitExceeded, "max-rate")
}
