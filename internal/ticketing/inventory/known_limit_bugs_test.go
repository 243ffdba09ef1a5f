package inventory

import (
	"errors"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/reservation"
)

// findAppliedEvent returns an error with description if event applies.
func (h *harness) findAppliedEvent(event reservation.Event, description string) error {
	if h.executeRequest([]reservation.Event{event}, true)[0].Status == reservation.StatusOK {
		return errors.New(description)
	}
	return nil
}

func TestKnownBugHoldAppliesAgainAnHourAfterItsRelease(t *testing.T) {
	h, hold := newVenue(t, 10), newHold(selectSeats(seatedSection, 0, 2), alice)
	h.expectOK(hold, reservation.NewReleaseReservation(alice))
	h.advanceIdleTime(2 * time.Hour)
	knownbug.ExpectFailure(t, h.findAppliedEvent(hold, "the redelivered hold takes its seats again"))
}

func TestKnownBugRejectedCallAppliesAtItsRedelivery(t *testing.T) {
	seats := selectSeats(seatedSection, 0, 2)
	confirmation := reservation.NewConfirm(seats, alice).WithOperationID(carol)
	t.Run("a confirmation without an operation ID", func(t *testing.T) {
		h, confirmation := newVenue(t, 10), reservation.NewConfirm(seats, alice)
		h.expectStatus(reservation.StatusReservationNotFound, confirmation)
		h.expectOK(newHold(seats, alice))
		knownbug.ExpectFailure(t, h.findAppliedEvent(confirmation, "a voided payment buys the seats"))
	})
	t.Run("a confirmation that names its seats in another way", func(t *testing.T) {
		h, whole := newVenue(t, 10), reservation.NewConfirmReservation(alice).WithOperationID(carol)
		h.expectStatus(reservation.StatusReservationNotFound, whole)
		h.expectOK(newHold(seats, alice))
		knownbug.ExpectFailure(t, h.findAppliedEvent(whole.WithShow(0), "a voided payment buys the seats"))
	})
	t.Run("a transfer", func(t *testing.T) {
		h, transfer := newVenue(t, 10), reservation.NewTransfer(seats, alice, bob, bob)
		h.expectOK(newHold(seats, alice), confirmation, transfer.WithOperationID(firstPayment))
		h.expectStatus(reservation.StatusReservationConflict, transfer.WithOperationID(secondPayment))
		h.expectOK(reservation.NewTransfer(seats, bob, alice, alice))
		knownbug.ExpectFailure(t,
			h.findAppliedEvent(transfer.WithOperationID(secondPayment), "a voided payment transfers the seats"))
	})
	t.Run("a confirmation after an hour", func(t *testing.T) {
		h := newVenue(t, 10)
		h.expectStatus(reservation.StatusReservationNotFound, confirmation)
		h.advanceIdleTime(2 * time.Hour)
		h.expectOK(newHold(seats, alice))
		knownbug.ExpectFailure(t, h.findAppliedEvent(confirmation, "a voided payment buys the seats"))
	})
}
