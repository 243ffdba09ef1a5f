package inventory

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/reservation"
)

func TestIDsOfOneDateFillEightTimesTheDirectlyIndexedPages(t *testing.T) {
	const maxDepth, recordsPerOrder = 3, 2
	h := newVenueWithLimits(t, Limits{MaxEndedHoldCount: 1 << 16})
	h.machine.endedHolds.maxDepth = maxDepth
	h.advanceTime(0)
	var ids []reservation.ID
	for number := range uint32(minRecordsPerPage << (maxDepth + 3) / recordsPerOrder) {
		ids = append(ids, h.makeDatedID(number, 0))
		// The failed chain rolls back each split once.
		h.expectChain(reservation.StatusShowNotFound,
			reservation.NewReleaseReservation(ids[number]).WithOperationID(bob), reservation.NewLookupShow(9))
		if status := h.holdAndReleaseWithID(ids[number], reservation.ID{}).Status; status != reservation.StatusOK {
			t.Fatalf("order %d has status %v, expected ok", number, status)
		}
	}
	if h.machine.endedHolds.deepLeaves.getEntryCount() == 0 {
		t.Fatal("no page is deeper than maxDepth")
	}
	h.expectFull(reservation.TableEndedHolds, newOrderLine(0, 2, h.makeDatedID(1<<20, 0)))
	h.advanceIdleTime(59 * time.Minute)
	for _, id := range ids {
		h.expectStatus(reservation.StatusReservationEnded, newOrderLine(0, 2, id))
	}
	h.verifyEndedHoldsExpire()
	if leafCount := h.machine.endedHolds.deepLeaves.getEntryCount(); leafCount != 0 {
		t.Errorf("%d deep leaves remain, expected 0", leafCount)
	}
}
