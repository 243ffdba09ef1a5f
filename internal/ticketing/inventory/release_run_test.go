package inventory

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/reservation"
)

func TestRunRecognizesTheReleaseOfAnEarlierChain(t *testing.T) {
	h, seat := newVenue(t, 10), selectSeats(seatedSection, 0, 1)
	h.expectOK(newHold(seat, alice))
	h.expectChain(reservation.StatusOK, reservation.NewRelease(seat, alice),
		reservation.NewHold(seat, alice, alice, 3*3600))
	h.advanceTime(2 * time.Hour)
	h.expectOperationIDRequired(reservation.NewRelease(seat, alice))
}
