package inventory

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/reservation"
)

var goldLevel, silverLevel = reservation.ClassName{'g'}, reservation.ClassName{'s'}

// newPricedShow returns show 0 with sections whose first half is gold and whose second half is silver.
func newPricedShow(t *testing.T, rulesVersion wire.RulesVersion, sectionCount, capacity uint32) *harness {
	h := &harness{
		TB: t, now: startTime, chunkSize: 1024, rulesVersion: rulesVersion, chunks: map[uint64][]byte{},
		seats: map[seatOfReservation]Change{},
	}
	h.openMachine(Limits{MaxSeatCount: 1 << 16, MaxSectionCount: 512, SweepBudget: 1})
	t.Cleanup(func() { h.store.Close() })
	h.advanceTime(0)
	h.expectOK(reservation.NewCreateShow(0, 0))
	for section := range sectionCount {
		h.expectOK(reservation.NewCreateSection(0, section, capacity))
		for half, name := range []reservation.ClassName{goldLevel, silverLevel} {
			seats := selectSeats(section, uint32(half)*capacity/2, uint16(capacity/2))
			h.expectOK(reservation.NewSetSeatClass(seats, reservation.Class{PriceLevel: name}, false))
		}
	}
	return h
}

func newShowHold(quantity uint16, id reservation.ID) reservation.Event {
	return reservation.NewHoldInShow(0, quantity, id, id, 60)
}

func (h *harness) expectSectionSeat(status reservation.Status, section, seat uint32, event reservation.Event) {
	h.Helper()
	if result := h.expectStatus(status, event); result.GetSection() != section || result.Seat != seat {
		h.Fatalf("section %d and seat %d, expected %d and %d", result.GetSection(), result.Seat, section, seat)
	}
}

func TestHoldInShowUsesTheStateOfRulesVersion3(t *testing.T) {
	h := newPricedShow(t, wire.RulesVersion3, 2, 4)
	earlier := reservation.NewHoldBestAvailableInSections(0, []uint32{0}, 2, alice, alice, 60)[0]
	h.expectOK(earlier.WithClass(reservation.Class{PriceLevel: goldLevel}))
	h.expectStatus(reservation.StatusInvalidOperation, newShowHold(2, bob))
	h.rulesVersion = 0
	h.restartMachine()
	h.expectSectionSeat(reservation.StatusRepeated, 0, 0, newShowHold(2, alice).WithPriceLevels(goldLevel))
	h.expectSectionSeat(reservation.StatusOK, 1, 0, newShowHold(2, bob).WithPriceLevels(goldLevel))
	h.expectStatus(reservation.StatusTemporarilyHeld, newShowHold(2, carol).WithPriceLevels(goldLevel))
}

func TestRetryOfAHoldInShowIgnoresLaterRankingsAndClasses(t *testing.T) {
	h, ranking := newPricedShow(t, 0, 3, 4), reservation.SectionRanking{Group: goldLevel}
	hold := newShowHold(2, alice).WithPriceLevels(goldLevel).WithSectionGroup(goldLevel)
	h.expectStatus(reservation.StatusSectionNotFound, hold)
	h.expectOK(reservation.NewSetSectionRanking(0, 2, ranking))
	h.expectSectionSeat(reservation.StatusOK, 2, 0, hold)
	h.expectOK(reservation.NewSetSectionRanking(0, 2, reservation.SectionRanking{}),
		reservation.NewSetSectionRanking(0, 1, ranking),
		reservation.NewSetSeatClass(selectSeats(2, 0, 2), reservation.Class{PriceLevel: silverLevel}, false))
	h.expectSectionSeat(reservation.StatusRepeated, 2, 0, hold)
	h.advanceTime(time.Minute)
	h.expectStatus(reservation.StatusReservationEnded, hold)
	h.expectSectionSeat(reservation.StatusOK, 1, 0, hold.WithAttempt(1))
}

func TestHoldInShowSkipsASectionWithOnlyItsOwnExpiredSeats(t *testing.T) {
	h, hold := newPricedShow(t, 0, 2, 4), newShowHold(2, alice).WithPriceLevels(goldLevel)
	h.expectOK(hold)
	h.advanceTime(time.Minute)
	hold.Seat = 1
	h.expectStatus(reservation.StatusReservationConflict, hold.WithSectionRange(0, 0))
	h.expectSectionSeat(reservation.StatusOK, 1, 0, hold)
}

func TestMassExpiryRefreshesOnlyTheSearchedSection(t *testing.T) {
	const sectionCount = 200
	h := newPricedShow(t, 0, sectionCount, 2*groupSize)
	for number := range 2 * sectionCount {
		h.expectOK(newShowHold(groupSize, computeDigest(fmt.Append(nil, number))))
	}
	h.advanceTime(0) // Uses up the sweep's share for the holds.
	h.expectStatus(reservation.StatusTemporarilyHeld, newShowHold(2, alice))
	h.advanceTime(time.Minute)
	h.expectSectionSeat(reservation.StatusOK, 100, groupSize,
		newShowHold(2, alice).WithPriceLevels(silverLevel).WithSectionRange(100, 150))
	refreshedCount := 0
	for _, indexed := range h.machine.seatIndex.sections[1:] {
		refreshedCount += int(toBit(indexed.getCounters()[0].free != 0))
	}
	if refreshedCount != 2 {
		t.Errorf("%d sections have free seats in the index, expected the swept and the searched one", refreshedCount)
	}
}

func TestReadAtTheTimeOfADiscardedStateFreesNoSeat(t *testing.T) {
	h := newPricedShow(t, 0, 1, 4)
	h.expectOK(newShowHold(4, alice))
	h.machine.now += 120 // Of a prepare that the replica rolls back.
	h.machine.ReloadState()
	h.machine.ReadShowCounts(0)
	h.advanceTime(0)
	h.expectStatus(reservation.StatusTemporarilyHeld, newShowHold(4, bob))
}

func TestEverySetOfPriceLevelsIsDecoded(t *testing.T) {
	var indexed indexedNames
	names := make([]reservation.ClassName, reservation.MaxPriceLevelCount)
	for index := range names {
		copy(names[index][:], fmt.Sprint([]string{"P", "\u00e9", "e\u0301"}[index%3], index))
	}
	indexed.names[nameKindPriceLevel] = names
	for random, count := rand.New(rand.NewPCG(1, 1)), 0; count < 200; count++ {
		expected, chosen := random.Uint64()&^1, []reservation.ClassName{}
		for index, name := range slices.Backward(names) {
			if expected>>(index+1)&1 != 0 {
				chosen = append(chosen, name)
			}
		}
		event := newShowHold(1, alice).WithPriceLevels(chosen...)
		if actual, exists := indexed.findPriceLevels(event.OperationID); !exists || actual != expected {
			t.Fatalf("levels = %x, %t, expected %x", actual, exists, expected)
		}
		event = event.WithPriceLevels(append(chosen, goldLevel)...)
		if _, exists := indexed.findPriceLevels(event.OperationID); exists {
			t.Fatalf("the set %x with an unknown name exists", expected)
		}
	}
}
