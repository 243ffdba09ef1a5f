package inventory

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/reservation"
)

func TestUpgradeKeepsTheTombstoneQuota(t *testing.T) {
	h := newHarnessBeforeUpgrade(t, Limits{MaxSeatCount: 256}, wire.RulesVersion1)
	h.reference = nil
	h.expectOK(reservation.NewCreateShow(1, 0), reservation.NewCreateSection(1, 0, 10))
	const refundCount = 100
	for index := range byte(refundCount) {
		id := reservation.ID{1, index, 1}
		h.sellSeats(otherShowSeats, id)
		h.expectOK(reservation.NewRefund(otherShowSeats, id))
	}
	h.upgradeRules()
	h.expectOK(newHold(otherShowSeats, alice))
	if count := h.machine.getUsedCount(reservation.TableTombstones); count != refundCount {
		t.Errorf("%d tombstones count against the limit, expected %d", count, refundCount)
	}
}

func TestWholeConfirmationOfRulesVersion1OutlastsItsTickets(t *testing.T) {
	seats := selectSeats(seatedSection, 0, 1)
	for name, removeTicket := range map[string]func(h *harness){
		"refund":   func(h *harness) { h.expectOK(reservation.NewRefund(seats, alice)) },
		"transfer": func(h *harness) { h.expectOK(reservation.NewTransfer(seats, alice, bob, bob)) },
		"deletion": func(h *harness) { h.closeAndDeleteShow(0) },
	} {
		t.Run(name, func(t *testing.T) {
			h, confirmation := newVenueWithRules(t, wire.RulesVersion1), reservation.NewConfirmReservation(alice)
			h.sellSeats(seats, alice)
			h.upgradeRules()
			removeTicket(h)
			h.expectOK(reservation.NewCreateShow(1, 0), reservation.NewCreatePool(1, 0, 10))
			h.expectOK(newHold(otherShowSeats, alice))
			h.expectStatus(reservation.StatusOperationIDRequired, confirmation)
			h.expectOK(confirmation.WithShow(1), reservation.NewRefundReservation(alice))
		})
	}
}

func TestWholeConfirmationOfRulesVersion1DoesNotApplyAgainInItsShow(t *testing.T) {
	h, seats := newVenueWithRules(t, wire.RulesVersion1), selectSeats(seatedSection, 0, 1)
	h.sellSeats(seats, alice)
	h.upgradeRules()
	h.expectOK(newHold(selectSeats(seatedSection, 1, 1), alice), reservation.NewRefund(seats, alice))
	h.expectStatus(reservation.StatusOperationIDRequired, reservation.NewConfirmReservation(alice).WithShow(0))
}
