package inventory

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/ticketing/referencemodel"
	"github.com/palomar-seats/packlog/reservation"
)

func TestReadLookupMatchesItsEventAndChangesNothing(t *testing.T) {
	lookups := []reservation.Event{
		reservation.NewLookupShow(0), reservation.NewLookupSaleSettings(0), reservation.NewListSections(0, 0, 1),
		reservation.NewLookupAllocation(0, 1), reservation.NewLookupPriceLevel(0, 1),
	}
	for section := range uint32(6) {
		seats := reservation.Seats{Section: section, Quantity: 4}
		lookups = append(lookups, reservation.NewLookupAvailability(0, section), reservation.NewScanSeats(seats),
			reservation.NewScanClasses(seats))
	}
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		h := newHarness(t, Limits{MaxSeatCount: 16384, ExpiredRetentionSeconds: 2, SweepBudget: 1})
		generator := referencemodel.NewGenerator(random, referencemodel.NewRandomGeneratorOptions(random))
		h.executeRequest(generator.GenerateSetup(), true)
		for range 10 {
			for range 10 {
				h.executeRequest(generator.GenerateRequest(), true)
			}
			h.advanceTime(0)
			h.advanceTime(3 * time.Second)
			h.store.BeginSnapshot().Finish(true)
			results := make([]reservation.Result, len(lookups))
			for index := range lookups {
				results[index] = h.machine.ReadLookup(&lookups[index])
			}
			snapshot := h.store.BeginSnapshot()
			snapshot.Finish(true)
			if snapshot.GetChunkCount() != 0 {
				t.Fatalf("seed %d: the reads wrote to %d chunks", seed, snapshot.GetChunkCount())
			}
			for index, expected := range h.executeRequest(lookups, true) {
				if expected.Sequence = 0; results[index] != expected {
					t.Fatalf("seed %d: lookup %d gave %+v, expected %+v", seed, index, results[index], expected)
				}
			}
		}
	}
}
