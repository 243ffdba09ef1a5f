package httpapi

import (
	"context"
	"errors"
	"fmt"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/multibatch"
	"github.com/palomar-seats/packlog/reservation"
)

// ErrOverloaded is what a Backend returns, possibly wrapped, for a batch that it has not packed and
// never will.
var ErrOverloaded = errors.New("the gateway is overloaded")

var errKeyConflict = errors.New("the Idempotency-Key was used with a different request")

// Backend is the gateway: it packs a batch together with those of all other clients.
type Backend interface {
	// Submit blocks until the batch is committed or ctx ends. It may keep batch.Events, and the
	// caller may keep the reply's Results. It must be safe for concurrent use.
	Submit(ctx context.Context, batch multibatch.Batch) (multibatch.Reply, error)
}

// submitBatch returns the verified results of batch or a *client.RequestError.
func submitBatch(ctx context.Context, backend Backend, batch multibatch.Batch) ([]reservation.Result, error) {
	reply, err := backend.Submit(ctx, batch)
	switch {
	case err != nil:
	case reply.Status == multibatch.StatusConflict:
		err = errKeyConflict
	case !reply.Status.HasResults():
		// The status describes one logged copy, and the gateway may have resent the pack.
		err = fmt.Errorf("the cluster answered with status %v", reply.Status)
	case len(reply.Results) != batch.GetEventCount()*multibatch.ResultSize ||
		reply.Checksum != multibatch.ComputeReplyChecksum(batch.Session, batch.Sequence, batch.Events, reply.Results):
		err = client.ErrInvalidReply
	default:
		results := make([]reservation.Result, batch.GetEventCount())
		copy(reservation.ViewResultBytes(results), reply.Results)
		return results, nil
	}
	isNotApplied := batch.Kind == multibatch.KindQuery || errors.Is(err, ErrOverloaded) || errors.Is(err, errKeyConflict)
	return nil, &client.RequestError{IsOutcomeUnknown: !isNotApplied, Cause: err}
}

// querySubmitter runs read-only events, which need neither a session nor a key.
type querySubmitter struct {
	backend Backend
}

func (s querySubmitter) Submit(ctx context.Context, events ...reservation.Event) ([]reservation.Result, error) {
	return submitBatch(ctx, s.backend, multibatch.Batch{Kind: multibatch.KindQuery, Events: reservation.ViewEventBytes(events)})
}
