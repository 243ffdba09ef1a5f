package inventory

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/reservation"
)

const operationRetention = reservation.OperationRetentionDays * 24 * time.Hour

// advanceIdleTime advances the time, and runs the prepares that GetNextDeadline then asks for.
func (h *harness) advanceIdleTime(duration time.Duration) {
	h.now += duration
	for h.machine.getNextSweepTime() != 0 && h.machine.getNextSweepTime() <= int64(h.now) {
		h.advanceTime(0)
	}
}

// verifyDetachedTombstonesExpire follows the deletion of every show.
func (h *harness) verifyDetachedTombstonesExpire() {
	if h.machine.getDetachedTombstoneCount() == 0 {
		return
	}
	h.advanceIdleTime(operationRetention + 24*time.Hour)
	permanentCount := 0
	for _, entry := range h.machine.tombstones.entries.getRange(1, h.machine.tombstones.header.get(0).EntryEnd) {
		permanentCount += int(toBit(entry.Key == keyPermanentOperation))
	}
	count, deadline := h.machine.tombstones.getEntryCount(), h.machine.getNextSweepTime()
	if count != permanentCount || deadline != 0 && (permanentCount == 0 || deadline <= int64(h.now)) {
		h.Fatalf("%d tombstones and deadline %d remain after the retention time, expected only %d permanent ones",
			count, deadline, permanentCount)
	}
}

func TestOrderIdentityOutlastsItsShow(t *testing.T) {
	for operationID, expected := range map[reservation.ID]reservation.Status{
		{}: reservation.StatusOperationIDRequired, carol: reservation.StatusAlreadyApplied,
	} {
		h, laterSeat := newOrderOfTwoShows(t), selectSeats(seatedSection, 5, 1)
		confirmation := reservation.NewConfirmReservation(bob).WithOperationID(operationID)
		refund := reservation.NewRefundReservation(bob).WithOperationID(operationID)
		h.expectOK(newHold(otherShowSeats, bob), confirmation, refund)
		h.closeAndDeleteShow(1)
		h.advanceIdleTime(0)
		h.restartMachine()
		h.advanceIdleTime(operationRetention)
		h.expectOK(newHold(laterSeat, bob))
		h.expectStatus(expected, confirmation)
		h.expectOK(reservation.NewConfirm(laterSeat, bob))
		h.expectStatus(expected, refund)
		h.verifyDeletionFreesEverything()
	}
}

func TestIdentityBeyondTheRetentionTimeLastsAsLongAsItsShow(t *testing.T) {
	// The first event of each chain has the identity. That of the exchange is in both shows.
	for _, chain := range [][]reservation.Event{
		{reservation.NewConfirmReservation(alice).WithShow(0).WithOperationID(carol)},
		{
			reservation.NewRefundReservation(alice).WithShow(1).WithOperationID(carol),
			newHold(selectSeats(seatedSection, 5, 1), alice),
		},
	} {
		h := newOrderOfTwoShows(t)
		h.expectOK(reservation.NewConfirm(otherShowSeats, alice))
		results := h.executeRequest(reservation.LinkEvents(chain), false)
		if results[0].Status != reservation.StatusOK {
			t.Fatalf("results = %+v, expected ok", results)
		}
		h.closeAndDeleteShow(1)
		h.advanceIdleTime(0)
		h.advanceIdleTime(2 * operationRetention)
		h.expectChain(reservation.StatusAlreadyApplied, chain...)
		h.closeAndDeleteShow(0)
		h.finishReclamation()
		if usage := h.getUsage(reservation.TableTombstones); usage.Used != 0 {
			t.Fatalf("usage = %+v, expected no tombstone", usage)
		}
	}
}

// A full table would refuse a confirmation after its payment.
func TestDetachedTombstonesStopHoldsBeforeConfirmations(t *testing.T) {
	h := newHarness(t, Limits{MaxSeatCount: 256})
	h.reference = nil
	limit, orderCount := h.machine.tableLimits[reservation.TableTombstones], 0
	for show := uint32(0); uint64(h.machine.getDetachedTombstoneCount()) < limit*7/8; show++ {
		h.expectOK(reservation.NewCreateShow(show, 0), reservation.NewCreatePool(show, 0, 2))
		seats, payingOrder := reservation.Seats{Show: show, Quantity: 1}, reservation.ID{2, byte(show)}
		h.expectOK(newHold(seats, payingOrder))
		for status := reservation.StatusOK; status == reservation.StatusOK; orderCount++ {
			id := reservation.ID{1, byte(orderCount), byte(orderCount >> 8)}
			status = h.executeRequest(reservation.LinkEvents([]reservation.Event{
				newHold(seats, id), reservation.NewConfirmReservation(id), reservation.NewRefundReservation(id),
			}), false)[0].Status
		}
		h.expectOK(reservation.NewConfirmReservation(payingOrder), reservation.NewRefundReservation(payingOrder))
		h.closeAndDeleteShow(show)
		h.finishReclamation()
	}
}
