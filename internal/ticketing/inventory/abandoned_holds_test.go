package inventory

import (
	"fmt"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/reservation"
)

func newLineOfAlice(show, section uint32) reservation.Event {
	return reservation.NewHoldBestAvailable(show, section, 2, alice, alice, 60)
}

// newCompactingVenue has sections 0 and 1 in show and in the next one, and is at its limit of expired tickets.
func newCompactingVenue(t *testing.T, show uint32) *harness {
	h := newVenueWithLimits(t, Limits{MaxExpiredTicketCount: 1})
	for _, id := range []uint32{show, show + 1} {
		h.expectOK(reservation.NewCreateShow(id, 0), reservation.NewCreateSection(id, 0, 4),
			reservation.NewCreateSection(id, 1, 4))
	}
	h.expectOK(newOrderLine(0, 1, bob))
	h.advanceIdleTime(time.Minute)
	return h
}

func (h *harness) abandonHolds(holds ...reservation.Event) {
	h.Helper()
	h.expectOK(holds...)
	h.advanceIdleTime(time.Minute)
	h.expectStatus(reservation.StatusReservationNotFound, reservation.NewLookupReservation(alice, 0))
}

func TestCompactedOrderSellsOnceEachOfItsHoldsIsRenewed(t *testing.T) {
	confirmation := reservation.NewConfirmReservation(alice)
	for name, holds := range map[string][3]reservation.Event{
		"line 0 of two sections": {newLineOfAlice(2, 0), newLineOfAlice(1, 0), newLineOfAlice(1, 1)},
		"seats": {
			newHold(selectSeats(seatedSection, 0, 1), alice), newHold(selectSeats(seatedSection, 30, 4), alice),
			newHold(selectSeats(poolSection, 0, 2), alice),
		},
	} {
		t.Run(name, func(t *testing.T) {
			h, released := newCompactingVenue(t, 1), holds[0]
			h.expectOK(released, reservation.NewReleaseReservation(alice))
			h.abandonHolds(holds[1], holds[2])
			h.abandonHolds(holds[1].WithAttempt(1), holds[2].WithAttempt(2))
			h.expectOK(holds[1].WithAttempt(3))
			h.expectStatus(reservation.StatusHoldExpired, confirmation)
			h.expectOK(released.WithAttempt(4))
			h.expectStatus(reservation.StatusHoldExpired, confirmation)
			h.expectOK(holds[2].WithAttempt(5), confirmation)
		})
	}
}

func TestOnlyAnExclusiveLineReplacesACompactedLineOfAnotherSection(t *testing.T) {
	for flags, expected := range map[reservation.Flags]reservation.Status{
		0: reservation.StatusHoldExpired, reservation.FlagExclusiveLine: reservation.StatusOK,
	} {
		for lineIndex := range uint32(2) {
			h, first, second := newCompactingVenue(t, 1), newLineOfAlice(1, 0), newLineOfAlice(1, 1).WithAttempt(1)
			first.Seat, second.Seat, second.Flags = lineIndex, lineIndex, flags
			h.abandonHolds(first)
			h.expectOK(second)
			h.expectStatus(expected, reservation.NewConfirmReservation(alice))
			h.expectStatus(reservation.StatusReservationEnded, first)
		}
	}
}

func TestCompactedHoldAffectsNoOtherShow(t *testing.T) {
	confirmation, release := reservation.NewConfirmReservation(alice), reservation.NewReleaseReservation(alice)
	for _, show := range []uint32{1, 1<<21 - 3, 1 << 31} {
		h := newCompactingVenue(t, show)
		h.abandonHolds(newLineOfAlice(show, 0))
		h.expectOK(newLineOfAlice(show+1, 0), confirmation.WithShow(show+1))
		h.expectStatus(reservation.StatusAlreadyConfirmed, release.WithShow(show+1))
		h.expectStatus(reservation.StatusHoldExpired, confirmation.WithShow(show))
		h.expectOK(release)
		h.expectStatus(reservation.StatusRepeated, confirmation)
		h.expectStatus(reservation.StatusReservationEnded, newLineOfAlice(show, 0))
	}
}

func TestOneAttemptRenewsTheSameLineOfTwoSections(t *testing.T) {
	h, first, second := newCompactingVenue(t, 1), newLineOfAlice(1, 0), newLineOfAlice(1, 1)
	h.expectOK(first, second, reservation.NewReleaseReservation(alice))
	h.abandonHolds(first.WithAttempt(1), second.WithAttempt(1))
	h.expectStatus(reservation.StatusReservationEnded, first.WithAttempt(1))
	h.expectStatus(reservation.StatusReservationEnded, second.WithAttempt(1))
}

func TestRepeatedHoldOfTheSeatsOfALineEndsWithIt(t *testing.T) {
	for _, isReleased := range []bool{false, true} {
		h, hold := newCompactingVenue(t, 1), newHold(reservation.Seats{Show: 1, Quantity: 2}, alice)
		h.expectOK(newLineOfAlice(1, 0))
		h.expectStatus(reservation.StatusRepeated, hold)
		if isReleased {
			h.expectOK(reservation.NewReleaseReservation(alice))
		}
		h.advanceIdleTime(time.Minute)
		h.expectStatus(reservation.StatusReservationEnded, hold)
	}
}

// The record of a compacted order line has no room for its seats.
func TestKnownBugNamedSeatsReplaceNoCompactedLine(t *testing.T) {
	h := newCompactingVenue(t, 1)
	h.abandonHolds(newLineOfAlice(1, 0))
	h.expectOK(newHold(reservation.Seats{Show: 1, Quantity: 2}, alice).WithAttempt(1))
	var violation error
	events := []reservation.Event{reservation.NewConfirmReservation(alice)}
	if status := h.executeRequest(events, false)[0].Status; status != reservation.StatusOK {
		violation = fmt.Errorf("status of the confirmation = %v, expected ok", status)
	}
	knownbug.ExpectFailure(t, violation)
}
