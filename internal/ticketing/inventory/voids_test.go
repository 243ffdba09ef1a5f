package inventory

import (
	"testing"

	"github.com/palomar-seats/packlog/reservation"
)

func TestVoidedOperationIDBuysNoSeat(t *testing.T) {
	for name, pay := range listPaymentForms(seatedSection) {
		t.Run(name, func(t *testing.T) {
			h := newVenue(t, 4)
			void := reservation.NewVoid(reservation.NewConfirmReservation(alice).WithOperationID(firstPayment))
			h.expectStatus(reservation.StatusReservationEnded, void)
			h.restartMachine()
			h.expectOK(newHold(selectSeats(seatedSection, 0, 2), alice))
			h.expectPaymentStatus(reservation.StatusReservationEnded, pay(firstPayment)...)
			h.expectCounts(seatedSection, 2, 2, 0)
			h.executeRequest(reservation.LinkEvents(pay(secondPayment)), true)
			h.expectCounts(seatedSection, 2, 0, 2)
			h.expectStatus(reservation.StatusOperationIDConflict, void.WithOperationID(secondPayment))
		})
	}
}

func TestVoidOfAnotherChannelBlocksNoSale(t *testing.T) {
	h, seats := newVenue(t, 4), selectSeats(seatedSection, 0, 1)
	confirmation := reservation.NewConfirm(seats, alice).WithOperationID(firstPayment)
	h.channel = 1
	h.executeRequest([]reservation.Event{reservation.NewVoid(confirmation)}, false)
	h.expectOK(newHold(seats, alice), confirmation)
}

func TestVoidNeedsRulesVersion6(t *testing.T) {
	h := newVenueOfRulesVersion5(t, 0)
	h.expectStatus(reservation.StatusInvalidFlags,
		reservation.NewVoid(reservation.NewConfirmReservation(alice).WithOperationID(firstPayment)))
}
