package inventory

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/reservation"
)

// newOrderLine holds the best available seats of seatedSection for a minute.
func newOrderLine(lineIndex uint32, quantity uint16, id reservation.ID) reservation.Event {
	event := reservation.NewHoldBestAvailable(0, seatedSection, quantity, id, id, 60)
	event.Seat = lineIndex
	return event
}

func TestHoldOfADeletedShowHasTheWholeRetentionTime(t *testing.T) {
	for _, deletionDelay := range []time.Duration{0, 2 * time.Minute} {
		h := newOrderOfTwoShows(t)
		h.sellSeats(selectSeats(seatedSection, 5, 1), bob)
		h.expectOK(newHold(otherShowSeats, bob))
		h.advanceTime(deletionDelay)
		h.closeAndDeleteShow(otherShowSeats.Show)
		confirmation := reservation.NewConfirmReservation(bob).WithOperationID(carol)
		h.expectStatus(reservation.StatusHoldExpired, confirmation)
		h.advanceTime(time.Minute + time.Hour - time.Second - deletionDelay)
		h.expectStatus(reservation.StatusHoldExpired, confirmation)
		h.advanceTime(time.Second)
		h.expectSeatCount(1, reservation.NewLookupReservation(bob, 0))
		h.verifyDeletionFreesEverything()
	}
}

func TestOrderLineReplacesNoOtherExpiredHold(t *testing.T) {
	for _, expiredHold := range []reservation.Event{
		newOrderLine(0, 2, alice), newHold(selectSeats(seatedSection, 0, 2), alice),
	} {
		h := newVenue(t, 4)
		h.expectOK(expiredHold)
		h.advanceTime(time.Minute)
		h.expectSeat(2, newOrderLine(1, 2, alice))
		h.expectStatus(reservation.StatusReservationConflict, newOrderLine(2, 2, alice))
		h.expectStatus(reservation.StatusHoldExpired, reservation.NewConfirmReservation(alice))
		h.expectSeat(0, expiredHold.WithAttempt(1))
		h.expectSeatCount(4, reservation.NewConfirmReservation(alice))
	}
}

func TestSmallSeatLimitDoesNotBoundTheExpiredHolds(t *testing.T) {
	const seatCount = reservation.MaxQuantity
	h := newHarness(t, Limits{MaxSeatCount: seatCount, SeatCountCeiling: 64 * seatCount})
	h.expectOK(reservation.NewCreateShow(0, 0), reservation.NewCreateSection(0, seatedSection, seatCount))
	seats := selectSeats(seatedSection, 0, seatCount)
	for number := range uint32(10) {
		h.expectOK(newHold(seats, makeID(number)))
		h.advanceTime(time.Minute)
		h.expectStatus(reservation.StatusHoldExpired, reservation.NewConfirm(seats, makeID(number)))
	}
	h.restartMachine()
	h.verifyNoLeak()
}

func TestExpiredHoldsBeyondTheirLimitAreRemembered(t *testing.T) {
	h := newLargeHarness(t, Limits{MaxSeatCount: 64, MaxTicketCount: 4, MaxExpiredTicketCount: 1})
	h.expectOK(reservation.NewCreateShow(0, 0), reservation.NewCreateSection(0, seatedSection, 64))
	h.expectOK(newHold(selectSeats(seatedSection, 0, 1), carol))
	h.advanceTime(time.Minute)
	h.expectOK(newHold(selectSeats(seatedSection, 1, 1), alice), newHold(selectSeats(seatedSection, 2, 2), bob))
	h.expectOK(reservation.NewConfirm(selectSeats(seatedSection, 2, 1), bob))
	h.advanceTime(time.Minute)

	h.expectStatus(reservation.StatusHoldExpired, reservation.NewConfirm(selectSeats(seatedSection, 1, 1), alice))
	h.expectOK(newHold(selectSeats(seatedSection, 4, 1), alice))
	h.expectStatus(reservation.StatusHoldExpired, reservation.NewConfirmReservation(alice))
	h.expectStatus(reservation.StatusHoldExpired, reservation.NewConfirmReservation(bob))
	// Both reservations have another seat, so their expired holds count as tickets.
	h.expectFull(reservation.TableTickets, newHold(selectSeats(seatedSection, 5, 1), makeID(99)))
	h.advanceTime(time.Minute + time.Hour)
	h.expectOK(newHold(selectSeats(seatedSection, 5, 3), makeID(99)))
	h.verifyNoLeak()
}

func TestBestAvailableAvoidsLostSeatsInEachSlotGroup(t *testing.T) {
	h, lostSeats := newVenue(t, 200), selectSeats(seatedSection, 62, 4)
	h.sellSeats(selectSeats(seatedSection, 0, 60), bob)
	h.sellSeats(selectSeats(seatedSection, 60, 6), alice)
	h.expectOK(reservation.NewRefund(lostSeats, alice))
	h.expectSeat(66, newOrderLine(0, 2, alice))
	h.expectSeat(62, newOrderLine(0, 2, carol))
}

func TestExpiredHoldBeyondTheCapacityCanBeReleased(t *testing.T) {
	h, removedSeats := newVenue(t, 100), selectSeats(seatedSection, 70, 2)
	h.expectOK(newHold(removedSeats, alice), reservation.NewHold(selectSeats(seatedSection, 0, 1), alice, alice, 600))
	h.advanceTime(time.Minute)
	h.expectOK(reservation.NewSetCapacity(0, seatedSection, 10))
	h.expectStatus(reservation.StatusSeatNotFound, newHold(removedSeats, alice))
	h.expectStatus(reservation.StatusSeatNotFound, reservation.NewRelease(selectSeats(seatedSection, 70, 3), alice))
	h.expectStatus(reservation.StatusHoldExpired, reservation.NewConfirm(removedSeats, alice))
	h.expectOK(reservation.NewRelease(removedSeats, alice), reservation.NewConfirmReservation(alice))
	h.expectCounts(seatedSection, 9, 0, 1)
}

func TestReplacedOrderLineDoesNotFillTheReservation(t *testing.T) {
	h := newVenue(t, 600)
	for lineIndex := range uint32(4) {
		h.expectOK(newOrderLine(lineIndex, 60, alice))
	}
	h.advanceTime(time.Minute)
	for lineIndex := range uint32(4) {
		h.expectOK(newOrderLine(lineIndex, 60, bob))
	}
	h.expectStatus(reservation.StatusReservationFull, newOrderLine(4, 60, alice))
	h.expectOK(newOrderLine(0, 60, alice).WithAttempt(1))
	h.expectSeatCount(240, reservation.NewLookupReservation(alice, 0))
}

func TestReleaseOfExpiredHoldsFreesNoLiveHold(t *testing.T) {
	forEachKind(t, func(t *testing.T, section uint32) {
		h, renewedSeat := newVenue(t, 10), selectSeats(section, 0, 1)
		h.expectOK(newHold(selectSeats(section, 0, 3), alice))
		h.advanceTime(time.Minute)
		h.expectOK(newHold(renewedSeat, alice).WithAttempt(1))
		release := reservation.NewReleaseReservation(alice)
		release.Flags |= reservation.FlagExpiredOnly
		h.expectSeatCount(2, release)
		h.expectStatus(reservation.StatusReservationNotFound, release)
		h.expectSeatCount(1, reservation.NewConfirmReservation(alice))
	})
}
