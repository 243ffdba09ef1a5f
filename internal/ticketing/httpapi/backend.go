package httpapi

import (
	"context"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/node/httpserver"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

// submitBatch returns the verified results of batch or a *client.RequestError.
func submitBatch(
	ctx context.Context, backend httpserver.Backend, batch multibatch.Batch,
) ([]reservation.Result, error) {
	if batch.Kind == multibatch.KindQuery { // The routes check the caller's shows, and filter their own lookups.
		batch.IsScopeExempt = true
	}
	resultBytes, err := httpserver.SubmitBatch(ctx, backend, batch)
	if err != nil {
		return nil, err
	}
	results := make([]reservation.Result, batch.GetEventCount())
	copy(eventview.ViewResultBytes(results), resultBytes)
	return results, nil
}

// querySubmitter runs read-only events, which need neither a session nor a key.
type querySubmitter struct {
	backend httpserver.Backend
}

// NewQuerySubmitter returns a submitter that runs read-only events on backend.
func NewQuerySubmitter(backend httpserver.Backend) client.Submitter { return querySubmitter{backend} }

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
