package inventory

import (
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/ticketing/referencemodel"
	"github.com/palomar-seats/packlog/reservation"
)

// verifySeatMap compares a map with lookups, which the harness compares with the model.
func (h *harness) verifySeatMap(seatMap *reservation.SeatMap) {
	for _, section := range seatMap.Sections {
		if section.IsPool && h.machine.isSweepDue() {
			continue
		}
		lookup := reservation.NewLookupAvailability(seatMap.Show, section.SectionID)
		result := h.expectStatus(reservation.StatusOK, lookup)
		if result.GetAvailability() != section.Availability {
			h.Fatalf("section = %+v, expected %+v", section, result.GetAvailability())
		}
		for seat := uint32(0); seat < section.Capacity && !section.IsPool; seat++ {
			result := h.expectStatus(reservation.StatusOK, reservation.NewLookup(seatMap.Show, section.SectionID, seat))
			if section.GetState(seat) != result.State {
				h.Fatalf("seat %d is %v in the map, expected %v", seat, section.GetState(seat), result.State)
			}
		}
	}
}

func (h *harness) scanAll(scan ReservationScan) (all []reservation.ListedReservation) {
	for isAtEnd := false; !isAtEnd; {
		var found []reservation.ListedReservation
		scan.Limit = 2
		found, isAtEnd = h.machine.AdvanceScan(&scan, 0)
		all = append(all, found...)
	}
	return all
}

// verifyScans requires that the list of a show has its held and sold seats, and that each customer's list has
// the same reservations.
func (h *harness) verifyScans(seatMap *reservation.SeatMap) {
	ticketCounts := map[uint32]uint32{}
	for _, listed := range h.scanAll(ReservationScan{Show: &seatMap.Show}) {
		for _, listedTicket := range listed.Tickets {
			ticketCounts[listedTicket.SectionID]++
		}
		matchCount := 0
		for _, owned := range h.scanAll(ReservationScan{CustomerID: listed.CustomerID}) {
			matchCount += int(toBit(owned.ReservationID == listed.ReservationID))
			if owned.CustomerID != listed.CustomerID && !listed.CustomerID.IsZero() {
				h.Fatalf("the list of customer %v has %+v", listed.CustomerID, owned)
			}
		}
		if matchCount != 1 {
			h.Fatalf("the list of its customer has %+v %d times, expected once", listed, matchCount)
		}
	}
	for _, section := range seatMap.Sections {
		lookup := reservation.NewLookupAvailability(seatMap.Show, section.SectionID)
		result := h.expectStatus(reservation.StatusOK, lookup)
		if counts := result.GetAvailability(); ticketCounts[section.SectionID] != counts.Held+counts.Sold {
			h.Fatalf("the list has %d tickets of a section with %+v", ticketCounts[section.SectionID], counts)
		}
	}
}

func TestStateReadsMatchTheLookupsAndChangeNothing(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		options := referencemodel.NewRandomGeneratorOptions(random)
		options.SeatsPerSection += random.IntN(3) * 150
		h := newHarness(t, Limits{MaxSeatCount: 16384, ExpiredRetentionSeconds: 2, SweepBudget: 1})
		generator := referencemodel.NewGenerator(random, options)
		h.executeRequest(generator.GenerateSetup(), true)
		previous, _ := h.machine.ReadSeatMap(0)
		for range 10 {
			for range 10 {
				h.executeRequest(generator.GenerateRequest(), true)
			}
			h.advanceTime(0)
			h.advanceTime(time.Second)
			h.store.BeginSnapshot().Finish(true)
			seatMap, _ := h.machine.ReadSeatMap(0)
			h.scanAll(ReservationScan{})
			h.machine.AppendSeatBlocks(0, &reservation.SectionLayout{}, 0, 1000)
			snapshot := h.store.BeginSnapshot()
			snapshot.Finish(true)
			if snapshot.GetChunkCount() != 0 {
				t.Fatalf("seed %d: the reads wrote to %d chunks", seed, snapshot.GetChunkCount())
			}
			h.verifyScans(seatMap)
			h.verifySeatMap(seatMap)
			updated, err := previous.ApplyChanges(seatMap.ComputeChanges(previous))
			require.NoError(t, err)
			if !reflect.DeepEqual(updated, seatMap) {
				t.Fatalf("seed %d: the changes give %+v, expected %+v", seed, updated, seatMap)
			}
			previous = seatMap
		}
	}
}

func BenchmarkReadSeatMap(b *testing.B) {
	h := newLargeHarness(b, Limits{})
	h.executeInPrepares(appendStadiumLife(nil, 0, 50_000))
	for b.Loop() {
		h.machine.ReadSeatMap(0)
	}
}
