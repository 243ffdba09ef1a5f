package inventory

import (
	"fmt"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
)

// checkHoldAfterRejectedPurchases rejects twice as many purchases as ended_holds has records. No ID is a UUIDv7.
func checkHoldAfterRejectedPurchases(t *testing.T, rulesVersion wire.RulesVersion) error {
	const recordLimit, firstIDNumber = 1 << 14, 1000
	h := newHarnessWithRules(t, Limits{MaxSeatCount: 1024, MaxEndedHoldCount: recordLimit}, rulesVersion)
	heldSeat, freeSeat := selectSeats(seatedSection, 0, 1), selectSeats(seatedSection, 5, 1)
	h.expectOK(reservation.NewCreateShow(0, 0), reservation.NewCreateSection(0, seatedSection, 1000),
		newHold(heldSeat, bob))
	for index := range uint32(2 * recordLimit) {
		id := makeID(firstIDNumber + index)
		confirmation := reservation.NewConfirmReservation(id).WithOperationID(id)
		h.executeRequest(reservation.LinkEvents([]reservation.Event{newHold(heldSeat, id), confirmation}), true)
	}
	status := h.executeRequest([]reservation.Event{newHold(freeSeat, alice)}, true)[0].Status
	if status == reservation.StatusOK {
		return nil
	}
	h.expectStatus(reservation.StatusStateFull, newHold(freeSeat, alice))
	return fmt.Errorf("a hold of a free seat has status %s, expected %s", status, reservation.StatusOK)
}

func TestKnownBugRejectedPurchasesFillTheTableOfEndedHolds(t *testing.T) {
	require.NoError(t, checkHoldAfterRejectedPurchases(t, wire.RulesVersion4))
	knownbug.ExpectFailure(t, checkHoldAfterRejectedPurchases(t, wire.RulesVersion5))
}
