package inventory

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/ticketing/referencemodel"
	"github.com/palomar-seats/packlog/reservation"
)

const (
	quotaTicketLimit = 1024
	quotaPoolCount   = 16
)

// newLargePools returns show 0 with pools that each exceed the limit of tickets.
func newLargePools(t *testing.T, rulesVersion wire.RulesVersion) *harness {
	h := newHarnessWithRules(t, Limits{MaxSeatCount: quotaTicketLimit}, rulesVersion)
	h.expectOK(reservation.NewCreateShow(0, 0))
	for pool := range uint32(quotaPoolCount) {
		h.expectOK(reservation.NewCreatePool(0, pool, 2*quotaTicketLimit))
	}
	return h
}

// fillPools requires that the pools of show 0 accept exactly holdCount holds, and confirms the first soldCount.
func (h *harness) fillPools(firstNumber, soldCount, holdCount uint32) {
	h.Helper()
	for index := range holdCount {
		seats, id := reservation.Seats{Section: index % quotaPoolCount, Quantity: 1}, makeID(firstNumber+index)
		h.expectOK(newHold(seats, id))
		if index < soldCount {
			h.expectOK(reservation.NewConfirm(seats, id))
		}
	}
	h.expectFull(reservation.TableTickets, newHold(reservation.Seats{Quantity: 1}, makeID(firstNumber+holdCount)))
}

func TestOnlyShowMayFillTheTicketTable(t *testing.T) {
	newLargePools(t, wire.RulesVersion2).fillPools(0, 0, quotaTicketLimit)
}

func TestPoolsOfOneShowLeaveTicketsToOtherShows(t *testing.T) {
	h := newLargePools(t, wire.RulesVersion2)
	h.expectOK(reservation.NewCreateShow(1, 0), reservation.NewCreatePool(1, 0, 10))
	h.fillPools(0, 100, quotaTicketLimit/2)
	h.advanceTime(2 * time.Minute)
	h.fillPools(1<<16, 0, quotaTicketLimit/2-100)
	h.sellSeats(reservation.Seats{Show: 1, Quantity: 4}, reservation.ID{15: 1})
}

func TestPoolQuotaCountsTheTicketsOfEarlierRules(t *testing.T) {
	h := newLargePools(t, wire.RulesVersion1)
	h.expectOK(reservation.NewCreateShow(1, 0))
	seats, buyer := reservation.Seats{Quantity: 8}, reservation.ID{15: 1}
	h.sellSeats(seats, buyer)
	h.expectOK(newHold(reservation.Seats{Section: 1, Quantity: 4}, reservation.ID{15: 2}))
	h.rulesVersion = wire.RulesVersion2
	h.advanceTime(time.Second)
	h.fillPools(0, 0, quotaTicketLimit/2-12)
	h.expectOK(reservation.NewRefund(seats, buyer))
	h.fillPools(1<<16, 0, 8)
}

func TestPoolTicketCountsEqualTheSumsOfThePools(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 4))
		generator := referencemodel.NewGenerator(random, referencemodel.NewRandomGeneratorOptions(random))
		h := newHarnessWithRules(t, Limits{MaxSeatCount: 8192, SweepBudget: 1}, wire.RulesVersion1)
		events := generator.GenerateSetup()
		for round := range 400 {
			if round == 200 {
				h.rulesVersion = wire.RulesVersion2
			}
			h.advanceTime(time.Duration(random.IntN(4)/3) * time.Second)
			generator.ObserveResults(events, h.executeRequest(events, true))
			events = generator.GenerateRequest()
		}
		counts := h.machine.poolTicketCounts.elements
		expected := make([]uint32, len(counts))
		for _, s := range h.machine.sections.elements {
			if s.IsPool {
				expected[s.Show] += s.HeldCount + s.SoldCount
			}
		}
		if !slices.Equal(counts, expected) {
			t.Fatalf("seed %d: poolTicketCounts = %v, expected %v", seed, counts, expected)
		}
	}
}

func TestPoolsOfSeveralShowsLeaveTicketsToAnother(t *testing.T) {
	const seatCount, floodedShowCount = 1024, 10
	h := newLargeHarness(t, Limits{MaxSeatCount: seatCount})
	h.expectOK(reservation.NewCreateShow(0, 0), reservation.NewCreateSection(0, seatedSection, 10))
	for show := uint32(1); show <= floodedShowCount; show++ {
		h.expectOK(reservation.NewCreateShow(show, 0), reservation.NewCreatePool(show, 0, seatCount))
		for number := range uint32(seatCount) {
			hold := newHold(reservation.Seats{Show: show, Quantity: 1}, makeID(seatCount+number))
			h.executeRequest([]reservation.Event{hold}, false)
		}
	}
	h.expectOK(newHold(selectSeats(seatedSection, 0, 10), alice),
		reservation.NewCreatePool(0, poolSection, 10), newHold(selectSeats(poolSection, 0, 2), bob))
}
