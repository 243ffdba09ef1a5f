package inventory

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/reservation"
)

func newLineOfAlice(show, section uint32) reservation.Event {
	return reservation.NewHoldBestAvailable(show, section, 2, alice, alice, 60)
}

// newCompactingVenue has sections 0 and 1 in show and in the next one, and is at its limit of expired tickets.
func newCompactingVenue(t *testing.T, show uint32) *harness { return newExpiringVenue(t, show, 1) }

func newExpiringVenue(t *testing.T, show uint32, maxExpiredTicketCount int) *harness {
	h := newVenueWithLimits(t, Limits{MaxExpiredTicketCount: maxExpiredTicketCount})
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
	if h.machine.findReservation(&alice) != 0 {
		h.Fatal("the reservation still has tickets, expected it to be compacted")
	}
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

func TestNamedSeatsReplaceACompactedLine(t *testing.T) {
	h, confirmation := newCompactingVenue(t, 1), reservation.NewConfirmReservation(alice)
	h.abandonHolds(newLineOfAlice(1, 0))
	h.expectOK(newHold(reservation.Seats{Show: 1, Quantity: 1}, alice).WithAttempt(1))
	h.expectStatus(reservation.StatusHoldExpired, confirmation)
	h.expectOK(newHold(reservation.Seats{Show: 1, Seat: 1, Quantity: 1}, alice).WithAttempt(1), confirmation)
}

func TestCompactedReservationKeepsItsCustomerAndItsChannel(t *testing.T) {
	h, hold := newCompactingVenue(t, 1), newLineOfAlice(1, 0).WithAttempt(1)
	h.abandonHolds(newLineOfAlice(1, 0))
	recordCount := h.getUsage(reservation.TableEndedHolds).Used
	h.expectStatus(reservation.StatusCustomerMismatch,
		reservation.NewHoldBestAvailable(1, 0, 2, alice, bob, 60).WithAttempt(1))
	h.channel = 1
	status := h.executeRequest([]reservation.Event{hold}, false)[0].Status
	if status != reservation.StatusChannelMismatch {
		t.Errorf("status in another channel = %v, expected channel_mismatch", status)
	}
	h.channel = 0
	usage := h.getUsage(reservation.TableEndedHolds)
	if usage.Used != recordCount || h.machine.findReservation(&alice) != 0 {
		t.Errorf("the rejections have left tickets or records: usage = %+v, expected %d", usage, recordCount)
	}
	h.expectOK(reservation.NewRelease(reservation.Seats{Show: 1, Quantity: 1}, alice), hold)
	customerID := h.machine.reservations.entries.get(h.machine.findReservation(&alice)).CustomerID
	if customerID != alice {
		t.Errorf("customer ID = %v, expected %v", customerID, alice)
	}
}

func drawEventOfCompactedOrder(random *rand.Rand) reservation.Event {
	id, attempt := []reservation.ID{alice, alice, carol}[random.IntN(3)], random.Uint32N(2)*random.Uint32()
	seats := reservation.Seats{
		Show: 1 + random.Uint32N(4)/3, Section: random.Uint32N(2), Seat: random.Uint32N(3),
		Quantity: uint16(1 + random.IntN(2)),
	}
	line := reservation.NewHoldBestAvailable(seats.Show, seats.Section, seats.Quantity, id, id, 60).WithAttempt(attempt)
	line.Seat = random.Uint32N(2)
	expiredRelease := reservation.NewReleaseReservation(id)
	expiredRelease.Flags = reservation.FlagExpiredOnly
	events := []reservation.Event{
		line, line, reservation.NewHold(seats, id, id, 30).WithAttempt(attempt),
		reservation.NewHold(seats, id, bob, 30),
		reservation.NewRelease(seats, id), expiredRelease.WithShow(seats.Show), reservation.NewConfirm(seats, id),
		reservation.NewConfirmReservation(id), reservation.NewExtendReservation(id, 90),
		reservation.NewTransfer(seats, carol, alice, alice), reservation.NewLookupReservation(id, seats.Seat),
	}
	return events[random.IntN(len(events))]
}

func TestCompactionChangesNoResult(t *testing.T) {
	for seed := range uint64(30) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			venues := [...]*harness{newCompactingVenue(t, 1), newExpiringVenue(t, 1, 1000)}
			for step := range 100 {
				events := []reservation.Event{drawEventOfCompactedOrder(random), drawEventOfCompactedOrder(random)}
				events = reservation.LinkEvents(events[:1+random.IntN(4)/3])
				delay := []time.Duration{0, 0, 2 * time.Minute, 2 * time.Minute, 15 * time.Minute}[random.IntN(5)]
				var results [len(venues)][]reservation.Result
				for index, h := range venues {
					if step == 50 {
						h.closeAndDeleteShow(2)
					}
					h.advanceTime(delay)
					results[index] = h.executeRequest(slices.Clone(events), false)
				}
				if !slices.Equal(results[0], results[1]) {
					t.Fatalf("step %d: results of %+v = %+v, expected %+v", step, events, results[0], results[1])
				}
			}
		})
	}
}
