package inventory

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/reservation"
)

func TestReleaseThatOvertakesItsHoldEndsIt(t *testing.T) {
	for _, seats := range []reservation.Seats{selectSeats(seatedSection, 1, 2), selectSeats(poolSection, 0, 1)} {
		release := reservation.NewRelease(seats, alice)
		for _, release := range []reservation.Event{release, release.WithOperationID(carol)} {
			for version, expected := range map[wire.RulesVersion]reservation.Status{
				wire.RulesVersion4: reservation.StatusOK, wire.RulesVersion5: reservation.StatusReservationEnded,
			} {
				h := newVenueWithRules(t, version)
				h.expectStatus(reservation.StatusReservationNotFound, release)
				h.expectStatus(expected, newHold(seats, alice))
			}
		}
	}
}

func TestEarlyReleaseAffectsNoOtherSeatReservationOrAttempt(t *testing.T) {
	h, seat := newVenue(t, 10), selectSeats(seatedSection, 0, 1)
	h.expectOK(newHold(seat, bob))
	h.expectStatus(reservation.StatusNotOwner, reservation.NewRelease(seat, alice))
	h.expectOK(reservation.NewRelease(seat, bob))
	h.expectStatus(reservation.StatusReservationEnded, newHold(seat, alice))
	h.expectOK(newHold(selectSeats(seatedSection, 1, 1), alice), newHold(seat, alice).WithAttempt(1))
	h.expectStatus(reservation.StatusOperationIDRequired, reservation.NewRelease(seat, alice))
}

func TestRejectedReleaseOfTooManySeatsLeavesNoRecord(t *testing.T) {
	h, seat := newVenue(t, 10), selectSeats(seatedSection, 0, 1)
	h.expectOK(newHold(seat, alice))
	h.expectStatus(reservation.StatusReservationNotFound,
		reservation.NewRelease(selectSeats(seatedSection, 0, 2), alice))
	h.expectOK(reservation.NewRelease(seat, alice), newHold(selectSeats(seatedSection, 1, 1), alice))
}
