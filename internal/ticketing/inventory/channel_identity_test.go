package inventory

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/reservation"
)

func (h *harness) expectChainInChannel(channel uint8, expected reservation.Status, events ...reservation.Event) {
	h.Helper()
	h.channel = channel
	h.expectChain(expected, events...)
}

// reuseReservationID holds a seat of a new show for the emptied reservation alice.
func (h *harness) reuseReservationID(channel uint8) {
	h.expectOK(reservation.NewCreateShow(9, 0), reservation.NewCreateSection(9, 0, 1))
	h.executeInChannel(channel, newHold(reservation.Seats{Show: 9, Quantity: 1}, alice))
	h.expectChannel(channel, alice)
}

func TestRedeliveryIsRecognizedAfterAnotherChannelReusesTheReservationID(t *testing.T) {
	for _, h := range []*harness{newVenue(t, 10), newVenueWithRules(t, wire.RulesVersion2)} {
		h.sellSeats(selectSeats(seatedSection, 0, 2), alice)
		h.expectChain(reservation.StatusOK, newSeatRefunds(0, 1)...)
		h.upgradeRules()
		h.reuseReservationID(3)
		h.expectChainInChannel(0, reservation.StatusAlreadyApplied, newSeatRefunds(0)...)
		h.expectChainInChannel(0, reservation.StatusAlreadyApplied, newSeatRefunds(0, 1)...)
		h.expectChainInChannel(0, reservation.StatusChannelMismatch, newSeatRefunds(2)...)
	}
}

func TestOperationOfAnotherChannelIsNoRedelivery(t *testing.T) {
	h, confirmation := newVenue(t, 10), reservation.NewConfirmReservation(alice).WithOperationID(carol)
	h.expectChainInChannel(2, reservation.StatusOK, newHold(selectSeats(seatedSection, 0, 1), alice), confirmation)
	h.expectChainInChannel(3, reservation.StatusChannelMismatch, confirmation)
	h.expectOK(newSeatRefunds(0)...) // The administrator's operation belongs to the channel of its reservation.
	h.reuseReservationID(3)
	h.expectChainInChannel(3, reservation.StatusOperationIDConflict, confirmation)
	h.expectChainInChannel(2, reservation.StatusAlreadyApplied, newSeatRefunds(0)...)
	h.expectChainInChannel(0, reservation.StatusChannelMismatch, newSeatRefunds(0)...)
	purchase := []reservation.Event{newHold(selectSeats(seatedSection, 0, 1), alice), confirmation}
	status := h.executeRequest(reservation.LinkEvents(purchase), true)[1].Status
	if status != reservation.StatusAlreadyApplied {
		t.Errorf("status of the administrator's redelivery = %v, expected already_applied", status)
	}
}
