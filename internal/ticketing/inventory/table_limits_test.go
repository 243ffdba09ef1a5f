package inventory

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/arraystore"
	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/statestore"
)

// expectFull requires that event is rejected because of table, alone and in a chain.
func (h *harness) expectFull(table reservation.Table, event reservation.Event) {
	h.Helper()
	result := h.expectStatus(reservation.StatusStateFull, event)
	chainResults := h.executeRequest(reservation.LinkEvents([]reservation.Event{event, event}), true)
	if result.GetFullTable() != table || chainResults[0].GetFullTable() != table {
		h.Fatalf("%v: results = %+v and %+v, expected table %v", event.Operation, result, chainResults[0], table)
	}
}

func TestClusterLimitsRejectWithoutEffect(t *testing.T) {
	checkClusterLimits(t, wire.RulesVersion2, time.Minute, 1)
	checkClusterLimits(t, wire.LatestRulesVersion, time.Minute+time.Hour, 0)
}

// checkClusterLimits waits for roundDuration after each hold, and expects expiredCount expired tickets at the end.
func checkClusterLimits(t *testing.T, rulesVersion wire.RulesVersion, roundDuration time.Duration, expiredCount int) {
	h := newLargeHarness(t, Limits{MaxSeatCount: 100, MaxSectionCount: 2, MaxTicketCount: 3, MaxExpiredTicketCount: 1})
	h.rulesVersion = rulesVersion
	h.expectOK(reservation.NewCreateShow(0, 0), reservation.NewCreateShow(1, 0))
	h.expectFull(reservation.TableShows, reservation.NewCreateShow(2, 0))
	h.expectFull(reservation.TableSeats, reservation.NewCreateSection(0, seatedSection, 101))
	h.expectOK(reservation.NewCreateSection(0, seatedSection, 100))
	h.expectOK(reservation.NewCreatePool(0, reservation.MaxSectionID, 10))
	h.expectFull(reservation.TableSections, reservation.NewCreatePool(0, otherPool, 10))
	h.expectFull(reservation.TableSeats, reservation.NewSetCapacity(0, seatedSection, 101))
	for round := range uint32(3) {
		h.expectOK(newHold(selectSeats(seatedSection, 0, 3), makeID(round)))
		h.expectFull(reservation.TableTickets, newHold(selectSeats(seatedSection, 3, 1), makeID(99)))
		h.expectCounts(seatedSection, 97, 3, 0)
		h.advanceTime(roundDuration)
	}
	statistics := h.machine.GetStatistics()
	if statistics.ExpiredTicketCount != expiredCount || statistics.TicketCount != 0 {
		t.Fatalf("statistics = %+v, expected %d expired tickets and no other", statistics, expiredCount)
	}
	h.verifyNoLeak()
}

// A section that shrinks returns its seats, but keeps its slots and its labels.
func TestLimitsOfLabelsAndSlotsBoundShrunkSections(t *testing.T) {
	h := newLargeHarness(t, Limits{MaxSeatCount: 640, MaxSectionCount: 8})
	h.expectOK(reservation.NewCreateShow(0, 0))
	newLabel := func(section, seat uint32) reservation.Event {
		return reservation.NewSetSeatLabel(0, section, seat, reservation.Label{1, byte(seat), byte(seat >> 8)}, false)
	}
	for section := range uint32(4) {
		h.expectOK(reservation.NewCreateSection(0, section, 640))
		for seat := range uint32(648 / 4) {
			h.expectOK(newLabel(section, seat))
		}
		h.expectOK(reservation.NewSetCapacity(0, section, 0))
	}
	h.expectFull(reservation.TableSeatSlots, reservation.NewCreateSection(0, 4, 640))
	h.expectOK(reservation.NewCreateSection(0, 4, 1))
	h.expectFull(reservation.TableLabels, newLabel(4, 0))
	h.verifyDeletionFreesEverything()
}

func TestHighestSectionIDExhaustsNothing(t *testing.T) {
	h := newLargeHarness(t, Limits{})
	for show := range uint32(5000) {
		h.expectOK(reservation.NewCreateShow(show, 0), reservation.NewCreateSection(show, reservation.MaxSectionID, 10))
		h.expectOK(newHold(reservation.Seats{Show: show, Section: reservation.MaxSectionID, Quantity: 1}, makeID(show)))
	}
	if end := h.machine.header.get(0).SectionIndexEnd; end != 0 {
		t.Fatalf("the shows take %d section indexes, expected none", end)
	}
}

func TestSectionIDsInAnyOrderMatchTheModel(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	h := newHarness(t, Limits{MaxSeatCount: 1 << 16})
	h.expectOK(reservation.NewCreateShow(0, 0), reservation.NewCreateShow(1, 0))
	for range 1500 {
		show, section := random.Uint32N(2), random.Uint32N(1<<random.IntN(17))
		creation := reservation.NewCreateSection(show, section, 1+section%7)
		events := []reservation.Event{creation, reservation.NewLookupAvailability(show, random.Uint32N(200))}
		if random.IntN(2) == 0 {
			reservation.LinkEvents(events)
		}
		h.executeRequest(events, true)
	}
	h.expectOK(reservation.NewSetCustomerLimit(0, 4))
	h.verifyDeletionFreesEverything()
}

func TestRaisedLimitsApplyAtOnceAndSurviveARestart(t *testing.T) {
	const seatCount = 6400
	h := newHarness(t, Limits{MaxSeatCount: 100, SeatCountCeiling: 1 << 14, SweepBudget: 4})
	h.reference = nil
	h.expectOK(reservation.NewCreateShow(0, 0))
	creation := reservation.NewCreateSection(0, 0, seatCount)
	raise := reservation.NewRaiseLimit(reservation.TableSeats, seatCount)
	h.executeRequest(reservation.LinkEvents([]reservation.Event{raise, creation, {}}), true)
	h.expectFull(reservation.TableSeats, creation)
	h.expectStatus(reservation.StatusLimitOutOfRange, reservation.NewRaiseLimit(reservation.TableSeats, 99))
	h.expectStatus(reservation.StatusLimitOutOfRange, reservation.NewRaiseLimit(reservation.TableSeats, 1<<14+1))
	h.expectStatus(reservation.StatusInvalidValue, reservation.NewRaiseLimit(200, 1000))
	h.expectOK(raise, creation)
	h.restartMachine()
	h.expectStatus(reservation.StatusRepeated, raise)
	for seat := uint32(0); seat < seatCount; seat += 64 { // Most tickets are beyond the configured table.
		h.expectOK(reservation.NewHold(selectSeats(0, seat, 64), makeID(seat), alice, 60-seat/640))
	}
	h.advanceTime(55 * time.Second)
	h.expectCounts(0, seatCount/2, seatCount/2, 0)
	h.restartMachine()
	h.verifyNoLeak()
	h.verifyChanges()
}

func TestEveryTableCanBeRaisedToItsCeiling(t *testing.T) {
	h := newLargeHarness(t, Limits{MaxSeatCount: 1 << 30, SeatCountCeiling: GetSeatCountCeiling(1 << 30)})
	h.expectOK(reservation.NewCreateShow(0, 0), newLargestSection(0, 10))
	h = newLargeHarness(t, Limits{SeatCountCeiling: GetSeatCountCeiling(1 << 25)})
	for _, table := range slices.Backward(inventoryTables) {
		ceiling := h.machine.ceilings[table]
		h.executeRequest([]reservation.Event{reservation.NewRaiseLimit(table, ceiling)}, true)
		if usage := h.getUsage(table); usage.Limit != ceiling {
			t.Fatalf("usage = %+v, expected the limit %d", usage, ceiling)
		}
	}
	if h.machine.tableLimits != h.machine.ceilings {
		t.Fatalf("limits = %v, expected the ceilings %v", h.machine.tableLimits, h.machine.ceilings)
	}
}

func TestRangeAllocatorNeverOverlapsAndMergesEverything(t *testing.T) {
	const unitCount = 4096
	store, random := arraystore.New(arraystore.Options{}), rand.New(rand.NewPCG(1, 1))
	defer store.Close()
	allocator := newRangeAllocator(&tableFactory{store: (*statestore.Store)(store), undo: &undoLog{}}, unitCount)
	var ranges []groupRange
	var isUsed [unitCount]bool
	var end, usedCount uint32
	for step := 0; step < 20_000 || len(ranges) > 0; step++ {
		if step < 20_000 && usedCount < unitCount/4 {
			length := 1 + random.Uint32N(1<<random.IntN(7))
			first, newEnd, isAllocated := allocator.allocate(length, end)
			if !isAllocated || slices.Contains(isUsed[first:first+length], true) {
				t.Fatalf("step %d: %d units from %d are in use or were refused", step, length, first)
			}
			copy(isUsed[first:], slices.Repeat([]bool{true}, int(length)))
			ranges, end, usedCount = append(ranges, groupRange{first, length}), newEnd, usedCount+length
			continue
		}
		released := &ranges[random.IntN(len(ranges))]
		length := 1 + random.Uint32N(released.Count)
		released.Count -= length
		end, usedCount = allocator.release(released.First+released.Count, length, end), usedCount-length
		clear(isUsed[released.First+released.Count:][:length])
		ranges = slices.DeleteFunc(ranges, func(r groupRange) bool { return r.Count == 0 })
		if end-allocator.getFreeCount() != usedCount {
			t.Fatalf("step %d: end %d with %d free units, expected %d used",
				step, end, allocator.getFreeCount(), usedCount)
		}
	}
	if end != 0 {
		t.Fatalf("end = %d after every release, expected 0", end)
	}
}
