package inventory

import (
	"testing"

	"github.com/palomar-seats/packlog/reservation"
)

func (h *harness) executeInChannel(channel uint8, event reservation.Event) reservation.Result {
	h.channel = channel
	return h.executeRequest([]reservation.Event{event}, false)[0]
}

func (h *harness) expectChannel(expected uint8, id reservation.ID) {
	h.Helper()
	result := h.executeInChannel(expected, reservation.NewLookupReservation(id, 0))
	if result.Status != reservation.StatusOK {
		h.Fatalf("reservation %v in channel %d: status = %v, expected ok", id, expected, result.Status)
	}
}

func TestAdminChainKeepsTheChannelOfAReservationThatItEmpties(t *testing.T) {
	h := newVenue(t, 10)
	selectSeat := func(seat uint32) reservation.Seats { return selectSeats(seatedSection, seat, 1) }
	h.executeInChannel(3, newHold(selectSeat(0), alice))
	h.expectOK(reservation.NewConfirm(selectSeat(0), alice))
	h.expectChainStatus(reservation.StatusOK, reservation.NewRefund(selectSeat(0), alice),
		newHold(selectSeat(1), alice), reservation.NewConfirm(selectSeat(1), alice))
	h.expectChannel(3, alice)

	h.sellSeats(selectSeat(2), bob)
	h.expectChainStatus(reservation.StatusOK, reservation.NewTransfer(selectSeat(2), bob, alice, alice),
		reservation.NewTransfer(selectSeat(1), alice, bob, bob))
	h.expectChannel(0, bob)
}
