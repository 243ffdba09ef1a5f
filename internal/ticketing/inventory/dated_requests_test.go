package inventory

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/reservation"
)

func TestHoldWithADatedIDDoesNotApplyAgainAfterAnHour(t *testing.T) {
	h := newVenue(t, 10)
	h.reference = nil
	id := h.makeDatedID(1, 0)
	hold := newHold(selectSeats(seatedSection, 0, 2), id)
	h.expectOK(hold, reservation.NewReleaseReservation(id))
	h.advanceIdleTime(2 * time.Hour)
	h.expectStatus(reservation.StatusReservationIDTooOld, hold)
}
