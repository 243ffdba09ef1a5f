package httpapi

import (
	"context"
	"net/http"

	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/node/httpjson"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

// postFence returns once no write with the token can apply any more.
func (h *handler) postFence(ctx context.Context, request *http.Request, principal credentials.Principal) (any, error) {
	id, err := httpjson.ParseFenceRequest(principal.Name, request)
	if err != nil {
		return nil, err
	}
	if !principal.Role.CanSendRequests() { // None of its writes can apply.
		return httpjson.Fence{IsFenced: true}, nil
	}
	// An invalid confirmation changes nothing, and no flood of holds takes the space for its key.
	marker := reservation.Event{Operation: reservation.OperationConfirm}
	marker.Reserved[0] = 1
	batch := multibatch.NewFenceBatch(id, eventview.ViewEventBytes([]reservation.Event{marker}))
	batch.IsScopeExempt = true
	setSender(&batch, principal)
	ctx, cancel := context.WithTimeout(ctx, h.options.RequestTimeout)
	defer cancel()
	_, err = submitBatch(ctx, h.options.Backend, batch)
	return httpjson.Fence{IsFenced: true}, err
}
