package client_test

import (
	"context"
	"testing"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/reservation"
)

// sectionStatuses has the status of each section. The work budget of a request covers two sections.
type sectionStatuses []reservation.Status

func (s sectionStatuses) Submit(_ context.Context, events ...reservation.Event) ([]reservation.Result, error) {
	results := make([]reservation.Result, len(events))
	for index, event := range events {
		results[index].Status = s[event.Section]
		if index >= 2 {
			results[index].Status = reservation.StatusWorkLimitExceeded
		}
		if event.Operation == reservation.OperationLookup {
			results[index].Status = reservation.StatusOK
		}
	}
	return results, nil
}

func TestHoldInSectionsReportsTheDecisiveResult(t *testing.T) {
	const soldOut, scattered = reservation.StatusSoldOut, reservation.StatusNoAdjacentSeats
	for _, statuses := range []sectionStatuses{ // The last one is decisive.
		{soldOut},
		{soldOut, reservation.StatusTemporarilyHeld},
		{soldOut, scattered},
		{scattered, reservation.StatusWorkLimitExceeded},
		{reservation.StatusTemporarilyHeld, reservation.StatusCustomerLimitExceeded},
		{reservation.StatusReservationConflict, reservation.StatusCustomerMismatch},
		{scattered, scattered, soldOut, scattered, reservation.StatusOK},
	} {
		sections, id := []uint32{0, 1, 2, 3, 4}[:len(statuses)], reservation.ID{1}
		operations := client.NewOperations(statuses)
		section, result, err := operations.HoldBestAvailableInSections(t.Context(), 1, sections, 2, id, id, 0)
		expected := statuses[len(statuses)-1]
		if int(section) != len(statuses)-1 || result.Status != expected || (err == nil) != expected.IsSuccess() {
			t.Errorf("%v: got section %d, status %v and error %v", statuses, section, result.Status, err)
		}
	}
}
