package reservation

import (
	"encoding/binary"
	"time"
)

// PayloadSize is the size of Result.ReservationID, which lookups other than OperationLookup
// use as a payload with another layout.
const PayloadSize = len(ID{})

// Result is the outcome of one event. Its memory layout is its little-endian wire layout.
// A rejection sets Status and Sequence only, except that StatusStateFull also names its table; see
// [Result.GetFullTable].
type Result struct {
	Status Status // Offset 0.
	// State is the state of the first addressed seat after the event. Offset 1.
	State SeatState
	// Quantity is the number of addressed seats. Offset 2.
	Quantity uint16
	// Seat is the index of the first addressed seat. Offset 4.
	Seat uint32
	// Sequence is the number of events that the cluster executed before this event's request,
	// modulo 2^32. It orders the results of different clients. Offset 8.
	Sequence uint32
	// ExpiresAt is the expiry time of the first addressed seat in Unix seconds,
	// or 0 if the seat is not held. Offset 12.
	ExpiresAt uint32
	// ReservationID is the owner of a held or sold seat. Only OperationLookup sets it. Offset 16.
	ReservationID ID
}

// GetExpiryTime returns ExpiresAt as a UTC time, or the zero time if the seat is not held.
func (result *Result) GetExpiryTime() time.Time {
	if result.ExpiresAt == 0 {
		return time.Time{}
	}
	return time.Unix(int64(result.ExpiresAt), 0).UTC()
}

// GetPayload returns the payload of a lookup, sharing the result's memory.
func (result *Result) GetPayload() *[PayloadSize]byte {
	return (*[PayloadSize]byte)(&result.ReservationID)
}

// SeatState is the state of a seat.
type SeatState uint8

// The seat states. The value 0 means that a result describes no seat.
const (
	SeatFree SeatState = iota + 1
	SeatHeld
	SeatSold
	SeatBlocked
	// SeatExpired appears only in the seats of a reservation: its hold has expired.
	SeatExpired
)

// SaleState says whether a show or an allocation accepts new holds.
type SaleState uint8

// The sale states.
const (
	SaleOpen SaleState = iota + 1
	SalePaused
	SaleClosed
	// SaleCancelled also rejects confirmations, extensions and transfers. Only a show can have it.
	SaleCancelled
)

func (result *Result) getWord(index int) uint32 {
	return binary.LittleEndian.Uint32(result.GetPayload()[4*index:])
}

func newPayloadResult(words ...uint32) Result {
	result := Result{Status: StatusOK}
	for index, word := range words {
		binary.LittleEndian.PutUint32(result.GetPayload()[4*index:], word)
	}
	return result
}

// Availability is the result of OperationLookupAvailability: Result.Seat is Capacity,
// Result.Quantity is 1 for a pool, and the other fields are 32-bit payload words.
// Free, Held, Sold and Blocked add up to Capacity.
type Availability struct {
	Capacity uint32 `json:"capacity"`
	Free     uint32 `json:"free"`
	Held     uint32 `json:"held"`
	Sold     uint32 `json:"sold"`
	Blocked  uint32 `json:"blocked"`
	IsPool   bool   `json:"is_pool"`
}

// EncodeResult returns the successful result that carries the availability.
func (availability Availability) EncodeResult() Result {
	result := newPayloadResult(availability.Free, availability.Held, availability.Sold, availability.Blocked)
	result.Seat = availability.Capacity
	if availability.IsPool {
		result.Quantity = 1
	}
	return result
}

// GetAvailability decodes a successful result of OperationLookupAvailability.
func (result *Result) GetAvailability() Availability {
	return Availability{
		Capacity: result.Seat, Free: result.getWord(0), Held: result.getWord(1),
		Sold: result.getWord(2), Blocked: result.getWord(3), IsPool: result.Quantity != 0,
	}
}

// Show is the result of OperationLookupShow: Result.Quantity is SaleState, Result.Seat is
// Incarnation, and the other fields are 32-bit payload words.
type Show struct {
	SaleState        SaleState `json:"sale_state"`
	CustomerLimit    uint32    `json:"customer_limit"`
	HoldLimitSeconds uint32    `json:"hold_limit_seconds"`
	SectionCount     uint32    `json:"section_count"`
	// SectionIDEnd is one more than the highest section ID, or 0 if there is no section.
	SectionIDEnd uint32 `json:"section_id_end"`
	// Incarnation differs from that of every deleted show with the same ID. Only the IDs that release 0.2
	// deleted can be used again.
	Incarnation uint32 `json:"incarnation"`
}

// EncodeResult returns the successful result that carries the show.
func (show Show) EncodeResult() Result {
	result := newPayloadResult(show.CustomerLimit, show.HoldLimitSeconds, show.SectionCount, show.SectionIDEnd)
	result.Quantity, result.Seat = uint16(show.SaleState), show.Incarnation
	return result
}

// GetShow decodes a successful result of OperationLookupShow.
func (result *Result) GetShow() Show {
	return Show{
		SaleState: SaleState(result.Quantity), CustomerLimit: result.getWord(0),
		HoldLimitSeconds: result.getWord(1), SectionCount: result.getWord(2), SectionIDEnd: result.getWord(3),
		Incarnation: result.Seat,
	}
}

// ReservedSeat is the result of OperationLookupReservation. Show and Section are payload words
// 0 and 1; the other fields are those of the Result.
type ReservedSeat struct {
	Show    uint32    `json:"show"`
	Section uint32    `json:"section"`
	Seat    uint32    `json:"seat"`
	State   SeatState `json:"state"`
	// ExpiresAt is in Unix seconds. It is 0 for a sold seat, and for an expired hold of a deleted show.
	ExpiresAt uint32 `json:"expires_at,omitempty"`
}

// EncodeResult returns the successful result that carries the seat of a reservation that has
// seatCount seats.
func (seat ReservedSeat) EncodeResult(seatCount int) Result {
	result := newPayloadResult(seat.Show, seat.Section)
	result.State, result.Quantity, result.Seat, result.ExpiresAt = seat.State, uint16(seatCount), seat.Seat,
		seat.ExpiresAt
	return result
}

// GetReservedSeat decodes a successful result of OperationLookupReservation.
func (result *Result) GetReservedSeat() ReservedSeat {
	return ReservedSeat{
		Show: result.getWord(0), Section: result.getWord(1), Seat: result.Seat,
		State: result.State, ExpiresAt: result.ExpiresAt,
	}
}

// GetScannedState returns the state of seat Result.Seat+offset from a successful result of
// OperationScanSeats. The payload has two bits per seat, lowest first: the state minus SeatFree.
func (result *Result) GetScannedState(offset int) SeatState {
	return SeatFree + SeatState(result.GetPayload()[offset/4]>>(offset%4*2)&3)
}

// SetScannedState is the inverse of GetScannedState, on a payload that is initially zero.
func (result *Result) SetScannedState(offset int, state SeatState) {
	result.GetPayload()[offset/4] |= byte(state-SeatFree) << (offset % 4 * 2)
}
