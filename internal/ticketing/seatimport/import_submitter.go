package seatimport

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

var errSuperseded = errors.New("another import is changing the show: repeat this one afterwards")

// IncompleteError is the failure of an import that has, or may have, changed the show.
type IncompleteError struct{ Cause error }

// Error implements the error interface. It omits the outcome of the last request, which is not that of the import.
func (e *IncompleteError) Error() string {
	cause := e.Cause
	if failure, isFailure := errors.AsType[*client.RequestError](cause); isFailure {
		cause = failure.Cause
	}
	return fmt.Sprintf("%v (the import may be partly applied)", cause)
}

// Unwrap returns the cause.
func (e *IncompleteError) Unwrap() error { return e.Cause }

// fencedSubmitter marks each write with the import's generation, so that the cluster rejects it once a later import
// of the show has begun.
type fencedSubmitter struct {
	target         client.Submitter
	generation     uint32
	mayHaveApplied atomic.Bool
}

func (s *fencedSubmitter) Submit(ctx context.Context, events ...reservation.Event) ([]reservation.Result, error) {
	if events[0].Operation.IsReadOnly() { // No request of an import mixes reads and writes.
		return s.target.Submit(ctx, events...)
	}
	events = slices.Clone(events)
	for index := range events {
		eventview.SetImportGeneration(&events[index], s.generation)
	}
	results, err := s.target.Submit(ctx, events...)
	if err != nil && !errors.Is(err, client.ErrNotApplied) || containsStatus(results, reservation.StatusOK) {
		s.mayHaveApplied.Store(true)
	}
	if containsStatus(results, eventview.StatusImportSuperseded) {
		return nil, errSuperseded
	}
	return results, err
}

func containsStatus(results []reservation.Result, status reservation.Status) bool {
	return slices.ContainsFunc(results, func(result reservation.Result) bool { return result.Status == status })
}
