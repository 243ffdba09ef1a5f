package inventory

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/reservation"
)

func TestCredentialThatFillsTheEndedHoldsStopsNoOther(t *testing.T) {
	const limit = 3200
	for name, lead := range map[string]time.Duration{"undated": time.Hour, "ahead": 9 * time.Minute, "current": 0} {
		t.Run(name, func(t *testing.T) {
			h := newVenueWithLimits(t, Limits{MaxEndedHoldCount: limit})
			holdAndRelease := func(sender testActor, id reservation.ID) reservation.Status {
				h.advanceTime(time.Millisecond)
				release := reservation.NewReleaseReservation(id).WithOperationID(carol)
				return h.executeAs(sender, newOrderLine(0, 2, id), release)[0].Status
			}
			var status reservation.Status
			for number := range uint32(limit) {
				status = holdAndRelease(testActor{id: 1}, h.makeDatedID(number, lead))
			}
			if status != reservation.StatusStateFull {
				t.Fatalf("the last hold of the flood has status %v, expected state_full", status)
			}
			for number := range uint32(5) {
				for _, id := range []reservation.ID{h.makeDatedID(number, 0), makeID(number)} {
					if status := holdAndRelease(testActor{id: 2}, id); status != reservation.StatusOK {
						t.Fatalf("hold %d of another credential has status %v, expected ok", number, status)
					}
				}
			}
		})
	}
}

func TestCredentialThatFillsTheEndedHoldsWithRejectionsStopsNoOther(t *testing.T) {
	const limit = 3200
	seat := selectSeats(seatedSection, 0, 1)
	for name, buildRequest := range map[string]func(reservation.ID) []reservation.Event{
		"purchases": func(id reservation.ID) []reservation.Event {
			confirmation := reservation.NewConfirm(seat, id).WithOperationID(carol)
			return reservation.LinkEvents([]reservation.Event{newHold(seat, id), confirmation})
		},
	} {
		h := newVenueWithLimits(t, Limits{MaxEndedHoldCount: limit})
		h.sellSeats(seat, bob)
		var status reservation.Status
		for number := range uint32(limit * 5 / 4) {
			h.advanceTime(time.Millisecond)
			status = h.executeAs(testActor{id: 1}, buildRequest(makeID(number+100))...)[0].Status
		}
		if status != reservation.StatusStateFull {
			t.Fatalf("the last of the %s has status %v, expected state_full", name, status)
		}
		status = h.executeAs(testActor{id: 2}, newHold(selectSeats(seatedSection, 1, 1), alice))[0].Status
		if status != reservation.StatusOK {
			t.Fatalf("after the %s, the hold of another credential has status %v, expected ok", name, status)
		}
	}
}

// The table holds the records of 55 s, as the default one does at 1,800,000 records per second.
func TestSaleThatFillsTheEndedHoldsWithinFiveMinutesContinues(t *testing.T) {
	const ordersPerSecond = 40
	h := newVenueWithLimits(t, Limits{MaxEndedHoldCount: 55 * 3 * ordersPerSecond, SeatCountCeiling: 1024})
	var ids []reservation.ID
	for number := range uint32(600 * ordersPerSecond) {
		h.advanceTime(time.Second / ordersPerSecond)
		ids = append(ids, h.makeDatedID(number, 0))
		if status := h.holdAndRelease(ids[number]).Status; status != reservation.StatusOK {
			t.Fatalf("order %d has status %v, expected ok", number, status)
		}
		distance := min(number, number%(100*ordersPerSecond))
		status := h.holdAndRelease(ids[number-distance]).Status
		if status != reservation.StatusReservationEnded &&
			(status != reservation.StatusReservationIDTooOld || distance < 50*ordersPerSecond) {
			t.Fatalf("the redelivery after %d orders has status %v", distance, status)
		}
	}
}
