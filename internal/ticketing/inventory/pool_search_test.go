package inventory

import (
	"testing"

	"github.com/palomar-seats/packlog/reservation"
)

func (h *harness) expectSearch(expected reservation.Status, event reservation.Event, section, seat uint32) {
	h.Helper()
	if result := h.expectStatus(expected, event); result.GetSection() != section || result.Seat != seat {
		h.Fatalf("the hold has section %d and seat %d, expected %d and %d",
			result.GetSection(), result.Seat, section, seat)
	}
}

func TestHoldInShowTakesPoolTicketsOfItsPriceLevel(t *testing.T) {
	h, standing := newVenue(t, 4), reservation.Class{PriceLevel: reservation.ClassName{'s'}}
	newSearch := func(id reservation.ID, quantity uint16) reservation.Event {
		return reservation.NewHoldInShow(0, quantity, id, id, 60).WithClass(standing)
	}
	h.expectOK(reservation.NewSetSeatClass(selectSeats(seatedSection, 0, 1), standing, false))
	h.expectStatus(reservation.StatusSoldOut, newSearch(alice, 2))
	h.expectOK(reservation.NewSetSeatClass(selectSeats(otherPool, 0, 1), standing, false))
	h.expectSearch(reservation.StatusOK, newSearch(alice, 2), otherPool, 0)
	h.expectSearch(reservation.StatusRepeated, newSearch(alice, 2), otherPool, 0)
	h.expectSearch(reservation.StatusOK, newSearch(bob, 1), seatedSection, 0)
	h.expectStatus(reservation.StatusTemporarilyHeld, newSearch(carol, 3))

	secondLine := newSearch(alice, 2)
	secondLine.Seat = 1
	h.expectSearch(reservation.StatusOK, secondLine, otherPool, 2)
	h.expectCounts(otherPool, 0, 4, 0)
	h.expectOK(reservation.NewConfirmReservation(alice))
	h.expectStatus(reservation.StatusSoldOut, newSearch(carol, 2))
	h.expectOK(reservation.NewRefundReservation(alice))
	h.expectStatus(reservation.StatusReservationEnded, newSearch(alice, 2))
	h.expectCounts(otherPool, 4, 0, 0)
}

func TestHoldInShowSearchesPoolsLastAndByID(t *testing.T) {
	h := newVenueOfRulesVersion5(t, 0)
	h.expectSearch(reservation.StatusOK, reservation.NewHoldInShow(0, 3, alice, alice, 60), seatedSection, 0)
	search := reservation.NewHoldInShow(0, 3, bob, bob, 60)
	h.expectStatus(reservation.StatusTemporarilyHeld, search)
	h.upgradeToLatestRules()
	h.expectOK(reservation.NewCreatePool(0, otherPool, 4))
	h.expectStatus(reservation.StatusTemporarilyHeld, search.WithSectionRange(seatedSection, seatedSection))
	h.expectSearch(reservation.StatusOK, search, poolSection, 0)
	h.expectSearch(reservation.StatusOK,
		reservation.NewHoldInShow(0, 3, carol, carol, 60).WithSectionRange(poolSection, otherPool), otherPool, 0)
}
