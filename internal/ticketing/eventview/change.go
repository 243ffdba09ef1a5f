package eventview

import (
	"encoding/binary"
	"unsafe"

	"github.com/palomar-seats/packlog/reservation"
)

// The change feed stores a change as its event, whose OperationID holds the other fields at these offsets.
const (
	stateOffset     = 0
	expiresAtOffset = 4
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
	clear(event.OperationID[:])
	return state, expiresAt
}
