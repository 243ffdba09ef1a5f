package inventory

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/ticketing/referencemodel"
	"github.com/palomar-seats/packlog/reservation"
)

// drawPriceLevels returns the events that give most seats of the generator's setup one of its price levels.
func drawPriceLevels(random *rand.Rand, options referencemodel.GeneratorOptions) (events []reservation.Event) {
	for index := range options.ShowCount * options.SectionsPerShow {
		seats := reservation.Seats{Show: uint32(index % options.ShowCount), Section: uint32(index / options.ShowCount)}
		for ; int(seats.Seat) < options.SeatsPerSection; seats.Seat += uint32(seats.Quantity) {
			seats.Quantity = uint16(1 + random.IntN(min(options.SeatsPerSection-int(seats.Seat), groupSize)))
			if level := "\x001122"[random.IntN(5)]; level != 0 {
				class := reservation.Class{PriceLevel: reservation.ClassName{level}}
				events = append(events, reservation.NewSetSeatClass(seats, class, false))
			}
		}
	}
	return events
}

// verifyClassCounts compares appendClassRows with a count of the section's seats, or of a pool's tickets.
func (h *harness) verifyClassCounts(show, sectionID uint32) {
	m := h.machine
	if s, _ := m.findSection(&reservation.Event{Show: show, Section: sectionID}); s == nil {
		return
	}
	rows := m.appendClassRows(nil, m.lastSection)
	type classState struct {
		class reservation.ClassCode
		state reservation.SeatState
	}
	s, actual, expected := m.sections.get(m.lastSection), map[classState]uint32{}, map[classState]uint32{}
	for seat := uint32(0); seat < s.Capacity && !s.IsPool; seat++ {
		expected[classState{m.getSeatClass(s, seat), m.getSlotState(*m.slots.get(s.FirstSlot + seat))}]++
	}
	for index := uint32(1); index <= m.header.get(0).TicketEnd && s.IsPool; index++ {
		if t := m.tickets.get(index); t.Section == m.lastSection && t.Expiry > m.now {
			expected[classState{s.PoolClass | m.getTicketClass(index)&reservation.ClassAllocationMask, t.State}]++
		}
	}
	var capacity uint32
	for _, row := range rows {
		capacity += row.Free + row.Held + row.Sold + row.Blocked
		for offset, count := range []uint32{row.Free * toBit(!s.IsPool), row.Held, row.Sold, row.Blocked} {
			if count != 0 {
				actual[classState{row.Class, reservation.SeatFree + reservation.SeatState(offset)}] = count
			}
		}
	}
	if capacity != s.Capacity || !maps.Equal(actual, expected) {
		h.Fatalf("rows = %+v, expected capacity %d and the counts %v", rows, s.Capacity, expected)
	}
}

// runShowSearches runs random requests, and returns the final checkpoint. Reads and restarts, which build and discard
// the seatIndex, happen only with hasReads.
func runShowSearches(t *testing.T, seed uint64, hasReads bool, counts map[reservation.Status]int) map[uint64][]byte {
	random := rand.New(rand.NewPCG(seed, 1))
	options := referencemodel.NewRandomGeneratorOptions(random)
	options.SectionsPerShow, options.HasShowSearches, options.HasClasses = 1+random.IntN(8), true, seed%4 != 0
	if seed%10 == 1 { // Blocks that span slot groups.
		options.SectionsPerShow, options.SeatsPerSection, options.MaxQuantity = 2, 200, reservation.MaxQuantity
	}
	h := newHarness(t, Limits{
		MaxSeatCount: 16384, ExpiredRetentionSeconds: 1 + random.IntN(6), SweepBudget: 1 + random.IntN(4),
	})
	if !hasReads {
		h.reference = nil
	}
	generator := referencemodel.NewGenerator(random, options)
	h.executeRequest(generator.GenerateSetup(), true)
	if options.HasClasses {
		h.executeRequest(drawPriceLevels(random, options), true)
	}
	for range 250 {
		if random.IntN(10) == 0 {
			h.advanceTime(0) // Uses up the sweep's share for the previous holds.
			h.advanceTime(time.Duration(random.IntN(12)) * time.Second / 4)
		}
		if seed%5 == 2 && random.IntN(15) == 0 {
			h.stepCalendar(wire.StepUncountedGap+wire.StepCause(random.IntN(2)), random.Int64N(6)-2)
		}
		if isDue := random.IntN(100) == 0; isDue && hasReads {
			h.restartMachine()
		} else if isDue {
			h.advanceTime(0)
		}
		events := generator.GenerateRequest()
		results := h.executeRequest(events, random.IntN(10) != 0)
		generator.ObserveResults(events, results)
		for index, result := range results {
			counts[result.Status] += int(toBit(events[index].Operation == reservation.OperationHoldInShow))
		}
		if hasReads && len(events)%2 == 0 {
			h.verifyClassCounts(events[0].Show, events[0].Section)
		}
	}
	h.verifyChanges()
	h.restartMachine()
	chunks := maps.Clone(h.chunks)
	h.verifyDeletionFreesEverything()
	return chunks
}

func TestHoldsInShowMatchModel(t *testing.T) {
	counts := map[reservation.Status]int{}
	for seed := range uint64(200) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { runShowSearches(t, seed, true, counts) })
	}
	t.Log(counts)
	for _, status := range []reservation.Status{
		reservation.StatusOK, reservation.StatusRepeated, reservation.StatusSoldOut, reservation.StatusTemporarilyHeld,
		reservation.StatusNoAdjacentSeats, reservation.StatusCustomerLimitExceeded, reservation.StatusSalePaused,
		reservation.StatusReservationEnded, reservation.StatusReservationConflict, reservation.StatusClassNotFound,
		reservation.StatusSectionNotFound, reservation.StatusInvalidValue, reservation.StatusHoldSuspended,
	} {
		if counts[status] == 0 {
			t.Errorf("no hold in a show had status %v", status)
		}
	}
}

func TestSeatIndexDoesNotAffectTheCheckpoint(t *testing.T) {
	counts := map[reservation.Status]int{}
	for seed := uint64(1); seed < 150; seed += 5 {
		actual, expected := runShowSearches(t, seed, true, counts), runShowSearches(t, seed, false, counts)
		if !maps.EqualFunc(actual, expected, slices.Equal) {
			t.Errorf("seed %d: the checkpoint depends on reads and restarts", seed)
		}
	}
}
