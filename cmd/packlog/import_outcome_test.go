package main

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/ticketing/seatimport"
	"github.com/palomar-seats/packlog/reservation"
)

// showCreatingSubmitter accepts the creation of a missing show, and fails every later request.
type showCreatingSubmitter struct {
	isCreated bool
	failure   error
}

func (s *showCreatingSubmitter) Submit(_ context.Context, events ...reservation.Event) ([]reservation.Result, error) {
	if s.isCreated {
		return nil, s.failure
	}
	results := make([]reservation.Result, len(events))
	results[len(events)-1].Status = reservation.StatusInvalidReservationID // The probe of the rules version.
	results[0].Status = reservation.StatusShowNotFound
	if events[0].Operation == reservation.OperationCreateShow {
		s.isCreated, results[0].Status = true, reservation.StatusOK
	}
	return results, nil
}

func TestPartlyAppliedImportHasAnUnknownOutcome(t *testing.T) {
	manifest, err := seatimport.Parse(strings.NewReader("section,seat\nS,1\n"), seatimport.ParseOptions{})
	if err != nil {
		t.Fatal(err)
	}
	command := &cobra.Command{}
	command.SetErr(io.Discard)
	for _, failure := range []error{context.Canceled, &client.RequestError{Cause: context.Canceled}} {
		for failsFirst, expected := range map[bool]error{false: exitCodeOutcomeUnknown, true: exitCodeNotApplied} {
			submitter := &showCreatingSubmitter{isCreated: failsFirst, failure: failure}
			_, err := seatimport.Import(t.Context(), submitter, manifest, seatimport.ImportOptions{Show: 1})
			if actual := reportRequestError(command, convertImportError(err)); !errors.Is(actual, expected) {
				t.Errorf("%v: result = %v, expected %v", err, actual, expected)
			}
		}
	}
}
