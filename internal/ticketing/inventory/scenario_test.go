package inventory

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/reservation"
)

// The scenarios reproduce failures that users of other ticketing systems have reported.

const (
	seatedSection = 0
	poolSection   = 1
	otherPool     = 2
)

var alice, bob, carol = reservation.ID{1}, reservation.ID{2}, reservation.ID{3}

// newVenue returns show 0 with a seated section and two pools, each of this capacity.
func newVenue(t *testing.T, capacity uint32) *harness {
	h := newHarness(t, Limits{MaxSeatCount: 1024})
	h.expectOK(reservation.NewCreateShow(0, 0), reservation.NewCreateSection(0, seatedSection, capacity),
		reservation.NewCreatePool(0, poolSection, capacity), reservation.NewCreatePool(0, otherPool, capacity))
	return h
}

func selectSeats(section, seat uint32, quantity uint16) reservation.Seats {
	return reservation.Seats{Section: section, Seat: seat, Quantity: quantity}
}

// newHold holds seats for a minute, with id as the reservation and the customer.
func newHold(seats reservation.Seats, id reservation.ID) reservation.Event {
	return reservation.NewHold(seats, id, id, 60)
}

func (h *harness) expectStatus(expected reservation.Status, event reservation.Event) reservation.Result {
	h.Helper()
	result := h.executeRequest([]reservation.Event{event}, true)[0]
	if result.Status != expected {
		h.Fatalf("%v: status = %v, expected %v", event.Operation, result.Status, expected)
	}
	return result
}

func (h *harness) expectOK(events ...reservation.Event) {
	h.Helper()
	for _, event := range events {
		h.expectStatus(reservation.StatusOK, event)
	}
}

func (h *harness) expectCounts(section, free, held, sold uint32) {
	h.Helper()
	result := h.expectStatus(reservation.StatusOK, reservation.NewLookupAvailability(0, section))
	if actual := result.GetAvailability(); actual.Free != free || actual.Held != held || actual.Sold != sold {
		h.Fatalf("availability = %+v, expected %d free, %d held and %d sold", actual, free, held, sold)
	}
}

func (h *harness) sellSeats(seats reservation.Seats, id reservation.ID) {
	h.Helper()
	h.expectOK(newHold(seats, id), reservation.NewConfirm(seats, id))
}

func forEachKind(t *testing.T, runTest func(t *testing.T, section uint32)) {
	t.Run("seated", func(t *testing.T) { runTest(t, seatedSection) })
	t.Run("pool", func(t *testing.T) { runTest(t, poolSection) })
}

func TestLastTicketIsSoldOnce(t *testing.T) {
	h := newVenue(t, 1)
	for section, statuses := range [][2]reservation.Status{
		seatedSection: {reservation.StatusSeatHeld, reservation.StatusSeatSold},
		poolSection:   {reservation.StatusTemporarilyHeld, reservation.StatusSoldOut},
	} {
		seats := selectSeats(uint32(section), 0, 1)
		h.expectOK(newHold(seats, alice))
		h.expectStatus(statuses[0], newHold(seats, bob))
		h.expectOK(reservation.NewConfirm(seats, alice))
		h.expectStatus(statuses[1], newHold(seats, bob))
		h.expectCounts(uint32(section), 0, 0, 1)
	}
}

func TestAvailabilityNeverBecomesNegative(t *testing.T) {
	h := newVenue(t, 2)
	h.expectOK(newHold(selectSeats(poolSection, 0, 1), alice))
	h.expectStatus(reservation.StatusTemporarilyHeld, newHold(selectSeats(poolSection, 0, 2), bob))
	h.expectCounts(poolSection, 1, 1, 0)
}

func TestRepeatedCartLinesCannotExceedCapacity(t *testing.T) {
	h := newVenue(t, 2)
	var cart []reservation.Event
	for line := range uint32(3) {
		cart = append(cart, newHold(selectSeats(poolSection, line, 1), alice))
	}
	results := h.executeRequest(reservation.LinkEvents(cart), false)
	if results[0].Status != reservation.StatusLinkedEventFailed ||
		results[2].Status != reservation.StatusTemporarilyHeld {
		t.Fatalf("results = %+v, expected the third line to fail the chain", results)
	}
	h.expectCounts(poolSection, 2, 0, 0)
}

func TestRetryAfterOutageCompletesTheOrder(t *testing.T) {
	h := newVenue(t, 10)
	order := []reservation.Event{
		newHold(selectSeats(seatedSection, 0, 2), alice), newHold(selectSeats(poolSection, 0, 2), alice),
		reservation.NewHoldBestAvailable(0, seatedSection, 3, alice, alice, 60),
		reservation.NewConfirm(selectSeats(seatedSection, 0, 5), alice),
		reservation.NewConfirm(selectSeats(poolSection, 0, 2), alice),
	}
	for index, event := range order {
		h.expectOK(event)
		h.restartMachine()
		for _, retried := range order[:index+1] {
			h.expectStatus(reservation.StatusRepeated, retried)
		}
	}
	h.expectCounts(seatedSection, 5, 0, 5)
	h.expectCounts(poolSection, 8, 0, 2)
}

func TestLatePaymentFindsTheExpiredHold(t *testing.T) {
	forEachKind(t, func(t *testing.T, section uint32) {
		h, seats := newVenue(t, 2), selectSeats(section, 0, 1)
		h.expectOK(newHold(seats, alice), newHold(selectSeats(section, 1, 1), carol))
		h.advanceTime(time.Minute - time.Nanosecond)
		h.expectOK(reservation.NewConfirm(selectSeats(section, 1, 1), carol))
		h.advanceTime(time.Nanosecond)
		h.sellSeats(seats, bob)
		h.expectStatus(reservation.StatusHoldExpired, reservation.NewConfirm(seats, alice))
		h.expectStatus(reservation.StatusHoldExpired, reservation.NewExtend(seats, alice, 60))
		result := h.expectStatus(reservation.StatusOK, reservation.NewLookupReservation(alice, 0))
		if result.State != reservation.SeatExpired {
			t.Fatalf("state = %v, expected expired", result.State)
		}
		h.advanceTime(time.Hour)
		h.expectStatus(reservation.StatusReservationNotFound, reservation.NewLookupReservation(alice, 0))
		h.expectCounts(section, 0, 0, 2)
	})
}

func TestRefundRestoresCapacityAndCustomerLimit(t *testing.T) {
	forEachKind(t, func(t *testing.T, section uint32) {
		h, seats := newVenue(t, 4), selectSeats(section, 0, 2)
		h.expectOK(reservation.NewSetCustomerLimit(0, 2))
		h.sellSeats(seats, alice)
		otherCart := reservation.NewHold(selectSeats(otherPool, 0, 2), bob, alice, 60)
		h.expectStatus(reservation.StatusCustomerLimitExceeded, otherCart)
		h.expectOK(reservation.NewRefund(seats, alice), otherCart)
		h.expectCounts(section, 4, 0, 0)
	})
}

func TestTransferNeedsNoFreeInventory(t *testing.T) {
	forEachKind(t, func(t *testing.T, section uint32) {
		h, seats := newVenue(t, 2), selectSeats(section, 0, 2)
		h.sellSeats(seats, alice)
		h.expectOK(reservation.NewTransfer(seats, alice, bob, bob))
		h.expectStatus(reservation.StatusRepeated, reservation.NewTransfer(seats, alice, bob, bob))
		h.expectCounts(section, 0, 0, 2)
		h.expectOK(reservation.NewRefund(seats, bob))
	})
}

func TestFullPoolDoesNotAffectOtherSections(t *testing.T) {
	h := newVenue(t, 1)
	h.expectOK(newHold(selectSeats(poolSection, 0, 1), alice))
	h.expectStatus(reservation.StatusCapacityInUse, reservation.NewSetCapacity(0, poolSection, 0))
	results := h.executeRequest([]reservation.Event{newHold(selectSeats(poolSection, 0, 1), bob),
		newHold(selectSeats(otherPool, 0, 1), bob)}, false)
	if results[0].Status != reservation.StatusTemporarilyHeld || results[1].Status != reservation.StatusOK {
		t.Fatalf("results = %+v, expected only the first to fail", results)
	}
}

func TestClosedSaleStillConfirmsReleasesAndRefunds(t *testing.T) {
	forEachKind(t, func(t *testing.T, section uint32) {
		h, first, second := newVenue(t, 3), selectSeats(section, 0, 1), selectSeats(section, 1, 1)
		h.expectOK(newHold(selectSeats(section, 0, 2), alice), reservation.NewSetSaleState(0, reservation.SaleClosed))
		h.expectStatus(reservation.StatusSaleClosed, newHold(selectSeats(section, 2, 1), bob))
		h.expectOK(reservation.NewRelease(first, alice), reservation.NewConfirm(second, alice),
			reservation.NewRefund(second, alice))
		h.expectCounts(section, 3, 0, 0)
	})
}

func TestRemovingWhatTookNoInventoryFreesNone(t *testing.T) {
	h, seats := newVenue(t, 1), selectSeats(poolSection, 0, 1)
	h.sellSeats(seats, alice)
	h.expectStatus(reservation.StatusReservationNotFound, reservation.NewRelease(seats, bob))
	h.expectStatus(reservation.StatusReservationNotFound, reservation.NewRefund(seats, bob))
	h.expectCounts(poolSection, 0, 0, 1)
}

func TestResoldSeatCanBeRefundedAgain(t *testing.T) {
	h, seats := newVenue(t, 1), selectSeats(seatedSection, 0, 1)
	h.sellSeats(seats, alice)
	h.expectOK(reservation.NewRefund(seats, alice))
	h.sellSeats(seats, bob)
	h.expectStatus(reservation.StatusNotOwner, reservation.NewRefund(seats, alice))
	h.expectOK(reservation.NewRefund(seats, bob))
	h.expectCounts(seatedSection, 1, 0, 0)
}

func TestReleaseFreesTheWholeQuantityOnce(t *testing.T) {
	forEachKind(t, func(t *testing.T, section uint32) {
		h, released := newVenue(t, 10), selectSeats(section, 0, 4)
		h.expectOK(newHold(selectSeats(section, 0, 5), alice), reservation.NewRelease(released, alice))
		h.expectStatus(reservation.StatusReservationNotFound, reservation.NewRelease(released, alice))
		h.expectCounts(section, 9, 1, 0)
	})
}

func TestExtensionIsCapped(t *testing.T) {
	h, seats := newVenue(t, 1), selectSeats(seatedSection, 0, 1)
	h.expectOK(reservation.NewSetHoldLimit(0, 100), newHold(seats, alice))
	h.advanceTime(50 * time.Second)
	h.expectStatus(reservation.StatusExtensionLimitExceeded, reservation.NewExtend(seats, alice, 51))
	h.expectOK(reservation.NewExtend(seats, alice, 50))
	h.advanceTime(49 * time.Second)
	h.expectCounts(seatedSection, 0, 1, 0)
	h.advanceTime(time.Second)
	h.expectCounts(seatedSection, 1, 0, 0)
}

func TestBestAvailableAvoidsSingleSeats(t *testing.T) {
	// Each case starts with its blocks at every offset around a boundary of the 64-seat groups.
	for _, quantity := range []uint32{1, 2, 63, 64} {
		for offset := uint32(58); offset < 68; offset++ {
			h := newVenue(t, offset+3*quantity+4)
			for seat := range offset {
				h.expectOK(reservation.NewBlock(selectSeats(seatedSection, seat, 1)))
			}
			// The blocks have quantity+1, quantity+2 and quantity-1 seats.
			second := offset + quantity + 2
			h.expectOK(reservation.NewBlock(selectSeats(seatedSection, second-1, 1)),
				reservation.NewBlock(selectSeats(seatedSection, second+quantity+2, 1)))
			for index, expected := range []uint32{second, offset} {
				id := reservation.ID{byte(index + 1)}
				result := h.expectStatus(reservation.StatusOK, reservation.NewHoldBestAvailable(0, seatedSection,
					uint16(quantity), id, id, 0))
				if result.Seat != expected {
					t.Fatalf("quantity %d, offset %d: seat = %d, expected %d", quantity, offset, result.Seat, expected)
				}
				if quantity <= 2 {
					break // The rest of the second block is large enough too.
				}
			}
		}
	}
}
