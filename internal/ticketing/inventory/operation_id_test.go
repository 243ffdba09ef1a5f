package inventory

import (
	"testing"

	"github.com/palomar-seats/packlog/reservation"
)

// identifyExchange gives an exchange the operation ID number.
func identifyExchange(events []reservation.Event, number uint32) []reservation.Event {
	events[0].OperationID = makeID(number)
	return events
}

func TestOperationIDAppliesOnce(t *testing.T) {
	h, seats := newVenue(t, 10), selectSeats(seatedSection, 0, 2)
	h.sellSeats(seats, alice)
	var applied [][]reservation.Event
	for number := range uint32(3) {
		id := makeID(number)
		for _, chain := range [][]reservation.Event{
			{reservation.NewRefund(seats, alice).WithOperationID(id), newHold(seats, alice)},
			{reservation.NewConfirm(seats, alice).WithOperationID(id)},
			{reservation.NewTransfer(seats, alice, bob, bob).WithOperationID(id)},
			{reservation.NewTransfer(seats, bob, alice, alice).WithOperationID(id)},
		} {
			h.expectChain(reservation.StatusOK, chain...)
			h.restartMachine()
			applied = append(applied, chain)
			for _, redelivered := range applied {
				h.expectChain(reservation.StatusAlreadyApplied, redelivered...)
			}
		}
	}
	h.verifyChanges()
	h.verifyDeletionFreesEverything()
}

func TestOperationIDCoversOneChain(t *testing.T) {
	h := newVenue(t, 10)
	var refunds []reservation.Event
	for seat := range uint32(3) {
		refund := reservation.NewRefund(selectSeats(poolSection, seat, 1), alice)
		refunds = append(refunds, refund.WithOperationID(carol))
	}
	h.expectStatus(reservation.StatusReservationNotFound, refunds[0]) // A rejection does not use the ID.
	h.sellSeats(selectSeats(poolSection, 0, 3), alice)
	h.expectChain(reservation.StatusOK, refunds[:2]...)
	h.expectStatus(reservation.StatusAlreadyApplied, refunds[1])
	h.expectStatus(reservation.StatusOperationIDConflict, refunds[2])
	hold := newHold(selectSeats(poolSection, 0, 1), bob)
	h.expectStatus(reservation.StatusInvalidReservedBytes, hold.WithOperationID(carol))
	h.expectCounts(poolSection, 9, 0, 1)
}
