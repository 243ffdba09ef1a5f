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

// The table holds the records of 55 s, as the default one does at 1,200,000 records per second.
func TestSaleThatFillsTheEndedHoldsWithinFiveMinutesContinues(t *testing.T) {
	const ordersPerSecond = 40
	h := newVenueWithLimits(t, Limits{MaxEndedHoldCount: 55 * 2 * ordersPerSecond, SeatCountCeiling: 1024})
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
