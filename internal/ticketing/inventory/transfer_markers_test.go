package inventory

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/reservation"
)

func TestTransferredSeatRejectsACancellation(t *testing.T) {
	for version, expected := range map[wire.RulesVersion]reservation.Status{
		wire.RulesVersion4: reservation.StatusOK, wire.RulesVersion5: reservation.StatusAlreadyConfirmed,
	} {
		h, seats := newVenueWithRules(t, version), selectSeats(seatedSection, 0, 2)
		h.sellSeats(seats, alice)
		h.expectOK(reservation.NewTransfer(seats, alice, bob, bob))
		h.advanceIdleTime(2 * time.Hour)
		h.restartMachine()
		cancellation := reservation.NewReleaseReservation(alice)
		h.expectOK(cancellation.WithOperationID(makeID(1)).WithShow(seats.Show + 1))
		h.expectStatus(expected, cancellation.WithOperationID(makeID(2)).WithShow(seats.Show))
		h.expectStatus(expected, cancellation.WithOperationID(makeID(3)))
	}
}

func TestExchangeIntoAnotherShowRejectsTheCancellationOfTheFirst(t *testing.T) {
	h, seats := newVenue(t, 10), selectSeats(seatedSection, 0, 2)
	otherSeats := reservation.Seats{Show: 7, Quantity: 2}
	h.expectOK(reservation.NewCreateShow(otherSeats.Show, 0), reservation.NewCreateSection(otherSeats.Show, 0, 10))
	h.sellSeats(seats, alice)
	h.expectChain(reservation.StatusOK, reservation.NewRefund(seats, alice), newHold(otherSeats, alice),
		reservation.NewConfirm(otherSeats, alice))
	cancellation := reservation.NewReleaseReservation(alice).WithOperationID(bob).WithShow(seats.Show)
	h.expectStatus(reservation.StatusAlreadyConfirmed, cancellation)
	h.expectOK(reservation.NewRefund(otherSeats, alice), cancellation)
}

func TestCancellationOfAnotherCustomerEndsNoExchangedReservation(t *testing.T) {
	h, seats := newVenue(t, 10), selectSeats(seatedSection, 0, 2)
	otherSeats := reservation.Seats{Show: 7, Quantity: 2}
	h.expectOK(reservation.NewCreateShow(otherSeats.Show, 0), reservation.NewCreateSection(otherSeats.Show, 0, 10))
	h.sellSeats(seats, alice)
	h.expectChain(reservation.StatusOK, reservation.NewRefund(seats, alice), newHold(otherSeats, alice),
		reservation.NewConfirm(otherSeats, alice))
	cancellation := reservation.NewReleaseReservation(alice).WithOperationID(bob).WithShow(seats.Show)
	cancellation.CustomerID = makeID(999)
	h.expectStatus(reservation.StatusCustomerMismatch, cancellation)
	h.expectOK(newHold(selectSeats(seatedSection, 4, 1), alice))
}
