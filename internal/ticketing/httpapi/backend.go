package httpapi

import (
	"context"
	"errors"
	"fmt"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/gateway"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

// Backend is the gateway: it packs a batch together with those of all other clients.
type Backend interface {
	// Submit calls complete exactly once, with the committed reply or an error. Only an error that
	// wraps gateway.ErrNotAccepted proves that the batch is not applied. The backend gives a batch of
	// multibatch.KindRequest its session and sequence, and so verifies the checksum of its reply.
	Submit(batch multibatch.Batch, complete func(multibatch.Reply, error))
}

func awaitReply(ctx context.Context, backend Backend, batch multibatch.Batch) (multibatch.Reply, error) {
	type completion struct {
		reply multibatch.Reply
		err   error
	}
	completions := make(chan completion, 1)
	backend.Submit(batch, func(reply multibatch.Reply, err error) { completions <- completion{reply, err} })
	select {
	case result := <-completions:
		return result.reply, result.err
	case <-ctx.Done():
		return multibatch.Reply{}, ctx.Err()
	}
}

// submitBatch returns the verified results of batch or a *client.RequestError.
func submitBatch(ctx context.Context, backend Backend, batch multibatch.Batch) ([]reservation.Result, error) {
	reply, err := awaitReply(ctx, backend, batch)
	switch {
	case err != nil:
	case reply.Status == multibatch.StatusConflict && batch.Kind == multibatch.KindKeyedRequest:
		err = packlog.ErrKeyConflict
	case reply.Status == multibatch.StatusTableFull, reply.Status == multibatch.StatusUnrecorded:
		err = errors.New("the cluster has reached limits.idempotency_key_bytes and takes this write only without a key")
	case !reply.Status.HasResults():
		err = fmt.Errorf("the cluster answered with status %v", reply.Status)
	case len(reply.Results) != batch.GetEventCount()*multibatch.ResultSize,
		batch.Kind != multibatch.KindRequest &&
			reply.Checksum != multibatch.ComputeReplyChecksum(batch.Session, batch.Sequence, batch.Events,
				reply.Results):
		err = client.ErrInvalidReply
	default:
		results := make([]reservation.Result, batch.GetEventCount())
		copy(eventview.ViewResultBytes(results), reply.Results)
		return results, nil
	}
	// A full table is no proof: it describes one logged copy, and the gateway may have resent the pack.
	isNotApplied := batch.Kind == multibatch.KindQuery || errors.Is(err, gateway.ErrNotAccepted) ||
		errors.Is(err, packlog.ErrKeyConflict)
	return nil, &client.RequestError{IsOutcomeUnknown: !isNotApplied, Cause: err}
}

// querySubmitter runs read-only events, which need neither a session nor a key.
type querySubmitter struct {
	backend Backend
}

// NewQuerySubmitter returns a submitter that runs read-only events on backend.
func NewQuerySubmitter(backend Backend) client.Submitter { return querySubmitter{backend} }

func (s querySubmitter) Submit(ctx context.Context, events ...reservation.Event) ([]reservation.Result, error) {
	batch := multibatch.Batch{Kind: multibatch.KindQuery, Events: eventview.ViewEventBytes(events)}
	if principal, exists := ctx.Value(principalKey{}).(credentials.Principal); exists {
		setSender(&batch, principal)
	}
	return submitBatch(ctx, s.backend, batch)
}

// principalKey is the context key of the caller's credentials.Principal.
type principalKey struct{}

// setSender gives batch the rights of principal. A role that reads the log may look up every channel.
func setSender(batch *multibatch.Batch, principal credentials.Principal) {
	batch.Channel = principal.Channel
	batch.Privileged = principal.Role.IsPrivileged() ||
		batch.Kind == multibatch.KindQuery && principal.Role.CanReadLog()
}
