package httpapi

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/node/httpjson"
	"github.com/palomar-seats/packlog/internal/node/httpserver"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/internal/ticketing/jsonapi"
	"github.com/palomar-seats/packlog/reservation"
)

// recordedStatuses are the rejections that depend on the state, and that a node decides before it logs a write.
var recordedStatuses = []reservation.Status{
	reservation.StatusLabelNotFound, reservation.StatusSeatNotFound, reservation.StatusShowNotFound,
	reservation.StatusSectionNotFound, reservation.StatusClassNotFound, reservation.StatusWrongSectionKind,
	reservation.StatusWorkLimitExceeded,
}

// newRejectionMarker returns the event that uses the key of events which a node has rejected with status.
func newRejectionMarker(events []jsonapi.Event, status reservation.Status) reservation.Event {
	marker := jsonapi.NewProbe(&events[0])
	marker.Value, marker.UserData = uint32(status), jsonapi.ComputeRequestDigest(events)
	return marker
}

// answerKeyedRejection answers a keyed write whose labels or search the current state rejects with rejection. That is
// final unless an earlier attempt has used the key. service is of jsonapi.Service.BeginKeyLookup.
func (s requestSubmitter) answerKeyedRejection(
	ctx context.Context, service *jsonapi.Service, alternatives jsonapi.Alternatives, rejection error,
) ([]jsonapi.Result, error) {
	err := s.submitKeyedEvent(ctx, newRejectionMarker(alternatives.Events, client.GetRejectionStatus(rejection)))
	if err == nil {
		return nil, markFinal(convertRejection(rejection))
	} else if !errors.Is(err, packlog.ErrKeyConflict) {
		return nil, err
	}
	if err := s.findFirstRejection(ctx, alternatives.Events); err != nil {
		return nil, err
	}
	return s.findFirstResults(ctx, service, alternatives, rejection)
}

// findFirstRejection returns the rejection of events that s.key records, the failure of a lookup, or nil. The cluster
// keeps only the digest of a keyed request, so each status takes a lookup.
func (s requestSubmitter) findFirstRejection(ctx context.Context, events []jsonapi.Event) error {
	s.isKeyLookup = true
	for _, status := range recordedStatuses {
		switch err := s.submitKeyedEvent(ctx, newRejectionMarker(events, status)); {
		case err == nil:
			return markFinal(httpjson.NewError(getStatusCode(status), status.String(),
				"the first request with this Idempotency-Key was rejected: %s", status.GetDescription()))
		case errors.Is(err, httpserver.ErrKeyNotFound):
			return nil
		case !errors.Is(err, packlog.ErrKeyConflict):
			return err
		}
	}
	return nil
}

// findFirstResults compares a write that the current state rejects with the request that has used its key.
func (s requestSubmitter) findFirstResults(
	ctx context.Context, service *jsonapi.Service, alternatives jsonapi.Alternatives, rejection error,
) (results []jsonapi.Result, err error) {
	s.isKeyLookup = true
	encoded, err := service.EncodeEvents(ctx, alternatives.Events)
	switch status := client.GetRejectionStatus(err); {
	case err == nil:
		results, err = s.submitAlternatives(ctx, service, alternatives, encoded)
	case status == reservation.StatusLabelNotFound, status == reservation.StatusClassNotFound:
		// A show keeps its names, so the first request had other ones.
		err = &client.RequestError{Cause: packlog.ErrKeyConflict}
	case status != 0:
		err = newUncomparableError(rejection)
	}
	if errors.Is(err, httpserver.ErrKeyNotFound) { // The key has expired meanwhile.
		return nil, newUncomparableError(rejection)
	}
	return results, err
}

func newUncomparableError(rejection error) error {
	return markOutcomeUnknown(httpjson.NewError(http.StatusGone, "first_result_unavailable",
		"a request with this Idempotency-Key was executed, but cannot be compared with this one: %v", rejection))
}

// answerUnkeyedRetry is answerKeyedRejection for a write without a key.
func (s requestSubmitter) answerUnkeyedRetry(
	ctx context.Context, service *jsonapi.Service, events []jsonapi.Event, rejection error,
) ([]jsonapi.Result, error) {
	if results := service.FindEndedChainResults(ctx, s, events); results != nil {
		return results, nil
	}
	return nil, markOutcomeUnknown(convertRejection(fmt.Errorf("%w; this delivery applied nothing, but an earlier one "+
		"without an Idempotency-Key may have been applied before the seats changed", rejection)))
}

// submitKeyedEvent submits event alone under s.key, and discards its result.
func (s requestSubmitter) submitKeyedEvent(ctx context.Context, event reservation.Event) error {
	events := eventview.ViewEventBytes([]reservation.Event{event})
	_, err := s.sendBatch(ctx, multibatch.NewKeyedBatch(s.principal.Name, s.key, events))
	return err
}

func markOutcomeUnknown(err error) error {
	converted := httpjson.ConvertError(err)
	converted.Outcome = httpjson.OutcomeUnknown
	return converted
}

func markFinal(err error) error {
	converted := httpjson.ConvertError(err)
	converted.IsFinal = true
	return converted
}
