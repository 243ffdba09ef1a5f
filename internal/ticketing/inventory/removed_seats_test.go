package inventory

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/ticketing/referencemodel"
	"github.com/palomar-seats/packlog/reservation"
)

func TestRemovedSeatReturnsBlocked(t *testing.T) {
	for _, capacity := range []uint32{10, 1000} { // The second moves the section's slots.
		h, seat := newVenue(t, 10), selectSeats(seatedSection, 9, 1)
		h.expectOK(reservation.NewBlock(seat), reservation.NewSetCapacity(0, seatedSection, 8))
		h.expectCounts(seatedSection, 8, 0, 0)
		h.expectOK(reservation.NewSetCapacity(0, seatedSection, capacity))
		h.expectCounts(seatedSection, capacity-1, 0, 0)
		h.expectStatus(reservation.StatusSeatBlocked, newHold(seat, alice))
		h.expectOK(reservation.NewUnblock(seat), newHold(seat, alice))
	}
}

// restoreBlockedSeats leaves 8 blocked and then 8 free seats after 64 held ones. The section's first search runs while
// the last 16 are removed.
func (h *harness) restoreBlockedSeats(capacity uint32) {
	h.expectOK(reservation.NewCreateShow(0, 0), reservation.NewCreateSection(0, seatedSection, 80),
		reservation.NewBlock(selectSeats(seatedSection, 64, 8)), reservation.NewSetCapacity(0, seatedSection, 64),
		newOrderLine(0, 64, carol), reservation.NewSetCapacity(0, seatedSection, capacity))
}

func TestSearchSkipsSeatsThatReturnBlocked(t *testing.T) {
	for _, capacity := range []uint32{80, 200} { // The second moves the section's slots.
		h := newHarness(t, Limits{MaxSeatCount: 1024})
		h.restoreBlockedSeats(capacity)
		h.expectSectionSeat(reservation.StatusOK, 0, 72, newShowHold(2, alice))
		if seat := h.expectStatus(reservation.StatusOK, newOrderLine(0, 2, bob)).Seat; seat != 74 {
			t.Errorf("the search took seat %d, expected 74", seat)
		}
	}
}

func TestUpgradeRepairsASectionWhoseBlockedSeatsWereTaken(t *testing.T) {
	h := newHarnessBeforeUpgrade(t, Limits{MaxSeatCount: 1024}, wire.RulesVersion4)
	h.reference = nil
	h.restoreBlockedSeats(80)
	if seat := h.expectStatus(reservation.StatusOK, newOrderLine(0, 2, alice)).Seat; seat != 64 {
		t.Fatalf("rules version 4 took seat %d, expected the blocked seat 64", seat)
	}
	h.expectCounts(seatedSection, 6, 66, 0)
	h.rulesVersion = wire.RulesVersion5
	h.restartMachine()
	h.expectCounts(seatedSection, 8, 66, 0)
	if seat := h.expectStatus(reservation.StatusOK, newOrderLine(0, 8, bob)).Seat; seat != 72 {
		t.Errorf("the search took seat %d, expected 72", seat)
	}
	h.expectCounts(seatedSection, 0, 74, 0)
}

func TestChangingCapacitiesAndBlocksMatchModel(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 2))
			options := referencemodel.NewRandomGeneratorOptions(random)
			options.HasSeatChanges, options.HasShowSearches = true, seed%3 == 0
			if seed%2 == 0 { // Whole slot groups are removed, and searches reach them.
				options.SeatsPerSection, options.MaxQuantity = groupSize+1+random.IntN(groupSize), 40
			}
			h := newHarness(t, Limits{
				MaxSeatCount: 8192, ExpiredRetentionSeconds: 1 + random.IntN(6), SweepBudget: 1 + random.IntN(8),
			})
			generator := referencemodel.NewGenerator(random, options)
			h.executeRequest(generator.GenerateSetup(), true)
			for range 150 {
				h.advanceRandomTime(random)
				events := generator.GenerateRequest()
				generator.ObserveResults(events, h.executeRequest(events, true))
				h.verifyClassCounts(events[0].Show, events[0].Section)
			}
			h.verifyChanges()
		})
	}
}

func TestRepairOfBlockedSeatsResetsTheSearchHints(t *testing.T) {
	h := newHarnessBeforeUpgrade(t, Limits{MaxSeatCount: 8192}, wire.RulesVersion4)
	h.reference = nil
	h.expectOK(reservation.NewCreateShow(0, 0), reservation.NewCreateSection(0, seatedSection, 2*spanSize),
		reservation.NewBlock(selectSeats(seatedSection, 66, 1)), reservation.NewSetCapacity(0, seatedSection, 64),
		newOrderLine(0, 64, carol), reservation.NewSetCapacity(0, seatedSection, 2*spanSize))
	nextFreeSeat := uint32(67)
	for ; nextFreeSeat < spanSize+2*groupSize; nextFreeSeat += 64 { // A hold nearer to the first span resets its hint.
		h.expectOK(reservation.NewBlock(selectSeats(seatedSection, nextFreeSeat, 64)))
	}
	// Rules version 4 takes seats 64 to 66 for a block of three, and records that the first span has no fit for two.
	if seat := h.expectStatus(reservation.StatusOK, newOrderLine(0, 2, alice)).Seat; seat != nextFreeSeat {
		t.Fatalf("rules version 4 took seat %d, expected %d", seat, nextFreeSeat)
	}
	h.rulesVersion = wire.RulesVersion5
	h.restartMachine()
	if seat := h.expectStatus(reservation.StatusOK, newOrderLine(0, 2, bob)).Seat; seat != 64 {
		t.Errorf("the search took seat %d, expected 64", seat)
	}
}
