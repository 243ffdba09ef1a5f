package inventory

import (
	"bytes"
	"maps"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/reservation"
)

func TestWholeOrderOfRulesVersion1DoesNotApplyInAnotherShow(t *testing.T) {
	h, seats := newVenueWithRules(t, wire.RulesVersion1), selectSeats(seatedSection, 0, 1)
	h.sellSeats(seats, alice)
	// Under these rules, the command that refunds a whole reservation names its seats.
	h.expectOK(reservation.NewRefund(seats, alice))
	h.rulesVersion = wire.RulesVersion2
	h.advanceTime(0)
	h.sellSeats(seats, bob)
	h.expectOK(reservation.NewRefund(seats, bob))
	h.upgradeRules()
	h.closeAndDeleteShow(0)
	h.advanceIdleTime(2 * operationRetention)
	h.expectOK(reservation.NewCreateShow(1, 0), reservation.NewCreatePool(1, 0, 10), newHold(otherShowSeats, alice))
	for _, event := range []reservation.Event{
		reservation.NewConfirmReservation(alice), reservation.NewRefundReservation(alice),
	} {
		h.expectStatus(reservation.StatusOperationIDRequired, event)
		h.expectOK(event.WithShow(1))
	}
	// The refund of bob may have removed a sale of wire.RulesVersion1.
	h.expectOK(newHold(otherShowSeats, bob), newHold(otherShowSeats, carol), reservation.NewConfirmReservation(carol))
	h.expectStatus(reservation.StatusOperationIDRequired, reservation.NewConfirmReservation(bob))
}

func TestChainOfRulesVersion2ConflictsWithSeatsThatItDidNotSell(t *testing.T) {
	selectSeat := func(seat uint32) reservation.Seats { return selectSeats(seatedSection, seat, 1) }
	for name, buildWrites := range map[string]func(number uint32) []reservation.Event{
		"seats": func(seat uint32) []reservation.Event {
			return newExchange(selectSeat(0), selectSeat(5+seat), alice)[1:]
		},
		"pool": func(ticket uint32) []reservation.Event {
			return newExchange(selectSeat(0), selectSeats(poolSection, ticket, 1), alice)[1:]
		},
		"whole confirmation": func(seat uint32) []reservation.Event {
			return []reservation.Event{newHold(selectSeat(5+seat), alice), reservation.NewConfirmReservation(alice)}
		},
		"order line": func(line uint32) []reservation.Event {
			return []reservation.Event{newOrderLine(line, 1, alice), reservation.NewConfirmReservation(alice)}
		},
		"refund": func(seat uint32) []reservation.Event {
			return []reservation.Event{reservation.NewRefund(selectSeat(seat), alice)}
		},
		"transfer": func(seat uint32) []reservation.Event {
			return []reservation.Event{reservation.NewTransfer(selectSeat(seat), alice, bob, bob)}
		},
	} {
		t.Run(name, func(t *testing.T) {
			h, applied := newVenueWithRules(t, wire.RulesVersion2), append(newSeatRefunds(0), buildWrites(1)...)
			h.sellSeats(selectSeats(seatedSection, 0, 3), alice)
			h.expectChain(reservation.StatusOK, applied...)
			h.upgradeRules()
			h.expectChain(reservation.StatusOperationIDConflict, append(newSeatRefunds(0), buildWrites(2)...)...)
			h.expectChain(reservation.StatusAlreadyApplied, applied...)
			h.expectOK(reservation.NewRefundReservation(alice), reservation.NewSetCapacity(0, seatedSection, 2))
			h.expectChain(reservation.StatusAlreadyApplied, applied...)
			h.closeAndDeleteShow(0)
			h.expectChain(reservation.StatusAlreadyApplied, applied...)
		})
	}
}

func TestHoldInAChainWithAnOperationIDAppliesOnce(t *testing.T) {
	h, seats := newVenue(t, 10), selectSeats(seatedSection, 0, 1)
	chain := []reservation.Event{newHold(seats, alice), reservation.NewExtend(seats, alice, 60).WithOperationID(carol)}
	h.expectChainStatus(reservation.StatusOK, chain...)
	h.expectOK(reservation.NewRelease(seats, alice))
	h.expectChain(reservation.StatusAlreadyApplied, chain...)
	h.expectCounts(seatedSection, 10, 0, 0)
}

// transferAndRefundSeat returns its transfer to reservation bob of customerID, which has an operation ID.
func (h *harness) transferAndRefundSeat(customerID reservation.ID) reservation.Event {
	seats := selectSeats(seatedSection, 0, 1)
	transfer := reservation.NewTransfer(seats, alice, bob, customerID).WithOperationID(carol)
	h.sellSeats(seats, alice)
	h.expectOK(transfer, reservation.NewRefund(seats, bob))
	return transfer
}

// After each pair of runs, one request is a redelivery in the first and new in the second. Their states are equal, so
// no rule can answer both correctly.
func TestRunsOfUnrecognizedRedeliveriesHaveEqualStates(t *testing.T) {
	seats, ids := selectSeats(seatedSection, 0, 1), []reservation.ID{alice, bob}
	for name, test := range map[string]struct {
		rulesVersion wire.RulesVersion
		executeRun   func(h *harness, runIndex uint32)
	}{
		"released hold": {wire.RulesVersion3, func(h *harness, runIndex uint32) {
			h.expectOK(newHold(seats, ids[runIndex]), reservation.NewExtend(seats, ids[runIndex], 120),
				reservation.NewRelease(seats, ids[runIndex]))
		}},
		"sale of version 0": {wire.RulesVersion1, func(h *harness, runIndex uint32) {
			h.beginVersion0Prepare(0)
			h.sellSeats(seats, ids[runIndex])
			h.expectOK(reservation.NewRefund(seats, ids[runIndex]))
		}},
		"deleted show": {wire.RulesVersion1, func(h *harness, runIndex uint32) {
			h.expectOK(reservation.NewCreateShow(1+runIndex, 0), reservation.NewDeleteShow(1+runIndex, false))
		}},
		"refund in a deleted show": {wire.RulesVersion1, func(h *harness, runIndex uint32) {
			h.sellSeats(seats, ids[runIndex])
			h.expectOK(reservation.NewRefund(seats, ids[runIndex]))
			h.closeAndDeleteShow(0)
		}},
		"adjacent holds": {wire.RulesVersion1, func(h *harness, runIndex uint32) {
			if runIndex == 0 {
				h.expectOK(newHold(seats, alice), newHold(selectSeats(seatedSection, 1, 1), alice))
				return
			}
			h.beginVersion0Prepare(0)
			h.expectOK(newHold(selectSeats(seatedSection, 0, 2), alice), reservation.NewLookupShow(0))
		}},
		"unconfirmed exchange": {wire.RulesVersion2, func(h *harness, runIndex uint32) {
			h.exchangeWithoutConfirmation(1 + runIndex)
			h.expectOK(reservation.NewReleaseReservation(alice))
		}},
		"refunded confirmation": {wire.RulesVersion1, func(h *harness, runIndex uint32) {
			for index, version := range []wire.RulesVersion{wire.RulesVersion1, wire.RulesVersion2} {
				h.rulesVersion = version
				h.advanceTime(0)
				if uint32(index) == runIndex {
					h.sellSeats(seats, alice)
				}
			}
			h.advanceTime(0) // It resets header.NewHoldCount.
			h.expectOK(reservation.NewRefund(seats, alice))
		}},
		"first loss": {wire.RulesVersion1, func(h *harness, runIndex uint32) {
			if runIndex == 1 {
				h.startRulesVersion2()
			}
			h.sellAndRefundSeat(seats, alice, runIndex == 1)
			h.startRulesVersion2()
		}},
		"replaced seat": {wire.RulesVersion1, func(h *harness, runIndex uint32) {
			if runIndex == 1 {
				h.startRulesVersion2()
			}
			h.replaceRefundedSeat(runIndex == 1)
		}},
		"recipient": {wire.RulesVersion2, func(h *harness, runIndex uint32) { h.transferAndRefundSeat(ids[runIndex]) }},
	} {
		var states [2]map[uint64][]byte
		for runIndex := range states {
			h := newVenueWithRules(t, test.rulesVersion)
			test.executeRun(h, uint32(runIndex))
			h.finishReclamation()
			h.restartMachine()
			maps.DeleteFunc(h.chunks, func(_ uint64, data []byte) bool { return len(bytes.Trim(data, "\x00")) == 0 })
			states[runIndex] = h.chunks
		}
		if len(states[0]) == 0 || !maps.EqualFunc(states[0], states[1], bytes.Equal) {
			t.Errorf("%s: the checkpoints are empty or differ, expected equal ones", name)
		}
	}
}
