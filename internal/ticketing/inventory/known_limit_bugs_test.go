package inventory

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/platform/sliceview"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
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
	t.Run("a purchase whose hold was rejected", func(t *testing.T) {
		h := newVenue(t, 10)
		purchase := reservation.LinkEvents([]reservation.Event{newHold(seats, alice), confirmation})
		h.expectOK(newHold(seats, bob))
		if status := h.executeRequest(purchase, true)[0].Status; status != reservation.StatusSeatHeld {
			t.Fatalf("the purchase has status %v, expected seat_held", status)
		}
		h.expectOK(reservation.NewRelease(seats, bob))
		var violation error
		if h.executeRequest(purchase, true)[1].Status == reservation.StatusOK {
			violation = errors.New("the purchase of a voided payment sells the seats")
		}
		knownbug.ExpectFailure(t, violation)
	})
	t.Run("a confirmation without an operation ID", func(t *testing.T) {
		h, confirmation := newVenue(t, 10), reservation.NewConfirm(seats, alice)
		h.expectStatus(reservation.StatusReservationNotFound, confirmation)
		h.expectOK(newHold(seats, alice))
		knownbug.ExpectFailure(t, h.findAppliedEvent(confirmation, "a voided payment buys the seats"))
	})
	t.Run("no hold lies between", func(t *testing.T) {
		h := newVenue(t, 10)
		h.expectOK(newHold(seats, alice), reservation.NewSetSaleState(seats.Show, reservation.SaleCancelled))
		h.expectStatus(reservation.StatusShowCancelled, confirmation)
		h.expectOK(reservation.NewSetSaleState(seats.Show, reservation.SaleOpen))
		knownbug.ExpectFailure(t, h.findAppliedEvent(confirmation, "a voided payment buys the seats"))
	})
	t.Run("a confirmation after an hour", func(t *testing.T) {
		h := newVenue(t, 10)
		h.expectStatus(reservation.StatusReservationNotFound, confirmation)
		h.advanceIdleTime(2 * time.Hour)
		h.expectOK(newHold(seats, alice))
		knownbug.ExpectFailure(t, h.findAppliedEvent(confirmation, "a voided payment buys the seats"))
	})
}

func TestKnownBugChangeOfRulesVersion3LacksItsOperationID(t *testing.T) {
	findMissingID := func(version wire.RulesVersion) error {
		h, seats := newVenueWithRules(t, version), selectSeats(seatedSection, 0, 1)
		operationID := reservation.ID([]byte("the operation ID"))
		h.expectOK(newHold(seats, alice), reservation.NewConfirm(seats, alice).WithOperationID(operationID))
		if !bytes.Contains(sliceview.Convert[byte](h.machine.changes), operationID[:]) {
			return errors.New("no change has the operation ID of the confirmation")
		}
		return nil
	}
	require.NoError(t, findMissingID(wire.LatestRulesVersion))
	knownbug.ExpectFailure(t, findMissingID(wire.RulesVersion3))
}

func TestKnownBugSearchInAnotherGroupRepeatsAHoldOfRulesVersion4(t *testing.T) {
	h, hold := newGroupedShow(t), newShowHold(2, alice)
	h.expectOK(hold.WithSectionGroup(upperGroup), reservation.NewConfirmReservation(alice))
	h.startRulesVersion5()
	results := h.executeRequest([]reservation.Event{hold.WithSectionGroup(lowerGroup)}, true)
	var violation error
	if results[0].Status == reservation.StatusRepeated {
		violation = errors.New("a search in the lower group returns the seats of the upper group")
	}
	knownbug.ExpectFailure(t, violation)
}

// The table of keys answers a request without a success as not applied while the keys of rejections have no space.
func TestKnownBugUnappliedConfirmationIsRecordedAsRejected(t *testing.T) {
	h, seats := newVenue(t, 10), selectSeats(seatedSection, 0, 1)
	confirmation := reservation.NewConfirm(seats, alice).WithOperationID(carol)
	result := h.expectStatus(reservation.StatusReservationNotFound, confirmation)
	mayBeUnapplied := !h.machine.HasSuccess(viewBytes([]reservation.Result{result}))
	h.expectOK(newHold(seats, alice))
	var violation error
	if mayBeUnapplied && h.executeRequest([]reservation.Event{confirmation}, true)[0].Status != reservation.StatusOK {
		violation = errors.New("a request that may be reported as not applied has used its operation ID")
	}
	knownbug.ExpectFailure(t, violation)
}
