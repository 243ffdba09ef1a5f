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

func setUserData(event reservation.Event, text string) reservation.Event {
	copy(event.UserData[:], text)
	return event
}

func setCustomer(event reservation.Event, customerID reservation.ID) reservation.Event {
	event.CustomerID = customerID
	return event
}

// expectChain links the events. expected is the status of the event that fails, or else of the last one.
func (h *harness) expectChain(expected reservation.Status, events ...reservation.Event) {
	h.Helper()
	results := h.executeRequest(reservation.LinkEvents(slices.Clone(events)), false)
	results = slices.DeleteFunc(results, func(result reservation.Result) bool {
		return result.Status == reservation.StatusLinkedEventFailed
	})
	if actual := results[len(results)-1].Status; actual != expected {
		h.Fatalf("status of the chain = %v, expected %v", actual, expected)
	}
}

func newExchange(returned, taken reservation.Seats, id reservation.ID) []reservation.Event {
	return []reservation.Event{
		reservation.NewRefund(returned, id), newHold(taken, id), reservation.NewConfirm(taken, id),
	}
}

func TestTransferOfNothingIsRejected(t *testing.T) {
	forEachKind(t, func(t *testing.T, section uint32) {
		h, seats := newVenue(t, 4), selectSeats(section, 0, 1)
		h.sellSeats(seats, alice)
		h.expectOK(reservation.NewRefund(seats, alice))
		h.sellSeats(seats, bob)
		expected := reservation.StatusNotOwner
		if section == poolSection {
			expected = reservation.StatusReservationNotFound
		}
		h.expectStatus(expected, reservation.NewTransfer(seats, alice, bob, bob))
		h.expectStatus(expected, reservation.NewTransfer(seats, carol, bob, bob))
	})
}

func TestPoolTransfersIntoOneReservationAreRenumbered(t *testing.T) {
	h, first := newVenue(t, 4), selectSeats(poolSection, 0, 1)
	h.sellSeats(first, alice)
	h.sellSeats(first, bob)
	for _, status := range []reservation.Status{reservation.StatusOK, reservation.StatusRepeated} {
		for expected, source := range []reservation.ID{alice, bob} {
			seat := h.expectStatus(status, reservation.NewTransfer(first, source, carol, carol)).Seat
			if int(seat) != expected {
				t.Fatalf("ticket number = %d, expected %d", seat, expected)
			}
		}
	}
	h.expectStatus(reservation.StatusReservationConflict, newHold(first, carol))
	// A redelivered refund of ticket 0 must not free a ticket that arrived later.
	h.expectOK(reservation.NewRefund(first, carol))
	h.sellSeats(first, makeID(9))
	h.expectOK(reservation.NewTransfer(first, makeID(9), carol, carol))
	h.expectStatus(reservation.StatusReservationNotFound, reservation.NewRefund(first, carol))
	h.expectCounts(poolSection, 2, 0, 2)
	h.verifyChanges()
}

func TestTransferIsRepeatedOnlyWithItsCustomerAndUserData(t *testing.T) {
	forEachKind(t, func(t *testing.T, section uint32) {
		h, seats := newVenue(t, 4), selectSeats(section, 0, 2)
		transfer := setUserData(reservation.NewTransfer(seats, alice, bob, bob), "gift")
		h.sellSeats(seats, alice)
		h.expectOK(transfer)
		h.expectStatus(reservation.StatusRepeated, transfer)
		h.expectStatus(reservation.StatusCustomerMismatch, setCustomer(transfer, carol))
		h.expectStatus(reservation.StatusReservationConflict, setUserData(transfer, "sale"))
	})
}

func TestRedeliveredTransferDoesNotUndoItsReturn(t *testing.T) {
	h, seats := newVenue(t, 4), selectSeats(seatedSection, 0, 1)
	h.sellSeats(seats, alice)
	h.expectOK(reservation.NewTransfer(seats, alice, bob, bob), reservation.NewTransfer(seats, bob, alice, alice))
	h.expectStatus(reservation.StatusOperationIDRequired, reservation.NewTransfer(seats, alice, bob, bob))
	h.expectOK(reservation.NewTransfer(seats, alice, carol, bob), reservation.NewTransfer(seats, carol, bob, bob))
	h.expectStatus(reservation.StatusNotOwner, reservation.NewTransfer(seats, alice, bob, bob))
}

func TestOtherCustomerCannotUseAReservation(t *testing.T) {
	forEachKind(t, func(t *testing.T, section uint32) {
		h, seats := newVenue(t, 4), selectSeats(section, 0, 1)
		confirmation := reservation.NewConfirm(seats, alice)
		bestAvailable := reservation.NewHoldBestAvailable(0, 0, 2, alice, alice, 60)
		h.expectOK(newHold(seats, alice), bestAvailable)
		for _, event := range []reservation.Event{
			newHold(seats, alice), bestAvailable, confirmation,
			reservation.NewExtend(seats, alice, 90), reservation.NewRelease(seats, alice),
		} {
			h.expectStatus(reservation.StatusCustomerMismatch, setCustomer(event, bob))
		}
		h.expectStatus(reservation.StatusCustomerMismatch, setCustomer(newHold(seats, alice), reservation.ID{}))
		h.expectOK(setCustomer(confirmation, alice))
		for _, event := range []reservation.Event{
			newHold(seats, alice), confirmation, reservation.NewRefund(seats, alice),
		} {
			h.expectStatus(reservation.StatusCustomerMismatch, setCustomer(event, bob))
		}
	})
}

func TestSecondPaymentIsRejected(t *testing.T) {
	forEachKind(t, func(t *testing.T, section uint32) {
		h, seats := newVenue(t, 4), selectSeats(section, 0, 2)
		hold, confirmation := setUserData(newHold(seats, alice), "cart-A"), reservation.NewConfirm(seats, alice)
		h.expectOK(hold)
		h.expectStatus(reservation.StatusReservationConflict, setUserData(hold, "cart-B"))
		h.expectOK(setUserData(reservation.NewConfirm(selectSeats(section, 1, 1), alice), "payment-A"))
		h.expectStatus(reservation.StatusAlreadyConfirmed, setUserData(confirmation, "payment-B"))
		h.expectOK(setUserData(confirmation, "payment-A"))
		h.expectStatus(reservation.StatusAlreadyConfirmed, setUserData(confirmation, "payment-B"))
		h.expectStatus(reservation.StatusReservationConflict, setUserData(hold, "cart-B"))
		h.expectChain(reservation.StatusRepeated, hold, setUserData(confirmation, "payment-A"), confirmation)
	})
}

func TestSmallerHoldIsNotARetry(t *testing.T) {
	forEachKind(t, func(t *testing.T, section uint32) {
		h := newVenue(t, 10)
		h.expectOK(newHold(selectSeats(section, 0, 5), alice), newHold(selectSeats(section, 5, 2), alice))
		h.expectStatus(reservation.StatusReservationConflict, newHold(selectSeats(section, 0, 3), alice))
		h.expectStatus(reservation.StatusReservationConflict, newHold(selectSeats(section, 4, 1), alice))
		h.expectStatus(reservation.StatusRepeated, newHold(selectSeats(section, 0, 5), alice))
		h.expectStatus(reservation.StatusRepeated, newHold(selectSeats(section, 5, 2), alice))
	})
}

func TestRestOfALargerHoldIsNotPartOfARetry(t *testing.T) {
	forEachKind(t, func(t *testing.T, section uint32) {
		// Of a hold of seats 0 to 2 one end remains, and seat 1 is held again on its own.
		for _, firstSeats := range []struct{ released, retried uint32 }{{1, 0}, {0, 1}} {
			h := newVenue(t, 10)
			h.expectOK(newHold(selectSeats(section, 0, 3), alice),
				reservation.NewRelease(selectSeats(section, firstSeats.released, 2), alice),
				newHold(selectSeats(section, 1, 1), alice).WithAttempt(1))
			h.expectStatus(reservation.StatusReservationConflict,
				newHold(selectSeats(section, firstSeats.retried, 2), alice))
			h.expectStatus(reservation.StatusRepeated, newHold(selectSeats(section, 1, 1), alice))
		}
	})
}

func TestRedeliveredPurchaseNeverSellsAgain(t *testing.T) {
	forEachKind(t, func(t *testing.T, section uint32) {
		// The two orders lie on both sides of a boundary of the tombstones' 64-seat words.
		h, refunded, transferred := newVenue(t, 200), selectSeats(section, 62, 4), selectSeats(section, 127, 2)
		h.sellSeats(refunded, alice)
		h.sellSeats(transferred, bob)
		h.expectOK(reservation.NewRefund(selectSeats(section, 64, 2), alice))
		h.expectOK(reservation.NewTransfer(transferred, bob, carol, carol), reservation.NewRefund(transferred, carol))
		h.expectStatus(reservation.StatusReservationEnded, newHold(selectSeats(section, 65, 1), alice))
		h.sellSeats(selectSeats(section, 66, 1), alice) // A partial refund leaves the other seats available.
		h.expectOK(reservation.NewRefund(selectSeats(section, 62, 2), alice))
		h.advanceTime(1000 * time.Hour)
		h.restartMachine()
		h.expectChain(reservation.StatusReservationEnded,
			newHold(refunded, alice), reservation.NewConfirm(refunded, alice))
		h.expectStatus(reservation.StatusReservationEnded, newHold(transferred, bob))
		h.expectStatus(reservation.StatusReservationEnded, newHold(selectSeats(section, 0, 1), bob))
		h.expectCounts(section, 199, 0, 1)
	})
}

func TestRedeliveredBestAvailablePurchaseNeverSellsAgain(t *testing.T) {
	h, hold := newVenue(t, 10), reservation.NewHoldBestAvailable(0, seatedSection, 2, alice, alice, 60)
	seats := selectSeats(seatedSection, 0, 2)
	h.sellSeats(selectSeats(poolSection, 0, 1), alice)
	h.expectOK(hold, reservation.NewConfirm(seats, alice), reservation.NewRefund(seats, alice))
	h.expectStatus(reservation.StatusReservationEnded, hold)
	hold.Seat++
	seats.Seat = 2 // The search avoids the refunded seats.
	h.expectOK(hold, reservation.NewConfirm(seats, alice))
	hold.Quantity = 4
	h.expectChain(reservation.StatusOK, reservation.NewRefund(seats, alice), hold)
}

func TestLinkedExchangeKeepsWorking(t *testing.T) {
	forEachKind(t, func(t *testing.T, section uint32) {
		h, first, second := newVenue(t, 10), selectSeats(section, 0, 2), selectSeats(section, 4, 2)
		h.sellSeats(first, alice)
		for round := range uint32(2) {
			h.expectChain(reservation.StatusOK, identifyExchange(newExchange(first, second, alice), 3*round)...)
			h.expectChain(reservation.StatusReservationNotFound, newExchange(first, second, alice)...)
			h.expectStatus(reservation.StatusReservationEnded, newHold(first, alice))
			h.expectChain(reservation.StatusOK, identifyExchange(newExchange(second, first, alice), 3*round+1)...)
			h.expectChain(reservation.StatusOperationIDRequired, newExchange(first, first, alice)...)
			h.expectChain(reservation.StatusOK, identifyExchange(newExchange(first, first, alice), 3*round+2)...)
		}
		larger := selectSeats(section, 0, 3)
		h.expectChain(reservation.StatusOK, identifyExchange(newExchange(first, larger, alice), 6)...)
		h.expectOK(reservation.NewRefund(selectSeats(section, 2, 1), alice))
		h.expectChain(reservation.StatusAlreadyApplied, identifyExchange(newExchange(first, larger, alice), 6)...)
		h.expectChain(reservation.StatusOperationIDRequired, newExchange(first, larger, alice)...)
		h.expectCounts(section, 8, 0, 2)
	})
}

func TestFullTombstoneTableStillRefunds(t *testing.T) {
	h, seats := newHarness(t, Limits{MaxSeatCount: 64, MaxTicketCount: 4}), selectSeats(0, 0, 1)
	h.reference = nil
	h.expectOK(reservation.NewCreateShow(0, 0), reservation.NewCreateSection(0, 0, 10))
	h.sellSeats(seats, makeID(4))
	h.expectOK(reservation.NewRefund(seats, makeID(4)))
	for number := range uint32(4) { // Each refund of these takes two tombstones.
		h.expectOK(reservation.NewHoldBestAvailable(0, 0, 1, makeID(number), bob, 60),
			reservation.NewConfirm(selectSeats(0, number, 1), makeID(number)))
	}
	h.expectStatus(reservation.StatusStateFull, reservation.NewTransfer(seats, makeID(0), makeID(8), bob))
	for number := range uint32(4) {
		h.expectOK(reservation.NewRefund(selectSeats(0, number, 1), makeID(number)))
	}
	h.expectStatus(reservation.StatusStateFull, newHold(seats, makeID(9)))
	for index := range uint32(9) {
		h.machine.deleteTombstone(index + 1)
	}
	h.sellSeats(seats, makeID(0))
}

func TestExpiredLineStaysUntilItIsReleased(t *testing.T) {
	forEachKind(t, func(t *testing.T, section uint32) {
		h, short, long := newVenue(t, 4), selectSeats(section, 0, 1), selectSeats(section, 1, 1)
		h.expectOK(newHold(short, alice), reservation.NewHold(long, alice, alice, 24*3600))
		h.advanceTime(62 * time.Minute)
		h.sellSeats(short, bob)
		h.expectOK(reservation.NewExtend(long, alice, 48*3600))
		h.advanceTime(30 * time.Hour)
		result := h.expectStatus(reservation.StatusOK, reservation.NewLookupReservation(alice, 0))
		if result.Quantity != 2 {
			t.Fatalf("the reservation has %d seats, expected 2", result.Quantity)
		}
		h.expectStatus(reservation.StatusHoldExpired, reservation.NewConfirm(selectSeats(section, 0, 2), alice))
		state := h.expectStatus(reservation.StatusOK, reservation.NewRelease(short, alice)).State
		if state != reservation.SeatExpired {
			t.Fatalf("state = %v, expected expired", state)
		}
		h.expectStatus(reservation.StatusReservationNotFound, reservation.NewLookupReservation(alice, 1))
		h.expectOK(reservation.NewConfirm(long, alice))
		h.expectCounts(section, 2, 0, 2)
		h.verifyNoLeak()
	})
}

func TestExpiredLineStaysBeyondTheLimitOfExpiredTickets(t *testing.T) {
	h := newHarness(t, Limits{MaxSeatCount: 64, MaxTicketCount: 4, MaxExpiredTicketCount: 1})
	h.reference = nil
	h.expectOK(reservation.NewCreateShow(0, 0), reservation.NewCreatePool(0, 0, 10))
	h.expectOK(newHold(selectSeats(0, 0, 3), alice), reservation.NewHold(selectSeats(0, 3, 1), alice, alice, 600))
	h.advanceTime(time.Minute)
	h.expectStatus(reservation.StatusOK, reservation.NewLookupReservation(alice, 3))
	h.expectStatus(reservation.StatusStateFull, newHold(selectSeats(0, 0, 2), bob))
	h.expectOK(newHold(selectSeats(0, 0, 1), bob))
	h.verifyNoLeak()
}

func TestBestAvailableReplacesItsExpiredLine(t *testing.T) {
	h, hold := newVenue(t, 10), reservation.NewHoldBestAvailable(0, seatedSection, 2, alice, alice, 60)
	h.expectOK(hold)
	h.advanceTime(time.Minute)
	h.expectOK(newHold(selectSeats(seatedSection, 0, 2), bob), hold.WithAttempt(1))
	h.expectStatus(reservation.StatusReservationNotFound, reservation.NewLookupReservation(alice, 2))
}

func TestReservationWithoutCustomerHasItsOwnLimit(t *testing.T) {
	h := newVenue(t, 10)
	h.expectOK(reservation.NewSetCustomerLimit(0, 2).WithAnonymousHolds(true))
	for index, id := range []reservation.ID{alice, bob, carol} {
		seats := selectSeats(seatedSection, 2*uint32(index), 2)
		h.expectOK(reservation.NewHold(seats, id, reservation.ID{}, 60), reservation.NewConfirm(seats, id))
		h.expectStatus(reservation.StatusCustomerLimitExceeded,
			reservation.NewHold(selectSeats(poolSection, 0, 1), id, reservation.ID{}, 60))
	}
	transfer := reservation.NewTransfer(selectSeats(seatedSection, 0, 1), alice, bob, reservation.ID{})
	h.expectStatus(reservation.StatusCustomerLimitExceeded, transfer)
}

func TestExclusiveLineTakesSeatsInOneSection(t *testing.T) {
	const otherSection = 3
	h, all := newVenue(t, 2), selectSeats(seatedSection, 0, 2)
	h.expectOK(reservation.NewCreateSection(0, otherSection, 2), newHold(all, bob))
	events := reservation.NewHoldBestAvailableInSections(0, []uint32{seatedSection, otherSection}, 2, alice, alice, 60)
	h.expectStatus(reservation.StatusTemporarilyHeld, events[0])
	h.expectOK(events[1], reservation.NewRelease(all, bob))
	h.expectStatus(reservation.StatusReservationConflict, events[0])
	h.expectStatus(reservation.StatusRepeated, events[1])
	h.expectCounts(seatedSection, 2, 0, 0)
	// Without the flag, the same line in two sections is one order.
	h.expectOK(reservation.NewHoldBestAvailable(0, seatedSection, 2, alice, alice, 60))
}

// beginVersion0Prepare replaces the current prepare by one of release 0.1, which the model cannot follow.
func (h *harness) beginVersion0Prepare(duration time.Duration) {
	h.applyChanges()
	h.reference = nil
	h.now += duration
	h.machine.AdvanceTime(int64(h.now), wire.RulesVersion0)
}

func TestPurchaseOfRulesVersion0IsRepeatedAndCounted(t *testing.T) {
	h, seats := newVenue(t, 10), selectSeats(seatedSection, 0, 2)
	h.expectOK(reservation.NewSetCustomerLimit(0, 0).WithAnonymousHolds(true)) // As in each show of that time.
	hold := setUserData(reservation.NewHold(seats, alice, reservation.ID{}, 60), "cart")
	confirmation := setUserData(reservation.NewConfirm(seats, alice), "payment-A")
	h.beginVersion0Prepare(0)
	h.expectOK(reservation.NewSetCustomerLimit(0, 2), hold, confirmation)
	h.advanceTime(0)
	h.expectChain(reservation.StatusRepeated, hold, confirmation)
	h.expectStatus(reservation.StatusAlreadyConfirmed, setUserData(confirmation, "payment-B"))
	poolTicket := selectSeats(poolSection, 0, 1)
	h.expectStatus(reservation.StatusCustomerLimitExceeded,
		reservation.NewHold(poolTicket, alice, reservation.ID{}, 60))
	h.expectOK(reservation.NewHold(poolTicket, bob, reservation.ID{}, 60), reservation.NewRefund(seats, alice))
	h.expectStatus(reservation.StatusReservationEnded, hold)
	h.verifyNoLeak()
}

func TestRandomStateOfRulesVersion0LeaksNothing(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 3))
		generator := referencemodel.NewGenerator(random, referencemodel.NewRandomGeneratorOptions(random))
		h := newHarness(t, Limits{MaxSeatCount: 8192, ExpiredRetentionSeconds: 2, SweepBudget: 1})
		events := generator.GenerateSetup()
		for round := range 400 {
			if duration := time.Duration(random.IntN(4)/3) * time.Second; round < 200 {
				h.beginVersion0Prepare(duration)
			} else {
				h.advanceTime(duration)
			}
			generator.ObserveResults(events, h.executeRequest(events, true))
			events = generator.GenerateRequest()
		}
		h.verifyChanges()
		h.verifyNoLeak()
	}
}
