package httpapi

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/gateway"
	"github.com/palomar-seats/packlog/internal/node/httpjson"
	"github.com/palomar-seats/packlog/internal/node/httpserver"
	"github.com/palomar-seats/packlog/internal/ticketing/jsonapi"
	"github.com/palomar-seats/packlog/reservation"
)

// findFirstResults answers a keyed write whose labels or search the current state rejects with rejection. An earlier
// attempt may have applied it. service is of jsonapi.Service.BeginKeyLookup.
func (s requestSubmitter) findFirstResults(
	ctx context.Context, service *jsonapi.Service, alternatives jsonapi.Alternatives, rejection error,
) (results []jsonapi.Result, err error) {
	s.isKeyLookup = true
	if err = s.probeKey(ctx); errors.Is(err, packlog.ErrKeyConflict) {
		encoded, encodeError := service.EncodeEvents(ctx, alternatives.Events)
		switch status := client.GetRejectionStatus(encodeError); {
		case encodeError == nil:
			results, err = s.submitAlternatives(ctx, service, alternatives, encoded)
		case status == reservation.StatusLabelNotFound, status == reservation.StatusClassNotFound:
			// A show keeps its names, so the first request had other ones.
		case status != 0:
			err = markOutcomeUnknown(httpjson.NewError(http.StatusGone, "first_result_unavailable",
				"a request with this Idempotency-Key was executed, but cannot be compared with this one: %v",
				rejection))
		default:
			err = encodeError
		}
	}
	switch {
	case errors.Is(err, httpserver.ErrKeyNotFound):
		return nil, rejection
	case errors.Is(err, gateway.ErrNoKeyLookup):
		return nil, markOutcomeUnknown(convertRejection(rejection))
	}
	return results, err
}

// answerUnkeyedRetry is findFirstResults for a write without a key.
func (s requestSubmitter) answerUnkeyedRetry(
	ctx context.Context, service *jsonapi.Service, events []jsonapi.Event, rejection error,
) ([]jsonapi.Result, error) {
	if results := service.FindEndedChainResults(ctx, s, events); results != nil {
		return results, nil
	}
	return nil, markOutcomeUnknown(convertRejection(fmt.Errorf("%w; this delivery applied nothing, but an earlier one "+
		"without an Idempotency-Key may have been applied before the seats changed", rejection)))
}

// probeKey fails with packlog.ErrKeyConflict if s.key is in use, and httpserver.ErrKeyNotFound if not.
func (s requestSubmitter) probeKey(ctx context.Context) error {
	s.isKeyLookup, s.eventCount = true, 1
	_, err := s.Submit(ctx, reservation.Event{}) // No request has this event.
	return err
}

func markOutcomeUnknown(err error) error {
	converted := httpjson.ConvertError(err)
	converted.Outcome = httpjson.OutcomeUnknown
	return converted
}
