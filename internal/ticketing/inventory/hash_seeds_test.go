package inventory

import (
	"encoding/binary"
	"testing"

	"github.com/palomar-seats/packlog/reservation"
)

func (h *hashIndex) measureLongestBucket() (longest int) {
	for _, index := range h.buckets.getRange(0, h.header.get(0).LastBucket+1) {
		length := 0
		for ; index != 0; index = h.nodes.get(index).Next {
			length++
		}
		longest = max(longest, length)
	}
	return longest
}

func TestChosenIDsDoNotCollide(t *testing.T) {
	const idCount, expectedMaxLength = 400, 140
	for _, collidingKind := range []string{"reservation", "customer", "ended reservation"} {
		h := newHarness(t, Limits{MaxSeatCount: 1 << 14})
		h.expectOK(reservation.NewCreateShow(0, 2), reservation.NewCreatePool(0, poolSection, 2*idCount),
			reservation.NewSetLimitScope(0, reservation.LimitScope{CountsTransfers: true}))
		seats := selectSeats(poolSection, 0, 1)
		var events []reservation.Event
		for number := range uint32(idCount) {
			var collidingID reservation.ID
			binary.LittleEndian.PutUint64(collidingID[:], h.machine.header.get(0).HashSeed)
			binary.LittleEndian.PutUint32(collidingID[8:], number)
			id, customerID, targetID := collidingID, makeID(number), makeID(idCount+number)
			if collidingKind == "customer" {
				id, customerID = customerID, id
			}
			order := []reservation.Event{
				reservation.NewHold(seats, id, customerID, 60),
				reservation.NewConfirm(seats, id).WithOperationID(carol),
			}
			if collidingKind == "ended reservation" || number%8 == 0 {
				order = append(order, reservation.NewTransfer(seats, id, targetID, targetID))
			}
			h.expectOK(order...)
			events = append(append(events, order...),
				reservation.NewHold(selectSeats(poolSection, 0, 2), makeID(2*idCount), customerID, 60))
		}
		h.restartMachine()
		m := h.machine
		for _, index := range []*hashIndex{&m.reservations.hashIndex, &m.customers.hashIndex, &m.tombstones.hashIndex} {
			if length := index.measureLongestBucket(); length > expectedMaxLength {
				t.Errorf("%s: a bucket has %d entries, expected at most %d", collidingKind, length, expectedMaxLength)
			}
		}
		// The harness compares these results with the model's, so each entry must be found under its seed.
		for _, event := range events {
			if h.executeRequest([]reservation.Event{event}, false)[0].Status == reservation.StatusOK {
				t.Fatalf("%s: %+v has applied, expected no effect", collidingKind, event)
			}
		}
		h.verifyNoLeak()
	}
}
