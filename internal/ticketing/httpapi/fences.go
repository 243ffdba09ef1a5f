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

const (
	fencingTokenHeader  = "Packlog-Fencing-Token"
	maxFencingTokenSize = 255
)

type apiFenceRequest struct {
	Token string `json:"token"`
}

type apiFence struct {
	IsFenced bool `json:"fenced"`
}

func newFencedError() error {
	return httpjson.NewError(http.StatusConflict, "fenced", "the %s of the write has been fenced", fencingTokenHeader)
}

func parseFencingToken(principal *credentials.Principal, token string) (multibatch.FenceID, error) {
	if token == "" || len(token) > maxFencingTokenSize {
		return 0, httpjson.NewInputError("the fencing token has %d bytes, expected 1 to %d", len(token),
			maxFencingTokenSize)
	}
	return multibatch.ComputeFenceID(principal.Name, token), nil
}

// parseFencingHeader returns 0 for a request without the header.
func parseFencingHeader(principal *credentials.Principal, header http.Header) (multibatch.FenceID, error) {
	switch tokens := header[fencingTokenHeader]; len(tokens) {
	case 0:
		return 0, nil
	case 1:
		return parseFencingToken(principal, tokens[0])
	default:
		return 0, httpjson.NewInputError("the request has %d %s headers, expected one", len(tokens), fencingTokenHeader)
	}
}

// postFence returns once no write with the token can apply any more.
func (h *handler) postFence(ctx context.Context, request *http.Request, principal credentials.Principal) (any, error) {
	var body apiFenceRequest
	if err := httpjson.DecodeBody(request, &body); err != nil {
		return nil, err
	}
	if _, err := httpjson.ParseQuery(request); err != nil {
		return nil, err
	}
	id, err := parseFencingToken(&principal, body.Token)
	if err != nil {
		return nil, err
	}
	if !principal.Role.CanSendRequests() { // None of its writes can apply.
		return apiFence{true}, nil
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
	return apiFence{true}, err
}
