package inventory

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/reservation"
)

// listHoldKinds returns one hold of reservation id for each path of execution. Each takes seats from index 0.
func listHoldKinds(id reservation.ID) map[string]reservation.Event {
	return map[string]reservation.Event{
		"run": newHold(selectSeats(seatedSection, 0, 1), id), "seats": newHold(selectSeats(seatedSection, 0, 2), id),
		"pool": newHold(selectSeats(poolSection, 0, 2), id), "order line": newOrderLine(0, 2, id),
	}
}

func TestEndedHoldStaysEndedForAnHour(t *testing.T) {
	for kind, hold := range listHoldKinds(alice) {
		seats := selectSeats(hold.Section, 0, hold.Quantity)
		for ending, endHold := range map[string]func(h *harness){
			"expiry":        func(h *harness) { h.advanceTime(time.Minute) },
			"release":       func(h *harness) { h.expectOK(reservation.NewRelease(seats, alice)) },
			"whole release": func(h *harness) { h.expectOK(reservation.NewReleaseReservation(alice)) },
			"operation ID": func(h *harness) {
				h.expectOK(reservation.NewReleaseReservation(alice).WithOperationID(bob))
			},
			"release after expiry": func(h *harness) {
				h.advanceTime(time.Minute)
				h.expectOK(reservation.NewRelease(seats, alice))
			},
		} {
			t.Run(kind+"/"+ending, func(t *testing.T) {
				h := newVenue(t, 10)
				h.expectOK(hold)
				endHold(h)
				h.restartMachine()
				h.advanceIdleTime(time.Hour - time.Second)
				h.advanceTime(0)
				h.expectStatus(reservation.StatusReservationEnded, hold)
				h.expectChain(reservation.StatusReservationEnded, hold,
					reservation.NewConfirmReservation(alice).WithOperationID(carol))
				h.expectCounts(hold.Section, 10, 0, 0)
				h.advanceTime(time.Second)
				h.expectOK(hold)
				h.verifyNoLeak()
				if usage := h.getUsage(reservation.TableTombstones); usage.Used != 0 {
					t.Errorf("usage = %+v, expected no tombstone", usage)
				}
			})
		}
	}
}

func TestEachAttemptOfAHoldAppliesOnce(t *testing.T) {
	for kind, hold := range listHoldKinds(alice) {
		t.Run(kind, func(t *testing.T) {
			h, release := newVenue(t, 10), reservation.NewRelease(selectSeats(hold.Section, 0, hold.Quantity), alice)
			h.expectOK(hold, release, hold.WithAttempt(1))
			h.expectStatus(reservation.StatusRepeated, hold.WithAttempt(2))
			h.expectOperationIDRequired(release)
			for attempt := range uint32(3) {
				h.expectStatus(reservation.StatusReservationEnded, hold.WithAttempt(attempt))
			}
			h.expectOK(hold.WithAttempt(3))
			h.expectStatus(reservation.StatusAlreadyApplied, release.WithOperationID(carol))
			h.expectOK(reservation.NewConfirmReservation(alice))
		})
	}
}

func TestReservationHoldsOtherSeatsAfterARelease(t *testing.T) {
	h, release := newVenue(t, 10), reservation.NewReleaseReservation(alice)
	h.expectOK(newHold(selectSeats(seatedSection, 5, 1), alice), newOrderLine(0, 2, alice), release,
		newHold(selectSeats(seatedSection, 6, 1), alice), newOrderLine(1, 2, alice))
	h.expectOperationIDRequired(release)
}

func TestChainReplacesItsReleasedHoldsOnce(t *testing.T) {
	oldSeats := selectSeats(poolSection, 0, 2)
	for _, release := range []reservation.Event{
		reservation.NewRelease(oldSeats, alice), reservation.NewReleaseReservation(alice),
	} {
		for operationID, expected := range map[reservation.ID]reservation.Status{
			{}: reservation.StatusOperationIDRequired, carol: reservation.StatusAlreadyApplied,
		} {
			h, longHold := newVenue(t, 10), reservation.NewHold(selectSeats(poolSection, 0, 3), alice, alice, 3*3600)
			h.expectOK(newHold(oldSeats, alice))
			h.expectChain(reservation.StatusOK, release.WithOperationID(operationID), longHold)
			h.advanceTime(2 * time.Hour)
			h.expectChain(expected, release.WithOperationID(operationID), longHold)
			h.expectOK(newOrderLine(0, 2, alice))
		}
	}
}

func TestExtensionAppliesOnceWhileLaterOnesProlongItsHold(t *testing.T) {
	seats := selectSeats(seatedSection, 0, 2)
	for _, extension := range []reservation.Event{
		reservation.NewExtend(seats, alice, 1800), reservation.NewExtendReservation(alice, 1800),
	} {
		h := newVenue(t, 10)
		h.expectOK(newHold(seats, alice), extension)
		h.expectStatus(reservation.StatusRepeated, extension)
		for number := range uint32(20) {
			h.advanceTime(20 * time.Minute)
			h.advanceIdleTime(0)
			h.expectStatus(reservation.StatusOperationIDRequired, extension)
			for earlierNumber := range number {
				h.expectStatus(reservation.StatusAlreadyApplied, extension.WithOperationID(makeID(earlierNumber)))
			}
			h.expectOK(extension.WithOperationID(makeID(number)))
		}
		h.verifyNoLeak()
	}
}

func TestWholeReleaseWithAnOperationIDEndsAReservationBeforeItsHold(t *testing.T) {
	h := newVenue(t, 10)
	h.expectOK(reservation.NewCreateShow(1, 0), reservation.NewCreatePool(1, 0, 10))
	h.expectStatus(reservation.StatusReservationNotFound, reservation.NewReleaseReservation(alice))
	release := reservation.NewReleaseReservation(alice).WithOperationID(carol)
	h.expectSeatCount(0, release)
	h.expectStatus(reservation.StatusAlreadyApplied, release)
	h.expectStatus(reservation.StatusOperationIDConflict, release.WithShow(0))
	h.expectOK(reservation.NewReleaseReservation(bob).WithShow(0).WithOperationID(carol), newHold(otherShowSeats, bob))
	for _, id := range []reservation.ID{alice, bob} {
		for _, hold := range listHoldKinds(id) {
			h.expectStatus(reservation.StatusReservationEnded, hold)
			h.expectStatus(reservation.StatusReservationEnded, hold.WithAttempt(1))
		}
	}
}

func TestRejectedCallLeavesNoRecord(t *testing.T) {
	h, seats := newVenue(t, 10), selectSeats(seatedSection, 0, 1)
	h.expectOK(newHold(seats, bob))
	hold, release := newHold(seats, alice).WithAttempt(1), reservation.NewRelease(seats, alice).WithOperationID(carol)
	h.expectStatus(reservation.StatusSeatHeld, hold)
	h.expectStatus(reservation.StatusNotOwner, release)
	h.expectChainStatus(reservation.StatusLinkedEventFailed, reservation.NewRelease(seats, bob), reservation.Event{})
	if usage := h.getUsage(reservation.TableEndedHolds); usage.Used != 0 {
		t.Errorf("usage = %+v, expected no record", usage)
	}
	h.expectOK(reservation.NewRelease(seats, bob), hold, release)
}

func TestOperationIDOfAReleaseProtectsTheSaleInItsChain(t *testing.T) {
	h, oldSeat, newSeat := newVenue(t, 10), selectSeats(seatedSection, 0, 1), selectSeats(seatedSection, 1, 1)
	chain := []reservation.Event{
		reservation.NewRelease(oldSeat, alice).WithOperationID(carol), newHold(newSeat, alice),
		reservation.NewConfirm(newSeat, alice),
	}
	h.expectOK(newHold(oldSeat, alice))
	h.expectChain(reservation.StatusOK, chain...)
	h.advanceTime(24 * time.Hour)
	h.expectChain(reservation.StatusAlreadyApplied, chain...)
}

func TestChainWithoutItsUnidentifiedWritesConflicts(t *testing.T) {
	h, oldSeat, newSeat := newVenue(t, 10), selectSeats(seatedSection, 0, 1), selectSeats(seatedSection, 1, 1)
	refund := reservation.NewRefund(oldSeat, alice).WithOperationID(bob)
	confirmation := reservation.NewConfirm(newSeat, alice).WithOperationID(carol)
	h.sellSeats(oldSeat, alice)
	h.expectChain(reservation.StatusOK, refund, newHold(newSeat, alice), confirmation)
	h.expectChain(reservation.StatusOperationIDConflict, refund, confirmation)
	h.expectChain(reservation.StatusOperationIDConflict, refund, newHold(newSeat, alice).WithAttempt(1), confirmation)
	h.expectStatus(reservation.StatusOperationIDConflict, refund)
	h.expectChain(reservation.StatusAlreadyApplied, refund, newHold(newSeat, alice), confirmation)
}

func TestUpgradeKeepsReservationsAndTheirEndedHolds(t *testing.T) {
	const reservationCount = 100
	h := newHarnessWithRules(t, Limits{MaxSeatCount: 1024, SweepBudget: 7}, wire.RulesVersion3)
	h.expectOK(reservation.NewCreateShow(0, 0), reservation.NewCreatePool(0, 0, 2*reservationCount))
	seats := selectSeats(0, 0, 1)
	release := reservation.NewReleaseReservation(bob).WithOperationID(carol)
	h.expectOK(newHold(seats, alice), newHold(seats, bob), release)
	h.advanceTime(time.Minute)
	var holds []reservation.Event
	for number := range uint32(reservationCount) {
		holds = append(holds, newHold(seats, h.makeDatedID(number, 0)))
	}
	h.expectOK(holds...)
	h.upgradeRules()
	for range reservationCount / 5 { // Each prepare moves some reservations to their new buckets.
		for _, hold := range holds {
			h.expectStatus(reservation.StatusRepeated, hold)
		}
		h.expectStatus(reservation.StatusReservationEnded, newHold(seats, alice))
		h.expectStatus(reservation.StatusAlreadyApplied, release)
		h.advanceTime(0)
	}
}
