package inventory

import (
	"fmt"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/reservation"
)

var (
	presale    = reservation.Class{Allocation: reservation.ClassName{'p'}}
	gold       = reservation.Class{PriceLevel: reservation.ClassName{'g'}}
	silver     = reservation.Class{PriceLevel: reservation.ClassName{'s'}}
	accessible = reservation.Class{IsAccessible: true}
)

func (h *harness) expectSeat(expected uint32, event reservation.Event) {
	h.Helper()
	if actual := h.expectStatus(reservation.StatusOK, event).Seat; actual != expected {
		h.Fatalf("seat = %d, expected %d", actual, expected)
	}
}

func TestSeatsReturnToTheirAllocation(t *testing.T) {
	forEachKind(t, func(t *testing.T, section uint32) {
		h, seats := newVenue(t, 2), selectSeats(section, 0, 2)
		assignment, publicStatus := reservation.NewSetSeatClass(seats, presale, false), reservation.StatusClassMismatch
		if section == poolSection {
			assignment = reservation.NewSetAllocationCapacity(0, section, presale.Allocation, 2)
			publicStatus = reservation.StatusSoldOut
		}
		h.expectOK(assignment)
		h.expectStatus(reservation.StatusRepeated, assignment)
		h.expectStatus(reservation.StatusSalePaused, newHold(seats, alice).WithClass(presale))
		h.expectOK(reservation.NewSetAllocationState(0, presale.Allocation, reservation.SaleOpen))
		for attempt, freeSeats := range []func(){
			func() { h.expectOK(reservation.NewRelease(seats, alice)) },
			func() { h.advanceTime(time.Minute) },
			func() {
				h.expectOK(reservation.NewConfirm(seats, alice), reservation.NewTransfer(seats, alice, carol, carol),
					reservation.NewRefund(seats, carol))
			},
		} {
			h.expectOK(newHold(seats, alice).WithClass(presale).WithAttempt(uint32(attempt)))
			freeSeats()
			h.restartMachine()
			h.expectStatus(publicStatus, newHold(selectSeats(section, 0, 1), bob))
		}
		h.expectOK(reservation.NewMoveAllocation(0, section, presale.Allocation, reservation.PublicAllocation))
		h.expectOK(newHold(seats, bob))
		h.verifyDeletionFreesEverything()
	})
}

func TestBestAvailableTakesAccessibleSeatsOnlyOnRequest(t *testing.T) {
	h, hold := newVenue(t, 4), reservation.NewHoldBestAvailable(0, seatedSection, 2, alice, alice, 60)
	h.expectOK(reservation.NewSetSeatClass(selectSeats(seatedSection, 0, 2), accessible, true))
	h.expectSeat(2, hold)
	h.expectStatus(reservation.StatusReservationConflict, hold.WithClass(accessible))
	hold.Seat++
	h.expectStatus(reservation.StatusTemporarilyHeld, hold)
	h.expectSeat(0, hold.WithClass(accessible))
}

// The blocks cross the boundaries of a slot group and of a search span, in a section that has moved its slots.
func TestFilteredSearchIsRepeatedAfterARepricing(t *testing.T) {
	h := newHarness(t, Limits{MaxSeatCount: 4096})
	h.expectOK(reservation.NewCreateShow(0, 0), reservation.NewCreateSection(0, 0, 100),
		reservation.NewSetSeatClass(selectSeats(0, 62, 5), gold, false),
		reservation.NewSetCapacity(0, 0, 2*spanSize+50),
		reservation.NewSetSeatClass(selectSeats(0, spanSize-1, 4), gold, false),
		reservation.NewSetSeatClass(selectSeats(0, 2*spanSize+44, 6), gold, false))
	hold := reservation.NewHoldBestAvailable(0, 0, 4, alice, alice, 60).WithClass(gold)
	for lineIndex, expected := range []uint32{spanSize - 1, 2*spanSize + 44, 62} {
		hold.Seat = uint32(lineIndex)
		h.expectSeat(expected, hold)
	}
	h.expectOK(reservation.NewSetSeatClass(selectSeats(0, 62, 5), silver, false))
	h.expectStatus(reservation.StatusRepeated, hold)
	h.expectStatus(reservation.StatusReservationConflict, hold.WithClass(silver))
}

func TestClassesAreLimited(t *testing.T) {
	h, seat := newHarness(t, Limits{MaxSeatCount: 1 << 17}), selectSeats(0, 0, 1)
	h.expectOK(reservation.NewCreateShow(0, 0), reservation.NewCreateSection(0, 0, 1),
		reservation.NewCreatePool(0, 1, 1),
		reservation.NewCreateSection(0, 2, reservation.MaxClassifiedCapacity+1))
	for number := range byte(reservation.MaxPriceLevelCount) {
		allocation := reservation.ClassName{1 + number%(reservation.MaxAllocationCount-1)}
		class := reservation.Class{Allocation: allocation, PriceLevel: reservation.ClassName{1 + number}}
		h.expectOK(reservation.NewSetSeatClass(seat, class, false), reservation.NewScanClasses(seat))
	}
	for _, event := range []reservation.Event{
		reservation.NewSetSeatClass(seat, presale, false), reservation.NewSetSeatClass(seat, gold, false),
		reservation.NewSetAllocationCapacity(0, 1, presale.Allocation, 1),
	} {
		h.expectStatus(reservation.StatusClassLimitExceeded, event)
	}
	h.expectStatus(reservation.StatusInvalidValue, reservation.NewSetSeatClass(selectSeats(2, 0, 1), accessible, true))
	h.expectStatus(reservation.StatusInvalidValue,
		reservation.NewSetCapacity(0, 0, reservation.MaxClassifiedCapacity+1))
	hold := reservation.NewHoldBestAvailable(0, 2, 1, alice, alice, 60)
	h.expectStatus(reservation.StatusSoldOut, hold.WithClass(accessible))
	h.verifyDeletionFreesEverything()
}

func TestCustomerLimitSpansAGroupAndCountsTransfers(t *testing.T) {
	for _, customerID := range []reservation.ID{alice, {}} {
		h := newHarness(t, Limits{MaxSeatCount: 1024})
		var holds []reservation.Event
		for show := range uint32(3) {
			h.expectOK(reservation.NewCreateShow(show, 3).WithAnonymousHolds(true),
				reservation.NewCreatePool(show, 0, 10),
				reservation.NewSetLimitScope(show, reservation.LimitScope{Group: 7 + show/2, CountsTransfers: true}))
			seats := reservation.Seats{Show: show, Quantity: 2}
			holds = append(holds, reservation.NewHold(seats, alice, customerID, 60))
		}
		seats := selectSeats(0, 0, 2)
		h.expectOK(holds[0], holds[2], reservation.NewConfirm(seats, alice))
		h.expectStatus(reservation.StatusCustomerLimitExceeded, holds[1])
		h.expectOK(reservation.NewTransfer(seats, alice, bob, bob))
		h.expectStatus(reservation.StatusCustomerLimitExceeded, holds[1])
		h.expectStatus(reservation.StatusShowInUse, reservation.NewSetLimitScope(0, reservation.LimitScope{}))
		h.closeAndDeleteShow(0)
		h.expectOK(holds[1], reservation.NewHold(reservation.Seats{Show: 1, Quantity: 3}, carol, bob, 60))
		h.verifyDeletionFreesEverything()
	}
}

// BenchmarkFilteredSearch holds and releases the only gold seats, which are the last of their section, or finds
// them held.
func BenchmarkFilteredSearch(b *testing.B) {
	for _, capacity := range []uint32{500, reservation.MaxClassifiedCapacity} {
		for _, isRejected := range []bool{false, true} {
			b.Run(fmt.Sprintf("seats=%d/rejected=%t", capacity, isRejected), func(b *testing.B) {
				m, seats := newBenchmarkMachine(b), selectSeats(0, capacity-4, 4)
				m.addRequest(reservation.NewCreateShow(0, 0), reservation.NewCreateSection(0, 0, capacity),
					reservation.NewSetSeatClass(seats, gold, false))
				if isRejected {
					m.addRequest(reservation.NewHold(seats, bob, bob, reservation.MaxTimeoutSeconds))
				}
				for requestCount := 1; b.Loop(); requestCount++ {
					m.addRequest(reservation.NewHoldBestAvailable(0, 0, 4, alice, alice, 60).WithClass(gold),
						reservation.NewRelease(seats, alice))
					if requestCount%100 == 0 {
						m.executePrepare()
					}
				}
			})
		}
	}
}
