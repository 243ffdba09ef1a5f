package client_test

import (
	"context"
	"errors"
	"testing"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
)

// constantSubmitter answers the first event of each request with status, or fails with err.
type constantSubmitter struct {
	status reservation.Status
	err    error
}

func (s constantSubmitter) Submit(context.Context, ...reservation.Event) ([]reservation.Result, error) {
	if s.err != nil {
		return nil, s.err
	}
	return []reservation.Result{{Status: s.status}}, nil
}

func TestConfirmPaymentReportsNotAppliedOnlyForAFinalRejection(t *testing.T) {
	for submitter, expectedOutcome := range map[constantSubmitter]error{
		{status: reservation.StatusAlreadyApplied}:                  nil,
		{status: reservation.StatusHoldExpired}:                     client.ErrNotApplied,
		{status: reservation.StatusStateFull}:                       client.ErrOutcomeUnknown,
		{status: 250}:                                               client.ErrOutcomeUnknown,
		{err: &client.RequestError{Cause: client.ErrLimitExceeded}}: client.ErrOutcomeUnknown,
	} {
		_, err := client.NewOperations(submitter).ConfirmPayment(t.Context(), 1, reservation.ID{1}, reservation.ID{2})
		if !errors.Is(err, expectedOutcome) ||
			errors.Is(err, client.ErrNotApplied) && errors.Is(err, client.ErrOutcomeUnknown) ||
			submitter.err != nil && !errors.Is(err, client.ErrLimitExceeded) {
			t.Errorf("the error for %+v is %v, expected only the outcome %v", submitter, err, expectedOutcome)
		}
	}
}

func TestOnlyDeprecatedMethodsReturnAlreadyAppliedAsAnError(t *testing.T) {
	c, seats, order := connectWithFaults(t, client.Config{}, nil), getSeats(0, 1), reservation.NewID()
	_, err := c.Hold(t.Context(), seats, order, order, 600)
	require.NoError(t, err)
	release := reservation.NewRelease(seats, order).WithOperationID(reservation.NewID())
	_, err = c.ApplyEvent(t.Context(), release)
	require.NoError(t, err)

	result, eventError := c.ApplyEvent(t.Context(), release)
	results, chainError := c.ApplyChain(t.Context(), release)
	require.NoError(t, errors.Join(eventError, chainError))
	_, eventError = c.Apply(t.Context(), release)
	_, chainError = c.ApplyAll(t.Context(), release)
	for index, status := range []reservation.Status{
		result.Status, results[0].Status, client.GetRejectionStatus(eventError), client.GetRejectionStatus(chainError),
	} {
		if status != reservation.StatusAlreadyApplied {
			t.Errorf("redelivery %d has the status %v, expected already_applied", index, status)
		}
	}
}
