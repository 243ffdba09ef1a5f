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

// EncodeChange overwrites record with a change of the feed.
func EncodeChange(record *changeRecord, event *reservation.Event, state reservation.SeatState, expiresAt uint32) {
	*record = *(*changeRecord)(unsafe.Pointer(event))
	fields := record[unsafe.Offsetof(event.OperationID):]
	fields[stateOffset] = byte(state)
	binary.LittleEndian.PutUint32(fields[expiresAtOffset:], expiresAt)
}

// DecodeChange is the inverse of EncodeChange. It overwrites event.
func DecodeChange(record *changeRecord, event *reservation.Event) (state reservation.SeatState, expiresAt uint32) {
	*(*changeRecord)(unsafe.Pointer(event)) = *record
	clear(event.OperationID[:])
	fields := record[unsafe.Offsetof(event.OperationID):]
	return reservation.SeatState(fields[stateOffset]), binary.LittleEndian.Uint32(fields[expiresAtOffset:])
}
