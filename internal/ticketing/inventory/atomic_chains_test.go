package inventory

import (
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/reservation"
)

func TestChainKeepsExpiredHoldsBeyondTheRetentionTime(t *testing.T) {
	for _, isDeleted := range []bool{false, true} {
		h := newOrderOfTwoShows(t)
		oldSeat, newSeat := selectSeats(seatedSection, 5, 1), selectSeats(seatedSection, 6, 1)
		h.expectOK(newHold(otherShowSeats, bob), reservation.NewHold(oldSeat, bob, bob, 24*3600))
		if isDeleted {
			h.closeAndDeleteShow(otherShowSeats.Show)
		}
		h.advanceTime(2 * time.Hour)
		h.expectChain(reservation.StatusOK, reservation.NewRelease(oldSeat, bob), newHold(newSeat, bob))
		h.expectStatus(reservation.StatusHoldExpired, reservation.NewConfirmReservation(bob))
		h.expectChain(reservation.StatusHoldExpired,
			reservation.NewConfirm(newSeat, bob), reservation.NewConfirmReservation(bob))
		h.verifyDeletionFreesEverything()
	}
}

func TestExchangeOfAllSeatsKeepsTheCustomer(t *testing.T) {
	forEachKind(t, func(t *testing.T, section uint32) {
		h, oldSeats, newSeats := newVenue(t, 10), selectSeats(section, 0, 2), selectSeats(section, 2, 2)
		h.expectOK(reservation.NewSetCustomerLimit(0, 2))
		h.sellSeats(oldSeats, alice)
		for _, customerID := range []reservation.ID{{}, bob} {
			exchange := newExchange(oldSeats, newSeats, alice)
			exchange[1].CustomerID = customerID
			h.expectChain(reservation.StatusCustomerMismatch, exchange...)
		}
		h.expectChain(reservation.StatusOK, newExchange(oldSeats, newSeats, alice)...)
		h.expectStatus(reservation.StatusCustomerLimitExceeded, reservation.NewHold(oldSeats, bob, alice, 60))
		h.verifyNoLeak()
	})
}

func TestScanListsEachReservationOnceAcrossASwapOfSeats(t *testing.T) {
	h, firstSeat, secondSeat := newVenue(t, 10), selectSeats(seatedSection, 0, 1), selectSeats(seatedSection, 1, 1)
	h.sellSeats(firstSeat, alice)
	h.sellSeats(secondSeat, bob)
	scan := ReservationScan{Limit: 1}
	firstPage, _ := h.machine.AdvanceScan(&scan, 0)
	first, second := newExchange(firstSeat, secondSeat, alice), newExchange(secondSeat, firstSeat, bob)
	h.expectChain(reservation.StatusOK, slices.Concat(first[:1], second[:1], first[1:], second[1:])...)
	listed := append(firstPage, h.scanAll(scan)...)
	if len(listed) != 2 || listed[0].ReservationID != alice || listed[1].ReservationID != bob {
		t.Fatalf("listed reservations = %+v, expected %v and %v", listed, alice, bob)
	}
}

func TestEmptiedReservationsFitAFullTable(t *testing.T) {
	h := newHarness(t, Limits{MaxSeatCount: 64, MaxTicketCount: 1, MaxExpiredTicketCount: 1})
	h.expectOK(reservation.NewCreateShow(0, 0), reservation.NewCreateSection(0, seatedSection, 1))
	var chain []reservation.Event
	for number := range uint32(maxRequestEventCount / 2) {
		seat := selectSeats(seatedSection, 0, 1)
		chain = append(chain, newHold(seat, makeID(number)), reservation.NewRelease(seat, makeID(number)))
	}
	h.channel = 1
	h.expectChain(reservation.StatusOK, chain...)
	h.verifyNoLeak()
}

func TestScansOfLaterLinkedEventsRejectNoEarlierEvent(t *testing.T) {
	const sectionCount, capacity = 40, 60_000
	h := newLargeHarness(t, Limits{})
	h.expectOK(reservation.NewCreateShow(0, 0))
	var chain []reservation.Event
	for section := range uint32(sectionCount) {
		h.expectOK(reservation.NewCreateSection(0, section, capacity))
		chain = append(chain, reservation.NewHoldBestAvailable(0, section, 1, alice, alice, 0))
	}
	results, _ := h.executeMetered(reservation.LinkEvents(chain), false)
	failedIndex := slices.IndexFunc(results, func(result reservation.Result) bool {
		return result.Status == reservation.StatusWorkLimitExceeded
	})
	if expected := requestScanBudget / capacity; failedIndex < expected {
		t.Fatalf("event %d exceeds the work limit, expected an index of at least %d", failedIndex, expected)
	}
	h.expectChain(reservation.StatusOK, chain...)

	// Only the last event's own scan exceeds the budget.
	chain = nil
	for section := uint32(sectionCount); section < sectionCount+3; section++ {
		h.expectOK(newLargestSection(section, 0))
		chain = append(chain, reservation.NewHoldBestAvailable(0, section, 1, bob, bob, 0))
	}
	h.expectChain(reservation.StatusOK, chain...)
}
