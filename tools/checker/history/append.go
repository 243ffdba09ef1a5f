package history

import (
	"github.com/zeebo/xxh3"

	"github.com/palomar-seats/packlog/reservation"
)

// OperationAppend is the operation of every request of an event log.
const OperationAppend reservation.Operation = 255

// NewAppendEvent returns the record of an event log's event without a result. Owner is a hash of its content.
func NewAppendEvent(content []byte) Event { return Event{Owner: uint32(xxh3.Hash(content))} }

// SetAppendPosition marks the event as appended, and stores a hash of its position in Seat.
func (event *Event) SetAppendPosition(op uint64, index uint32, sequence uint64) {
	const multiplier = 0x9e3779b97f4a7c15
	event.Seat = uint32(((op*multiplier+uint64(index))*multiplier + sequence) * multiplier >> 32)
	event.Status = reservation.StatusOK
}
