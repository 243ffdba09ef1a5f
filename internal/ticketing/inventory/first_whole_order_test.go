package inventory

import (
	"fmt"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/reservation"
)

func TestKnownBugExchangeAndRefundOfRulesVersion2RejectTheFirstWholeOrder(t *testing.T) {
	for name, event := range map[string]reservation.Event{
		"refund": reservation.NewRefundReservation(alice), "confirm": reservation.NewConfirmReservation(alice),
	} {
		t.Run(name, func(t *testing.T) {
			h, seat := newVenueWithRules(t, wire.RulesVersion2), selectSeats(poolSection, 0, 1)
			h.sellSeats(selectSeats(poolSection, 0, 2), alice)
			h.expectChain(reservation.StatusOK, newExchange(seat, seat, alice)...)
			h.expectOK(reservation.NewRefund(seat, alice))
			h.upgradeRules()
			if name == "confirm" {
				h.expectOK(newHold(selectSeats(poolSection, 5, 1), alice))
			}
			var violation error
			status := h.executeRequest([]reservation.Event{event}, true)[0].Status
			if status == reservation.StatusOperationIDRequired {
				violation = fmt.Errorf("status of the first %v = %v, expected ok", event.Operation, status)
			} else if status != reservation.StatusOK {
				t.Fatalf("status = %v, expected ok or operation_id_required", status)
			}
			knownbug.ExpectFailure(t, violation)
		})
	}
}
