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
