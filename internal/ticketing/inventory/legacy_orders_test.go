package inventory

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/reservation"
)

func (h *harness) expectOperationIDRequired(event reservation.Event) {
	h.Helper()
	h.expectStatus(reservation.StatusOperationIDRequired, event)
	h.expectOK(event.WithOperationID(carol))
}

func TestConfirmationOfRulesVersion1AppliesOnceAfterARefundOfRulesVersion2(t *testing.T) {
	h, seats := newVenueWithRules(t, wire.RulesVersion1), selectSeats(seatedSection, 0, 1)
	h.sellSeats(seats, alice)
	h.startRulesVersion2()
	h.expectOK(newHold(selectSeats(seatedSection, 1, 1), alice), reservation.NewRefund(seats, alice))
	h.startRulesVersion3()
	h.upgradeRules()
	h.expectOperationIDRequired(reservation.NewConfirmReservation(alice))
}

// TestRunsOfUnrecognizedRedeliveriesHaveEqualStates shows that both runs leave the same state.
func TestLossThatMayBeOfRulesVersion1RequiresAnOperationID(t *testing.T) {
	for _, isExchanged := range []bool{false, true} {
		h := newVenueWithRules(t, wire.RulesVersion1)
		h.replaceRefundedSeat(isExchanged)
		h.upgradeRules()
		h.expectOperationIDRequired(reservation.NewRefundReservation(alice))
	}
}

func TestRefundOfRulesVersion1InADeletedShowAppliesOnce(t *testing.T) {
	h, seats := newVenueWithRules(t, wire.RulesVersion1), selectSeats(seatedSection, 0, 1)
	h.sellSeats(seats, alice)
	// Under these rules, the command that refunds a whole reservation names its seats.
	h.expectOK(reservation.NewRefund(seats, alice))
	h.closeAndDeleteShow(0)
	h.finishReclamation()
	h.upgradeRules()
	h.expectOK(reservation.NewCreateShow(1, 0), reservation.NewCreatePool(1, 0, 10))
	newID := h.makeDatedID(1, 0)
	for _, id := range []reservation.ID{alice, bob, newID} {
		h.sellSeats(otherShowSeats, id)
	}
	h.expectOperationIDRequired(reservation.NewRefundReservation(alice))
	h.expectOK(reservation.NewRefundReservation(bob).WithShow(1), reservation.NewRefundReservation(newID))
}

func TestClusterOfRulesVersion3KeepsWholeOrdersWithoutAnOperationID(t *testing.T) {
	h := newVenueWithRules(t, wire.RulesVersion3)
	h.sellSeats(selectSeats(seatedSection, 0, 2), alice)
	h.expectOK(reservation.NewRefund(selectSeats(seatedSection, 0, 1), alice), reservation.NewCreateShow(1, 0))
	h.closeAndDeleteShow(1)
	h.upgradeRules()
	h.expectOK(reservation.NewRefundReservation(alice), newHold(selectSeats(seatedSection, 0, 1), bob),
		reservation.NewConfirmReservation(bob), reservation.NewRefundReservation(bob))
}
