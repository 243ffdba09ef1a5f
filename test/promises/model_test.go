package main

import (
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/reservation"
)

// The rejection of an exchange by a void is final like any other, so its redelivery fails at the first event.
func TestModelRecordsTheRejectionOfAVoidedExchange(t *testing.T) {
	seats, id := reservation.Seats{Show: 1, Section: seatedSection, Quantity: 1}, reservation.ID{1}
	hold := reservation.NewHold(seats, id, reservation.ID{}, 1)
	confirmation := reservation.NewConfirm(seats, id).WithOperationID(reservation.ID{1})
	state := newModel()
	state.executeRequest([]reservation.Event{hold, reservation.NewConfirm(seats, id)})
	state.executeRequest([]reservation.Event{reservation.NewVoid(confirmation)})
	exchange := reservation.LinkEvents([]reservation.Event{reservation.NewRefund(seats, id), hold, confirmation})
	for delivery, expectedIndex := range []int{2, 0} {
		index := slices.IndexFunc(state.executeRequest(exchange), func(expected expectation) bool {
			return expected.statuses[0] == reservation.StatusReservationEnded
		})
		if index != expectedIndex {
			t.Errorf("delivery %d: event %d has reservation_ended, expected event %d", delivery, index, expectedIndex)
		}
	}
}
