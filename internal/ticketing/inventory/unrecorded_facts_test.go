package inventory

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/reservation"
)

// These tests assert the table "What earlier releases did not record" of docs/guide/upgrade.md.

func TestSaleThatEndedUnderRulesVersion0LeavesItsIDUsable(t *testing.T) {
	h, seats := newVenueWithRules(t, wire.RulesVersion1), selectSeats(seatedSection, 0, 1)
	h.beginVersion0Prepare(0)
	h.sellSeats(seats, alice)
	h.expectOK(reservation.NewRefund(seats, alice))
	h.upgradeRules()
	h.expectOK(newHold(seats, alice))
}

func TestShowDeletedUnderRulesVersion1LeavesItsIDUsable(t *testing.T) {
	h := newVenueWithRules(t, wire.RulesVersion1)
	h.closeAndDeleteShow(0)
	h.finishReclamation()
	h.upgradeRules()
	h.expectOK(reservation.NewCreateShow(0, 0))
}

func TestOperationIDOfRulesVersion2IgnoresUnrecordedFields(t *testing.T) {
	h := newVenueWithRules(t, wire.RulesVersion2)
	transfer := h.transferAndRefundSeat(bob)
	h.upgradeRules()
	transfer.CustomerID = carol
	h.expectStatus(reservation.StatusAlreadyApplied, transfer)
}

func TestHoldRetryOfRulesVersion2ConflictsAfterAHigherHoldLimit(t *testing.T) {
	h := newVenueWithRules(t, wire.RulesVersion2)
	hold := newHold(selectSeats(seatedSection, 0, 2), alice)
	hold.TimeoutSeconds = 0
	h.expectOK(reservation.NewSetHoldLimit(0, 600), hold)
	h.upgradeRules()
	h.expectStatus(reservation.StatusRepeated, hold)
	h.expectOK(reservation.NewSetHoldLimit(0, 1200))
	h.expectStatus(reservation.StatusReservationConflict, hold)
}

func TestSaleOfRulesVersion2MatchesCollidingUserData(t *testing.T) {
	h, seats := newVenueWithRules(t, wire.RulesVersion2), selectSeats(seatedSection, 0, 1)
	hold, otherHold := newHold(seats, alice), newHold(seats, alice)
	hold.UserData, otherHold.UserData = h.findCollidingUserData()
	h.expectOK(hold, setUserData(reservation.NewConfirm(seats, alice), "payment"))
	h.upgradeRules()
	h.expectStatus(reservation.StatusRepeated, hold)
	h.expectStatus(reservation.StatusReservationConflict, setUserData(hold, "no collision"))
	h.expectStatus(reservation.StatusRepeated, otherHold)
}
