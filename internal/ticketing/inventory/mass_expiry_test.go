package inventory

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/reservation"
)

// holdPoolTickets makes holdCount holds with the IDs from firstID.
func (h *harness) holdPoolTickets(firstID, holdCount uint32) {
	for index := range holdCount {
		h.expectOK(newHold(selectSeats(poolSection, 0, 1), makeID(firstID+index)))
	}
}

func TestNewHoldsRaiseTheSweepBudgetOnlyWithItsLag(t *testing.T) {
	const expiredCount, newHoldCount, budget = 5000, 200, 256
	h := newHarness(t, Limits{MaxSeatCount: 2 * expiredCount, SweepBudget: budget})
	h.reference = nil
	h.expectOK(reservation.NewCreateShow(0, 0), reservation.NewCreatePool(0, poolSection, 2*expiredCount))
	h.holdPoolTickets(0, expiredCount)
	h.advanceTime(time.Minute)
	for lag, expected := range []int{
		budget / initialSweepBudgetDivisor, budget + newHoldCount, budget + 2*newHoldCount, budget + 3*newHoldCount,
		budget + 3*newHoldCount,
	} {
		h.holdPoolTickets(expiredCount+uint32(lag)*newHoldCount, newHoldCount)
		h.advanceTime(time.Duration(min(lag, 1)) * time.Second)
		// Each leaf takes one unit beside its tickets.
		if actual := len(h.machine.GetChanges()); actual < expected*9/10 || actual > expected+deadlineFanOut {
			t.Errorf("%d holds expired at a lag of %d s, expected about %d", actual, lag, expected)
		}
	}
	h.verifyChanges()
}

func TestSearchFindsUnsweptSeatsBeforeItsLastSectionAndExpiresTheirGroup(t *testing.T) {
	const sectionCount, holdsPerSection = 8, groupSize / 2
	h := newPricedShow(t, 0, sectionCount, 2*groupSize)
	newGoldHold := func(number uint32) reservation.Event {
		return reservation.NewHoldInShow(0, 2, makeID(number), makeID(number), 60).WithPriceLevels(goldLevel)
	}
	h.expectOK(newShowHold(groupSize, makeID(3000)).WithPriceLevels(silverLevel)) // The sweep ends in these tickets.
	for number := range uint32(sectionCount*holdsPerSection - 1) {
		h.expectOK(newGoldHold(number))
	}
	h.advanceTime(time.Minute)
	for number := range uint32(sectionCount * holdsPerSection) {
		expiredCount := h.machine.GetStatistics().ExpiredTicketCount
		section, seat := number/holdsPerSection, 2*(number%holdsPerSection)
		h.expectSectionSeat(reservation.StatusOK, section, seat, newGoldHold(1000+number))
		if actual := h.machine.GetStatistics().ExpiredTicketCount - expiredCount; section == 0 &&
			actual != groupSize*int(toBit(seat == 0)) {
			t.Errorf("the hold of seat %d expired %d tickets, expected the whole group at seat 0", seat, actual)
		}
	}
	h.expectStatus(reservation.StatusTemporarilyHeld, newGoldHold(2000))
	h.verifyChanges()
}
