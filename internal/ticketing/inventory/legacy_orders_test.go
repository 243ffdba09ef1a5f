package inventory

import (
	"bytes"
	"maps"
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

// The only remaining record of wire.RulesVersion1 is a loss that indexVersion1Losses has not marked.
func TestUnmarkedLossShowsThatADeletedShowMayHaveRefundsOfRulesVersion1(t *testing.T) {
	h := newVenueWithRules(t, wire.RulesVersion1)
	deletedSeats := reservation.Seats{Show: 2, Quantity: 1}
	h.expectOK(reservation.NewCreateShow(2, 0), reservation.NewCreateSection(2, 0, 10))
	h.sellSeats(deletedSeats, bob)
	h.expectOK(reservation.NewRefund(deletedSeats, bob))
	h.replaceRefundedSeat(false)
	h.closeAndDeleteShow(2)
	h.finishReclamation()
	h.upgradeRules()
	h.sellSeats(selectSeats(seatedSection, 7, 1), bob)
	h.expectOperationIDRequired(reservation.NewRefundReservation(bob))
}

func TestLossesOfRulesVersion3AreNoRecordsOfRulesVersion1(t *testing.T) {
	h := newVenueWithRules(t, wire.RulesVersion3)
	seat := selectSeats(seatedSection, 0, 1)
	h.sellSeats(seat, alice)
	h.expectChain(reservation.StatusOK, newExchange(seat, seat, alice)...)
	h.expectOK(reservation.NewRefund(seat, alice))
	h.expectOK(reservation.NewCreateShow(1, 0), reservation.NewCreatePool(1, 0, 10), reservation.NewCreateShow(2, 0))
	h.sellAndRefundSeat(otherShowSeats, carol, false)
	h.expectOK(reservation.NewHoldBestAvailable(0, seatedSection, 2, bob, bob, 0),
		reservation.NewConfirmReservation(bob), reservation.NewRefundReservation(bob))
	h.closeAndDeleteShow(2)
	h.upgradeRules()
	id := reservation.ID{15: 99}
	h.expectOK(newHold(selectSeats(seatedSection, 7, 1), id), reservation.NewConfirmReservation(id))
}

func TestLossThatCannotBeOfASaleOfRulesVersion1RequiresNoOperationID(t *testing.T) {
	for version, executeEvidence := range map[wire.RulesVersion]func(h *harness){
		wire.RulesVersion2: func(h *harness) { h.closeAndDeleteShow(0) },
		wire.RulesVersion3: func(h *harness) {
			h.expectOK(newOrderLine(0, 1, bob), reservation.NewConfirmReservation(bob))
		},
	} {
		h := newVenueWithRules(t, version)
		executeEvidence(h)
		h.expectOK(reservation.NewCreateShow(1, 0), reservation.NewCreateSection(1, 0, 10))
		h.sellSeats(reservation.Seats{Show: 1, Quantity: 3}, alice)
		h.expectOK(reservation.NewRefund(reservation.Seats{Show: 1, Quantity: 1}, alice),
			reservation.NewTransfer(reservation.Seats{Show: 1, Seat: 1, Quantity: 1}, alice, carol, carol))
		h.upgradeRules()
		h.expectOK(newLineOfAlice(1, 0), reservation.NewConfirmReservation(alice))
	}
}

// The whole confirmation would be a redelivery in the first run, and a new call in the second.
func TestRefundedSalesOfRulesVersions1And3HaveEqualStates(t *testing.T) {
	var states [2]map[uint64][]byte
	for index, versions := range [][2]wire.RulesVersion{
		{wire.RulesVersion1, wire.RulesVersion2}, {wire.RulesVersion3, wire.RulesVersion3},
	} {
		h, seats := newVenueWithRules(t, versions[0]), selectSeats(seatedSection, 0, 1)
		h.sellSeats(seats, alice)
		h.rulesVersion = versions[1]
		h.advanceTime(0)
		h.expectOK(newHold(selectSeats(seatedSection, 1, 1), alice), reservation.NewRefund(seats, alice))
		h.rulesVersion = wire.RulesVersion3
		h.advanceTime(0)
		h.restartMachine()
		states[index] = maps.Clone(h.chunks)
		maps.DeleteFunc(states[index], func(_ uint64, data []byte) bool { return len(bytes.Trim(data, "\x00")) == 0 })
		h.upgradeRules()
		h.expectOperationIDRequired(reservation.NewConfirmReservation(alice))
	}
	if len(states[0]) == 0 || !maps.EqualFunc(states[0], states[1], bytes.Equal) {
		t.Error("the checkpoints are empty or differ, expected equal ones")
	}
}
