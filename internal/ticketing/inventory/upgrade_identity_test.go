package inventory

import (
	"crypto/sha256"
	"encoding/json"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
)

func TestDerivedIDDoesNotRepeatATransferOfRulesVersion1(t *testing.T) {
	for _, show := range []*uint32{nil, new(uint32(0))} {
		h, seats := newVenueWithRules(t, wire.RulesVersion1), selectSeats(seatedSection, 0, 1)
		transfer := reservation.NewTransfer(seats, alice, bob, bob)
		h.sellSeats(seats, alice)
		h.expectOK(transfer, reservation.NewTransfer(seats, bob, alice, alice))
		h.upgradeRules()
		// This is how the transfer command of release 0.3 derives its ID.
		identity, err := json.Marshal([]any{bob, show})
		require.NoError(t, err)
		digest := sha256.Sum256(identity)
		h.expectStatus(reservation.StatusOperationIDRequired, transfer.WithOperationID(reservation.ID(digest[:])))
		h.expectOK(transfer.WithOperationID(carol))
	}
}

func TestWholeOrderOfRulesVersion1DoesNotApplyAgain(t *testing.T) {
	forEachKind(t, func(t *testing.T, section uint32) {
		h := newVenueWithRules(t, wire.RulesVersion1)
		h.sellSeats(selectSeats(section, 0, 1), alice)
		h.expectOK(reservation.NewRefund(selectSeats(section, 0, 1), alice))
		h.sellSeats(selectSeats(section, 1, 2), bob)
		h.expectOK(newHold(selectSeats(section, 5, 1), carol))
		h.upgradeRules()
		h.expectOK(reservation.NewTransfer(selectSeats(section, 1, 1), bob, alice, alice),
			newHold(selectSeats(section, 3, 1), bob))
		for _, event := range []reservation.Event{
			reservation.NewRefundReservation(alice), reservation.NewConfirmReservation(bob),
		} {
			h.expectStatus(reservation.StatusOperationIDRequired, event)
			h.expectOK(event.WithOperationID(carol))
		}
		h.expectOK(reservation.NewRefundReservation(bob), reservation.NewConfirmReservation(carol))
	})
}

func TestExchangedAndRefundedSeatIsNoLossOfRulesVersion1(t *testing.T) {
	h, seat := newVenue(t, 10), selectSeats(seatedSection, 0, 1)
	h.sellSeats(selectSeats(seatedSection, 0, 2), alice)
	h.expectChain(reservation.StatusOK, newExchange(seat, seat, alice)...)
	h.expectOK(reservation.NewRefund(seat, alice), reservation.NewRefundReservation(alice))
}
