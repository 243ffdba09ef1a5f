package inventory

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/reservation"
)

// Any reservation ID works: also that of an order from yesterday, and one from a caller whose clock is slow.
func TestFirstHoldAcceptsAnOldUUIDv7(t *testing.T) {
	h := newVenue(t, 10)
	h.expectOK(newHold(selectSeats(seatedSection, 0, 2), h.makeDatedID(1, -24*time.Hour)))
}

func TestEmptiedOrderAcceptsANewAttemptAfterAnHour(t *testing.T) {
	h := newVenue(t, 10)
	id := h.makeDatedID(1, 0)
	hold := newHold(selectSeats(seatedSection, 0, 2), id)
	h.expectOK(hold, reservation.NewReleaseReservation(id))
	h.advanceIdleTime(2 * time.Hour)
	h.expectOK(hold.WithAttempt(1))
}
