package inventory

import (
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/reservation"
)

// newVenueWithoutExpansionRoom has the ticket table at its ceiling. The reservation alice has a refunded sale of seat 0
// and a compacted hold of seats 1 and 2. bob holds the remaining tickets.
func newVenueWithoutExpansionRoom(t *testing.T, confirmation reservation.Event) *harness {
	h := newVenueWithLimits(t, Limits{MaxTicketCount: 64, MaxExpiredTicketCount: 1})
	soldSeat := selectSeats(seatedSection, 0, 1)
	h.abandonHolds(newHold(selectSeats(seatedSection, 0, 3), alice), confirmation,
		reservation.NewRefund(soldSeat, alice))
	h.expectOK(newHold(selectSeats(seatedSection, 10, 64), bob))
	return h
}

func TestExpansionIntoAFullTicketTableHasNoEffect(t *testing.T) {
	sale := reservation.NewConfirm(selectSeats(seatedSection, 0, 1), alice).WithOperationID(carol)
	h, hold := newVenueWithoutExpansionRoom(t, sale), newHold(selectSeats(seatedSection, 1, 2), alice)
	statistics, recordCount := h.machine.GetStatistics(), h.getUsage(reservation.TableEndedHolds).Used
	for _, event := range []reservation.Event{
		hold, hold.WithAttempt(1), reservation.NewConfirmReservation(alice), reservation.NewLookupReservation(alice, 0),
		reservation.NewExtendReservation(alice, 60), reservation.NewReleaseReservation(alice).WithOperationID(bob),
	} {
		h.expectFull(reservation.TableTickets, event)
		h.expectChain(reservation.StatusStateFull, reservation.NewReleaseReservation(bob), event)
	}
	h.expectStatus(reservation.StatusAlreadyApplied, sale)
	actual, records := h.machine.GetStatistics(), h.getUsage(reservation.TableEndedHolds)
	if statistics.EventCount = actual.EventCount; actual != statistics || records.Used != recordCount {
		t.Errorf("statistics = %+v with %d records, expected %+v with %d",
			actual, records.Used, statistics, recordCount)
	}
	h.expectSeatCount(64, reservation.NewReleaseReservation(bob))
	h.expectSeatCount(2, reservation.NewLookupReservation(alice, 0))
	h.expectStatus(reservation.StatusReservationEnded, hold)
	h.expectStatus(reservation.StatusHoldExpired, reservation.NewConfirmReservation(alice))
}

func TestExpansionBeyondTheWorkBudgetHasNoEffect(t *testing.T) {
	const holdCount, seatsPerHold = 4, 64
	h := newVenueWithLimits(t, Limits{MaxTicketCount: 2048, MaxExpiredTicketCount: 1})
	var holds []reservation.Event
	for index := range uint32(holdCount) {
		section := []uint32{seatedSection, poolSection}[index%2]
		holds = append(holds, newHold(selectSeats(section, index/2*seatsPerHold, seatsPerHold), alice))
	}
	h.abandonHolds(holds...)
	const otherCount = 8 // The lookups exhaust the budget only if they change their reservation.
	for number := range uint32(otherCount) {
		for index := range uint32(holdCount) {
			h.expectOK(newHold(selectSeats(poolSection, index*seatsPerHold, seatsPerHold), makeID(100+number)))
		}
		h.advanceIdleTime(time.Minute)
	}
	lookup, otherHold := reservation.NewLookupReservation(alice, 0), newHold(selectSeats(seatedSection, 0, 1), bob)
	release, renewal := reservation.NewReleaseReservation(alice), holds[0].WithAttempt(1)
	writes := append(reservation.LinkEvents([]reservation.Event{otherHold, renewal}), renewal, release,
		release.WithOperationID(bob), reservation.NewConfirmReservation(alice))
	lookupCount, recordCount := maxRequestEventCount-len(writes), h.getUsage(reservation.TableEndedHolds).Used
	var lookups []reservation.Event
	for index := range lookupCount {
		lookups = append(lookups, reservation.NewLookupReservation(makeID(100+uint32(index)%otherCount), 0))
	}
	results, _ := h.executeMetered(append(lookups, writes...), false)
	successCount := countStatus(results, reservation.StatusOK)
	for index, result := range results {
		expected := reservation.StatusWorkLimitExceeded
		if index < min(successCount, lookupCount) || index == 0 {
			expected = reservation.StatusOK
		} else if index == lookupCount {
			expected = reservation.StatusLinkedEventFailed
		}
		if result.Status != expected {
			t.Errorf("status of event %d = %v, expected %v", index, result.Status, expected)
		}
	}
	if records := h.getUsage(reservation.TableEndedHolds); records.Used != recordCount {
		t.Errorf("record count = %d, expected %d", records.Used, recordCount)
	}
	h.expectSeatCount(holdCount*seatsPerHold, lookup)
	h.expectStatus(reservation.StatusReservationEnded, holds[0])
	h.expectOK(renewal)
	h.expectStatus(reservation.StatusHoldExpired, reservation.NewConfirmReservation(alice))
}

func TestCompactedReservationIsChargedOncePerRequest(t *testing.T) {
	h := newVenueWithLimits(t, Limits{MaxTicketCount: 2048, MaxExpiredTicketCount: 1})
	var holds []reservation.Event
	for seat := uint32(0); seat < reservation.MaxReservationSeatCount; seat += reservation.MaxQuantity {
		holds = append(holds, newHold(selectSeats(seatedSection, seat, reservation.MaxQuantity), alice))
	}
	h.abandonHolds(holds...)
	lookups := slices.Repeat([]reservation.Event{reservation.NewLookupReservation(alice, 0)}, maxRequestEventCount-1)
	results, _ := h.executeMetered(append(lookups, reservation.NewReleaseReservation(alice)), false)
	if successCount := countStatus(results, reservation.StatusOK); successCount != maxRequestEventCount {
		t.Errorf("%d events have succeeded, expected %d", successCount, maxRequestEventCount)
	}
	if work := h.machine.work.scanWork; work != reservation.MaxReservationSeatCount*workPerReservationTicket {
		t.Errorf("scan work = %d, expected that of one walk", work)
	}
}

func TestTicketsAtTheirCeilingLeaveRoomForAnExpansion(t *testing.T) {
	const ticketCeiling, expiredCount = 2048, 64
	h := newVenueWithLimits(t, Limits{SeatCountCeiling: ticketCeiling, MaxExpiredTicketCount: expiredCount})
	h.expectOK(reservation.NewRaiseLimit(reservation.TableSeats, ticketCeiling),
		reservation.NewSetCapacity(0, seatedSection, ticketCeiling))
	// A sold seat keeps the expired tickets of bob from being compacted.
	h.sellSeats(selectSeats(seatedSection, 0, 1), bob)
	h.expectOK(newHold(selectSeats(seatedSection, 1, expiredCount), bob))
	h.advanceIdleTime(time.Minute)
	h.abandonHolds(newHold(selectSeats(seatedSection, 1, 2), alice))
	for seat := uint32(1); seat < ticketCeiling; seat++ { // The last ones may find the table full.
		h.executeRequest([]reservation.Event{newHold(selectSeats(seatedSection, seat, 1), makeID(100+seat))}, false)
	}
	h.expectFull(reservation.TableTickets, newHold(selectSeats(poolSection, 0, 1), carol))
	h.expectSeatCount(2, reservation.NewLookupReservation(alice, 0))
	h.expectStatus(reservation.StatusHoldExpired, reservation.NewConfirmReservation(alice))
	h.expectSeatCount(2, reservation.NewReleaseReservation(alice))
}

func TestCompactedReservationKeepsItsCreator(t *testing.T) {
	h, kiosk, web := newCompactingVenue(t, 1), testActor{id: 1}, testActor{id: 2}
	h.expectStatusAs(kiosk, reservation.StatusOK, newLineOfAlice(1, 0), newLineOfAlice(2, 0))
	h.abandonHolds()
	h.expectStatusAs(web, reservation.StatusOK, reservation.NewReleaseReservation(alice).WithShow(2))
	kiosk.limits.IsOwnerOnly, web.limits.IsOwnerOnly = true, true
	h.expectStatusAs(web, reservation.StatusChannelMismatch, reservation.NewConfirmReservation(alice))
	h.expectStatusAs(kiosk, reservation.StatusHoldExpired, reservation.NewConfirmReservation(alice))
	h.expectStatusAs(kiosk, reservation.StatusOK, newLineOfAlice(1, 0).WithAttempt(1))
}
