package eventview

import (
	"encoding/binary"
	"math/bits"

	"github.com/palomar-seats/packlog/reservation"
)

// MaxUndigestedSeatCount is the size of the largest reservation that one request can read beside a write.
const MaxUndigestedSeatCount = 63

// ReservationDigest identifies the ordered seats of a reservation above MaxUndigestedSeatCount, so that a client can
// tell whether several requests have read one state. It is payload words 2 and 3 of each lookup_reservation result.
type ReservationDigest uint64

// AddSeat takes the seats from the newest to the oldest.
func (d *ReservationDigest) AddSeat(seat reservation.ReservedSeat) {
	for _, word := range [...]uint64{
		uint64(seat.State), uint64(seat.Show)<<32 | uint64(seat.Section),
		uint64(seat.Seat)<<32 | uint64(seat.ExpiresAt),
	} {
		high, low := bits.Mul64(uint64(*d)^word, 0x9e3779b97f4a7c15)
		*d = ReservationDigest(high ^ low)
	}
}

// EncodeInto stores d in a result of reservation.ReservedSeat.EncodeResult.
func (d *ReservationDigest) EncodeInto(result *reservation.Result) {
	binary.LittleEndian.PutUint64(result.GetPayload()[8:], uint64(*d))
}

// DecodeReservationDigest returns 0 for a smaller reservation, and before rules version 3.
func DecodeReservationDigest(result *reservation.Result) ReservationDigest {
	return ReservationDigest(binary.LittleEndian.Uint64(result.GetPayload()[8:]))
}
