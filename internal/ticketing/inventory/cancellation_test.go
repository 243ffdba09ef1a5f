package inventory

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

func TestCancellationStopsALateExchange(t *testing.T) {
	h, sold := newVenue(t, 10), selectSeats(seatedSection, 0, 1)
	h.expectOK(reservation.NewCreateShow(2, 0), reservation.NewCreateSection(2, 0, 10))
	h.sellSeats(sold, alice)
	h.expectSeatCount(0, reservation.NewReleaseReservation(alice).WithShow(2).WithOperationID(bob))
	h.expectChain(reservation.StatusReservationEnded,
		newExchange(sold, reservation.Seats{Show: 2, Quantity: 1}, alice)...)
	h.expectChain(reservation.StatusOK, newExchange(sold, selectSeats(seatedSection, 1, 1), alice)...)
}

func TestExchangeNeedsAnAttemptForAnEndedHold(t *testing.T) {
	h, sold, released := newVenue(t, 10), selectSeats(seatedSection, 0, 1), selectSeats(seatedSection, 1, 1)
	h.sellSeats(sold, alice)
	h.expectOK(newHold(released, alice), reservation.NewRelease(released, alice))
	exchange := newExchange(sold, released, alice)
	h.expectChain(reservation.StatusReservationEnded, exchange...)
	exchange[1] = exchange[1].WithAttempt(1)
	h.expectChain(reservation.StatusOK, exchange...)
}

func TestCancellationBesideASoldSeatIsRejectedAndStopsHolds(t *testing.T) {
	cancellation := reservation.NewReleaseReservation(alice).WithOperationID(bob)
	for _, delay := range []time.Duration{0, time.Minute} { // The other seat is held or expired.
		h, lateHold := newVenue(t, 10), newHold(selectSeats(seatedSection, 5, 1), alice)
		h.sellSeats(selectSeats(seatedSection, 0, 2), alice)
		h.expectOK(newHold(selectSeats(poolSection, 0, 1), alice))
		h.advanceTime(delay)
		h.expectChain(reservation.StatusAlreadyConfirmed, cancellation, reservation.NewLookupShow(0))
		h.expectOK(newHold(selectSeats(seatedSection, 4, 1), alice)) // A failed chain has no effect.
		for range 2 {
			h.expectStatus(reservation.StatusAlreadyConfirmed, cancellation)
			h.expectStatus(reservation.StatusReservationEnded, lateHold)
		}
		h.expectSeatCount(2, reservation.NewReleaseReservation(alice))
		h.expectCounts(seatedSection, 8, 0, 2)
	}
}

// The table of keys may report a request without a success as not applied.
func TestRejectedCancellationCountsAsASuccessForItsKey(t *testing.T) {
	for version, isExpected := range map[wire.RulesVersion]bool{wire.RulesVersion4: false, wire.RulesVersion5: true} {
		h := newPricedShow(t, version, 1, 4)
		h.expectOK(newShowHold(1, alice), reservation.NewConfirmReservation(alice))
		result := h.expectStatus(reservation.StatusAlreadyConfirmed,
			reservation.NewReleaseReservation(alice).WithOperationID(bob))
		hasSuccess := h.machine.HasSuccess(eventview.ViewResultBytes([]reservation.Result{result}))
		if hasSuccess != isExpected {
			t.Errorf("HasSuccess is %t under rules version %d, expected %t", hasSuccess, version, isExpected)
		}
	}
}

func TestRejectedExtensionOfASaleIsNoSuccessForItsKey(t *testing.T) {
	h := newPricedShow(t, wire.RulesVersion5, 1, 4)
	h.expectOK(newShowHold(1, alice), reservation.NewConfirmReservation(alice))
	h.expectStatus(reservation.StatusAlreadyConfirmed, reservation.NewReleaseReservation(alice).WithOperationID(bob))
	result := h.expectStatus(reservation.StatusAlreadyConfirmed, reservation.NewExtendReservation(alice, 60))
	if h.machine.HasSuccess(eventview.ViewResultBytes([]reservation.Result{result})) {
		t.Error("HasSuccess is true for a rejection without an effect")
	}
}

func TestSecondWholeReleaseBesideASaleAppliesOncePerAttempt(t *testing.T) {
	h, release := newVenue(t, 10), reservation.NewReleaseReservation(alice)
	h.sellSeats(selectSeats(seatedSection, 0, 1), alice)
	h.expectOK(newHold(selectSeats(seatedSection, 1, 1), alice), release,
		newHold(selectSeats(seatedSection, 2, 1), alice))
	h.expectStatus(reservation.StatusOperationIDRequired, release)
	h.expectSeatCount(1, release.WithAttempt(1))
	h.expectOK(newHold(selectSeats(seatedSection, 3, 1), alice))
	h.expectStatus(reservation.StatusOperationIDRequired, release.WithAttempt(1))
	h.expectSeatCount(1, release.WithAttempt(2))
}

func TestWholeReleaseOfRulesVersion4StandsForAnyAttempt(t *testing.T) {
	h, release := newVenueWithRules(t, wire.RulesVersion4), reservation.NewReleaseReservation(alice).WithAttempt(1)
	h.expectOK(newHold(selectSeats(seatedSection, 0, 1), alice), release,
		newHold(selectSeats(seatedSection, 1, 1), alice))
	h.startRulesVersion5()
	h.expectStatus(reservation.StatusOperationIDRequired, release)
}

func TestExchangeOutOfADeletedShowRejectsItsCancellation(t *testing.T) {
	h, seats := newVenue(t, 10), selectSeats(seatedSection, 0, 2)
	otherSeats := reservation.Seats{Show: 7, Quantity: 2}
	h.expectOK(reservation.NewCreateShow(otherSeats.Show, 0), reservation.NewCreateSection(otherSeats.Show, 0, 10))
	h.sellSeats(seats, alice)
	h.expectChain(reservation.StatusOK, newExchange(seats, otherSeats, alice)...)
	h.expectOK(reservation.NewSetSaleState(seats.Show, reservation.SaleClosed),
		reservation.NewDeleteShow(seats.Show, false))
	cancellation := reservation.NewReleaseReservation(alice).WithOperationID(bob).WithShow(seats.Show)
	h.expectStatus(reservation.StatusAlreadyConfirmed, cancellation)
	h.expectOK(cancellation.WithShow(8).WithOperationID(carol), reservation.NewRefund(otherSeats, alice), cancellation)
}
