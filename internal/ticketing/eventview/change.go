package eventview

import (
	"encoding/binary"
	"unsafe"

	"github.com/palomar-seats/packlog/reservation"
)

// The change feed stores a change as its event, whose OperationID holds the other fields at these offsets. The
// operation ID continues in Reserved.
const (
	stateOffset       = 0
	namesOffset       = 1
	expiresAtOffset   = 4
	operationIDOffset = 8
)

type changeRecord = [unsafe.Sizeof(reservation.Event{})]byte

// SetChangeFields turns event into the record of a change.
func SetChangeFields(event *reservation.Event, state reservation.SeatState, expiresAt uint32) {
	event.OperationID[stateOffset] = byte(state)
	binary.LittleEndian.PutUint32(event.OperationID[expiresAtOffset:], expiresAt)
}

// GetChangeFields returns the arguments of SetChangeFields.
func GetChangeFields(event *reservation.Event) (state reservation.SeatState, expiresAt uint32) {
	fields := &event.OperationID
	return reservation.SeatState(fields[stateOffset]), binary.LittleEndian.Uint32(fields[expiresAtOffset:])
}

// SetChangeOperationID sets the operation ID in the record of a seat's change.
func SetChangeOperationID(event *reservation.Event, id *reservation.ID) {
	*(*[8]byte)(event.OperationID[operationIDOffset:]), event.Reserved = [8]byte(id[:8]), [8]byte(id[8:])
}

// EncodeChange overwrites record with a change of the feed.
func EncodeChange(record *changeRecord, event *reservation.Event, state reservation.SeatState, expiresAt uint32) {
	change := *event
	SetChangeFields(&change, state, expiresAt)
	*record = *(*changeRecord)(unsafe.Pointer(&change))
}

// DecodeChange is the inverse of EncodeChange. It overwrites event.
func DecodeChange(record *changeRecord, event *reservation.Event) (state reservation.SeatState, expiresAt uint32) {
	*(*changeRecord)(unsafe.Pointer(event)) = *record
	state, expiresAt = GetChangeFields(event)
	event.OperationID, event.Reserved = reservation.ID{}, [8]byte{}
	if state != 0 {
		event.Flags, event.OperationID = 0, reservation.ID(record[len(record)-len(event.OperationID):])
	}
	return state, expiresAt
}
