package fakecluster

import (
	"encoding/binary"
	"sync/atomic"

	"github.com/palomar-seats/packlog/reservation"
)

var moveCount atomic.Uint32

// BuildHoldMove returns the unlinked events that release oldSeats and hold newSeats for reservation and customer id.
// Neither is a redelivery, whatever seats the reservation has had before.
func BuildHoldMove(id reservation.ID, oldSeats, newSeats reservation.Seats) []reservation.Event {
	var operationID reservation.ID
	number := moveCount.Add(1)
	binary.LittleEndian.PutUint32(operationID[:], number)
	return []reservation.Event{
		reservation.NewRelease(oldSeats, id).WithOperationID(operationID),
		reservation.NewHold(newSeats, id, id, 0).WithAttempt(number),
	}
}
