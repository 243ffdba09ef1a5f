package inventory

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/reservation"
)

var otherShowSeats = reservation.Seats{Show: 1, Quantity: 3}

// newOrderOfTwoShows holds 2 seats of show 0 for 60 s, and 3 tickets of show 1 for 600 s.
func newOrderOfTwoShows(t *testing.T) *harness {
	h := newVenue(t, 10)
	h.expectOK(reservation.NewCreateShow(1, 0), reservation.NewCreatePool(1, 0, 300),
		reservation.NewSetHoldLimit(1, 900),
		newHold(selectSeats(seatedSection, 0, 2), alice), reservation.NewHold(otherShowSeats, alice, alice, 600))
	return h
}

func (h *harness) expectSeatCount(expected uint16, event reservation.Event) {
	h.Helper()
	if actual := h.expectStatus(reservation.StatusOK, event).Quantity; actual != expected {
		h.Fatalf("%v addressed %d seats, expected %d", event.Operation, actual, expected)
	}
}

func TestOrderChangesWhollyOrNotAtAll(t *testing.T) {
	h := newOrderOfTwoShows(t)
	h.advanceTime(time.Second)
	h.expectStatus(reservation.StatusExtensionLimitExceeded, reservation.NewExtendReservation(alice, 900))
	h.advanceTime(time.Minute)
	h.expectStatus(reservation.StatusHoldExpired, reservation.NewExtendReservation(alice, 700))
	h.expectStatus(reservation.StatusHoldExpired, reservation.NewConfirmReservation(alice))
	h.expectStatus(reservation.StatusNotConfirmed, reservation.NewRefundReservation(alice))
	h.expectSeatCount(2, reservation.NewReleaseReservation(alice).WithShow(0))
	for seat := uint32(3); seat < reservation.MaxReservationSeatCount; seat++ {
		h.expectOK(newHold(reservation.Seats{Show: 1, Seat: seat, Quantity: 1}, alice))
	}
	h.expectSeatCount(reservation.MaxReservationSeatCount, reservation.NewExtendReservation(alice, 700))
	h.expectSeatCount(reservation.MaxReservationSeatCount, reservation.NewConfirmReservation(alice))
	h.expectStatus(reservation.StatusRepeated, reservation.NewConfirmReservation(alice))
	h.verifyChanges()
	h.expectSeatCount(reservation.MaxReservationSeatCount, reservation.NewRefundReservation(alice))
	h.verifyDeletionFreesEverything()
}

func TestRedeliveredOrderOperationLeavesLaterSeats(t *testing.T) {
	h := newOrderOfTwoShows(t)
	confirmation := reservation.NewConfirmReservation(alice)
	refund := reservation.NewRefundReservation(alice).WithShow(0)
	h.expectOK(confirmation, refund, newHold(selectSeats(seatedSection, 5, 1), alice))
	for _, event := range []reservation.Event{confirmation, refund} {
		h.expectStatus(reservation.StatusOperationIDRequired, event)
		h.expectOK(event.WithOperationID(carol))
		h.expectStatus(reservation.StatusAlreadyApplied, event.WithOperationID(carol))
	}
	h.expectSeatCount(3, refund.WithShow(1))
}

func TestCancelledShowOnlyReleasesAndRefunds(t *testing.T) {
	h := newOrderOfTwoShows(t)
	h.sellSeats(otherShowSeats, bob)
	h.expectOK(reservation.NewSetSaleState(1, reservation.SaleCancelled))
	for _, event := range []reservation.Event{
		newHold(otherShowSeats, carol), reservation.NewTransfer(otherShowSeats, bob, carol, carol),
		reservation.NewConfirm(otherShowSeats, alice), reservation.NewExtend(otherShowSeats, alice, 700),
		reservation.NewConfirmReservation(alice), reservation.NewExtendReservation(alice, 700),
	} {
		h.expectStatus(reservation.StatusShowCancelled, event)
	}
	h.expectCounts(seatedSection, 8, 2, 0)
	h.expectStatus(reservation.StatusRepeated, reservation.NewConfirm(otherShowSeats, bob))
	h.expectOK(reservation.NewRefundReservation(bob), reservation.NewReleaseReservation(alice).WithShow(1),
		reservation.NewConfirmReservation(alice), reservation.NewDeleteShow(1, false))
}

func TestRepeatedOrderConfirmationUsesItsIdentity(t *testing.T) {
	for operationID, expected := range map[reservation.ID]reservation.Status{
		{}: reservation.StatusOperationIDRequired, carol: reservation.StatusAlreadyApplied,
	} {
		h := newVenue(t, 10)
		confirmation := reservation.NewConfirmReservation(alice).WithOperationID(operationID)
		h.sellSeats(selectSeats(seatedSection, 0, 1), alice)
		h.expectStatus(reservation.StatusRepeated, confirmation)
		h.expectOK(newHold(selectSeats(seatedSection, 1, 1), alice))
		h.expectStatus(expected, confirmation)
		h.expectCounts(seatedSection, 8, 1, 1)
	}
}

func TestOrderConfirmationWithOtherUserDataIsAConflict(t *testing.T) {
	h := newOrderOfTwoShows(t)
	confirmation := reservation.NewConfirmReservation(alice).WithOperationID(carol)
	h.expectOK(confirmation)
	confirmation.UserData[0] = 1
	h.expectStatus(reservation.StatusOperationIDConflict, confirmation)
}

// The caller voids its payment after StatusHoldExpired or StatusAlreadyConfirmed.
func TestAppliedOrderConfirmationIsNotRejectedForALaterSeat(t *testing.T) {
	h := newOrderOfTwoShows(t)
	confirmation, laterSeat := reservation.NewConfirmReservation(alice), selectSeats(seatedSection, 5, 1)
	confirmation.UserData[0] = 1
	h.expectOK(confirmation, newHold(laterSeat, alice))
	h.advanceTime(2 * time.Minute)
	h.expectStatus(reservation.StatusOperationIDRequired, confirmation)
	h.expectOK(newHold(laterSeat, alice).WithAttempt(1), reservation.NewConfirm(laterSeat, alice))
	h.expectStatus(reservation.StatusOperationIDRequired, confirmation)
	confirmation.UserData[0] = 2
	h.expectStatus(reservation.StatusAlreadyConfirmed, confirmation)
}

func (h *harness) expectChainStatus(expected reservation.Status, events ...reservation.Event) {
	h.Helper()
	if results := h.executeRequest(reservation.LinkEvents(events), true); results[0].Status != expected {
		h.Fatalf("results = %+v, expected status %v in the first", results, expected)
	}
}

func TestExchangeOutOfADeletedShowAppliesOnce(t *testing.T) {
	for operationID, expected := range map[reservation.ID]reservation.Status{
		{}: reservation.StatusOperationIDRequired, carol: reservation.StatusAlreadyApplied,
	} {
		h, seats := newOrderOfTwoShows(t), selectSeats(seatedSection, 5, 3)
		h.sellSeats(otherShowSeats, bob)
		exchange := []reservation.Event{
			reservation.NewRefundReservation(bob).WithOperationID(operationID),
			newHold(seats, bob), reservation.NewConfirm(seats, bob),
		}
		h.expectChainStatus(reservation.StatusOK, exchange...)
		h.expectOK(reservation.NewSetSaleState(1, reservation.SaleCancelled), reservation.NewDeleteShow(1, true))
		h.expectChainStatus(expected, exchange...)
	}
}

func TestOrderWithASuspendedHoldCanOnlyBeReleased(t *testing.T) {
	for _, operationID := range []reservation.ID{{}, carol} {
		h, confirmation := newOrderOfTwoShows(t), reservation.NewConfirmReservation(alice).WithOperationID(operationID)
		h.stepCalendar(wire.StepUncountedGap, 300) // It suspends only the hold of show 0.
		h.expectStatus(reservation.StatusHoldSuspended, confirmation)
		h.expectStatus(reservation.StatusHoldSuspended, reservation.NewExtendReservation(alice, 400))
		h.expectSeatCount(3, reservation.NewExtendReservation(alice, 400).WithShow(1))
		h.expectCounts(seatedSection, 8, 2, 0)
		h.expectSeatCount(2, reservation.NewReleaseReservation(alice).WithShow(0))
		if !operationID.IsZero() {
			h.expectStatus(reservation.StatusReservationEnded, confirmation)
			confirmation.OperationID = bob
		}
		h.expectSeatCount(3, confirmation)
	}
}

func TestAppliedOrderConfirmationIsNotRejectedForASuspendedHold(t *testing.T) {
	h, confirmation := newOrderOfTwoShows(t), reservation.NewConfirmReservation(alice)
	h.expectOK(confirmation, newHold(selectSeats(seatedSection, 5, 1), alice))
	h.stepCalendar(wire.StepUncountedGap, 300)
	h.expectStatus(reservation.StatusOperationIDRequired, confirmation)
	h.expectSeatCount(5, reservation.NewRefundReservation(alice))
	h.stepCalendar(wire.StepCorrection, -300)
	h.expectSeatCount(1, confirmation.WithOperationID(carol))
}
