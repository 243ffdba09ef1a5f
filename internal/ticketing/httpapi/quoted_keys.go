package httpapi

import (
	"context"
	"errors"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/execution/session"
	"github.com/palomar-seats/packlog/internal/node/httpserver"
	"github.com/palomar-seats/packlog/internal/ticketing/jsonapi"
	"github.com/palomar-seats/packlog/reservation"
)

// selectKeyForm returns s.key, or headerValue if release 0.1, which kept the quotes of a key, has used that.
func (s requestSubmitter) selectKeyForm(
	ctx context.Context, headerValue string, events []jsonapi.Event,
) (string, error) {
	options, endTime := &s.handler.options, s.handler.quotedKeyEndTime.Load()
	if s.key == "" || s.key == headerValue || endTime != nil && time.Now().After(*endTime) ||
		options.MayHaveFirstReleaseHistory == nil || !options.MayHaveFirstReleaseHistory() {
		return s.key, nil
	}
	if endTime == nil { // After a result, the upgrade has happened and the gateway knows the rules.
		if _, err := s.Submit(ctx, reservation.NewLookupShow(0)); err != nil {
			return "", err
		}
		s.handler.quotedKeyEndTime.Store(new(time.Now().Add(options.KeyWindow + session.KeyRetentionMargin)))
	}
	quoted := s
	quoted.key, quoted.isKeyLookup = headerValue, true
	switch err := quoted.submitKeyedEvent(ctx, jsonapi.NewProbe(&events[0])); {
	case errors.Is(err, packlog.ErrKeyConflict):
		return headerValue, nil
	case errors.Is(err, httpserver.ErrKeyNotFound):
		return s.key, nil
	default:
		return "", err
	}
}
