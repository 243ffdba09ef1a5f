package client

import (
	"context"

	"github.com/palomar-seats/packlog/reservation"
)

// Apply is ApplyEvent, but returns StatusAlreadyApplied as a *RejectionError.
//
// Deprecated: Use [Operations.ApplyEvent]. Test Result.Status before an effect that must happen only once.
func (o Operations) Apply(ctx context.Context, event reservation.Event) (reservation.Result, error) {
	result, err := o.ApplyEvent(ctx, event)
	if result.Status == reservation.StatusAlreadyApplied {
		err = NewRejectionError(event.Operation, &result)
	}
	return result, err
}

// ApplyAll is ApplyChain, but returns StatusAlreadyApplied as a *RejectionError.
//
// Deprecated: Use [Operations.ApplyChain]. Test each Result.Status before an effect that must happen only once.
func (o Operations) ApplyAll(ctx context.Context, events ...reservation.Event) ([]reservation.Result, error) {
	results, err := o.ApplyChain(ctx, events...)
	for index := range results {
		if results[index].Status == reservation.StatusAlreadyApplied {
			return results, NewRejectionError(events[index].Operation, &results[index])
		}
	}
	return results, err
}
