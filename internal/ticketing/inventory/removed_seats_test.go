package inventory

import (
	"testing"

	"github.com/palomar-seats/packlog/reservation"
)

func TestRemovedSeatReturnsBlocked(t *testing.T) {
	for _, capacity := range []uint32{10, 1000} { // The second moves the section's slots.
		h, seat := newVenue(t, 10), selectSeats(seatedSection, 9, 1)
		h.expectOK(reservation.NewBlock(seat), reservation.NewSetCapacity(0, seatedSection, 8))
		h.expectCounts(seatedSection, 8, 0, 0)
		h.expectOK(reservation.NewSetCapacity(0, seatedSection, capacity))
		h.expectCounts(seatedSection, capacity-1, 0, 0)
		h.expectStatus(reservation.StatusSeatBlocked, newHold(seat, alice))
		h.expectOK(reservation.NewUnblock(seat), newHold(seat, alice))
	}
}
