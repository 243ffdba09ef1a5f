package inventory

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/reservation"
)

func TestExchangeAndRefundOfRulesVersion2AdmitTheFirstWholeOrder(t *testing.T) {
	for name, event := range map[string]reservation.Event{
		"refund": reservation.NewRefundReservation(alice), "confirm": reservation.NewConfirmReservation(alice),
	} {
		t.Run(name, func(t *testing.T) {
			h, seat := newVenueWithRules(t, wire.RulesVersion2), selectSeats(poolSection, 0, 1)
			h.sellSeats(selectSeats(poolSection, 0, 2), alice)
			h.expectChain(reservation.StatusOK, newExchange(seat, seat, alice)...)
			h.expectOK(reservation.NewRefund(seat, alice))
			h.startRulesVersion3()
			if name == "confirm" {
				h.expectOK(newHold(selectSeats(poolSection, 5, 1), alice))
			}
			h.expectOK(event)
		})
	}
}

func (h *harness) startRulesVersion2() {
	h.rulesVersion = wire.RulesVersion2
	h.advanceTime(0)
}

func (h *harness) startRulesVersion3() {
	h.rulesVersion = wire.RulesVersion3
	h.restartMachine()
}

// sellAndRefundSeat has the event count of an exchange between the two, and makes that under wire.RulesVersion2 if
// isExchanged is set.
func (h *harness) sellAndRefundSeat(seat reservation.Seats, id reservation.ID, isExchanged bool) {
	h.sellSeats(seat, id)
	if lookup := reservation.NewLookupShow(seat.Show); isExchanged {
		h.startRulesVersion2()
		h.expectChain(reservation.StatusOK, newExchange(seat, seat, id)...)
	} else {
		h.expectOK(lookup, lookup, lookup)
	}
	h.expectOK(reservation.NewRefund(seat, id))
}

// expectWholeConfirmation holds a seat in the new show 9, and confirms reservation id without naming a show.
func (h *harness) expectWholeConfirmation(expected reservation.Status, id reservation.ID) {
	h.Helper()
	h.executeRequest([]reservation.Event{reservation.NewCreateShow(9, 0), reservation.NewCreatePool(9, 0, 10)}, true)
	h.expectOK(newHold(reservation.Seats{Show: 9, Quantity: 1}, id))
	h.expectStatus(expected, reservation.NewConfirmReservation(id))
}

func TestUpgradeDistinguishesLossesOfRulesVersions1And2(t *testing.T) {
	seat, otherShowSeat := selectSeats(seatedSection, 0, 1), reservation.Seats{Show: 1, Quantity: 1}
	createOtherShow := func(h *harness) {
		h.expectOK(reservation.NewCreateShow(1, 0), reservation.NewCreateSection(1, 0, 10))
	}
	// In each case reservation alice both exchanges and refunds a seat under wire.RulesVersion2.
	for name, test := range map[string]struct {
		hasVersion1Loss bool // Of reservation carol.
		executeRun      func(h *harness)
	}{
		"after a tombstone of version 2": {true, func(h *harness) {
			h.sellAndRefundSeat(seat, bob, false)
			h.sellAndRefundSeat(seat, alice, true)
		}},
		"show created after a deletion": {true, func(h *harness) {
			h.expectOK(reservation.NewCreateShow(2, 0))
			h.closeAndDeleteShow(2)
			createOtherShow(h)
			h.sellAndRefundSeat(otherShowSeat, alice, true)
		}},
		"deletion without records of version 1": {false, func(h *harness) {
			createOtherShow(h)
			h.sellAndRefundSeat(seat, bob, false)
			h.closeAndDeleteShow(1)
			h.sellAndRefundSeat(seat, alice, true)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			h, expected := newVenueWithRules(t, wire.RulesVersion1), reservation.StatusOK
			if test.hasVersion1Loss {
				h.sellAndRefundSeat(seat, carol, false)
				h.sellSeats(selectSeats(seatedSection, 9, 1), reservation.ID{4})
				expected = reservation.StatusOperationIDRequired
			}
			h.startRulesVersion2()
			test.executeRun(h)
			h.startRulesVersion3()
			h.expectWholeConfirmation(reservation.StatusOK, alice)
			h.expectWholeConfirmation(expected, carol)
		})
	}
}

func TestLossOfRulesVersion1IsMarkedAfterAReusedTombstoneIndex(t *testing.T) {
	seat := selectSeats(seatedSection, 0, 1)
	for name, addVersion1Record := range map[string]func(h *harness){
		"ticket": func(h *harness) { h.sellSeats(selectSeats(seatedSection, 9, 1), reservation.ID{4}) },
		"deletion": func(h *harness) {
			h.expectOK(reservation.NewCreateShow(2, 0), reservation.NewDeleteShow(2, false))
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newVenueWithRules(t, wire.RulesVersion1)
			h.expectOK(reservation.NewCreateShow(1, 0), reservation.NewCreateSection(1, 0, 10))
			h.sellAndRefundSeat(otherShowSeats, carol, false)
			h.sellAndRefundSeat(seat, alice, false)
			addVersion1Record(h)
			h.startRulesVersion2()
			h.closeAndDeleteShow(1)
			h.finishReclamation()
			h.sellAndRefundSeat(seat, bob, false)
			h.upgradeRules()
			h.expectWholeConfirmation(reservation.StatusOperationIDRequired, alice)
		})
	}
}

// replaceRefundedSeat leaves reservation alice with seat 1, which it holds under wire.RulesVersion2 beside a hold from
// before its refund of seat 0.
func (h *harness) replaceRefundedSeat(isExchanged bool) {
	earlierSeat, laterSeat := selectSeats(seatedSection, 5, 1), selectSeats(seatedSection, 1, 1)
	h.expectOK(newHold(earlierSeat, alice))
	h.sellAndRefundSeat(selectSeats(seatedSection, 0, 1), alice, isExchanged)
	h.startRulesVersion2()
	h.sellSeats(laterSeat, alice)
	h.expectOK(reservation.NewRelease(earlierSeat, alice))
}
