package inventory

import (
	"testing"

	"github.com/palomar-seats/packlog/reservation"
)

func TestLimitGroupCountsOnlyShowsWithALimit(t *testing.T) {
	for _, customerID := range []reservation.ID{{}, carol} {
		h := newHarness(t, Limits{MaxSeatCount: 1024})
		for show := range uint32(2) {
			h.expectOK(reservation.NewCreateShow(show, 4).WithAnonymousHolds(true),
				reservation.NewCreateSection(show, 0, 10),
				reservation.NewSetLimitScope(show, reservation.LimitScope{Group: 7, CountsTransfers: true}))
		}
		buildHold := func(show, seat uint32, quantity uint16) reservation.Event {
			seats := reservation.Seats{Show: show, Seat: seat, Quantity: quantity}
			return reservation.NewHold(seats, alice, customerID, 60)
		}
		h.expectOK(buildHold(0, 0, 4), reservation.NewConfirmReservation(alice),
			reservation.NewTransfer(selectSeats(0, 0, 1), alice, bob, bob))
		h.expectStatus(reservation.StatusCustomerLimitExceeded, buildHold(1, 0, 1))
		h.expectOK(reservation.NewSetCustomerLimit(0, 0), buildHold(1, 0, 4))
		h.expectStatus(reservation.StatusCustomerLimitExceeded, buildHold(1, 4, 1))
		h.verifyNoLeak()
	}
}

func TestRefundOfAWholeShowStopsNoOtherShow(t *testing.T) {
	const showCount, capacity = 4, 128
	h := newLargeHarness(t, Limits{MaxSeatCount: showCount * capacity, SeatCountCeiling: 4 * showCount * capacity})
	for show := range uint32(showCount) {
		h.expectOK(reservation.NewCreateShow(show, 0), reservation.NewCreateSection(show, 0, capacity))
	}
	h.expectOK(newHold(reservation.Seats{Show: 1, Quantity: 1}, alice))
	for _, buildEvent := range []func(reservation.ID) reservation.Event{
		func(id reservation.ID) reservation.Event { return newOrderLine(0, 1, id) },
		reservation.NewConfirmReservation, reservation.NewRefundReservation,
	} {
		for number := range byte(capacity) {
			h.expectOK(buildEvent(reservation.ID{number, 1}))
		}
	}
	h.expectOK(reservation.NewConfirmReservation(alice), newHold(reservation.Seats{Show: 2, Quantity: 1}, bob))
	h.expectFull(reservation.TableTombstones, newOrderLine(0, 1, carol))
}
