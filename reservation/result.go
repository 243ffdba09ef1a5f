package reservation

import "encoding/binary"

// PayloadSize is the size of the last two fields of a Result, which some lookups use as a
// payload with another layout.
const PayloadSize = 24

// Result is the outcome of one event. Its memory layout is its little-endian wire layout.
// A rejection sets Status only.
type Result struct {
	Status Status // Offset 0.
	// State is the state of the first addressed seat after the event. Offset 1.
	State SeatState
	// Quantity is the number of addressed seats. Offset 2.
	Quantity uint16
	// Seat is the index of the first addressed seat. Offset 4.
	Seat uint32
	// ExpiresAt is the expiry time of the first addressed seat in Unix nanoseconds of logged
	// time, or 0 if the seat is not held. Offset 8.
	ExpiresAt int64
	// ReservationID is the owner of a held or sold seat. Only OperationLookup sets it. Offset 16.
	ReservationID ID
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

// SaleState says whether a show accepts new holds. It restricts no other operation.
type SaleState uint8

// The sale states.
const (
	SaleOpen SaleState = iota + 1
	SalePaused
	SaleClosed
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

// Availability is the result of OperationLookupAvailability: six 32-bit payload words in field
// order. Free, Held, Sold and Blocked add up to Capacity.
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
	var poolWord uint32
	if availability.IsPool {
		poolWord = 1
	}
	return newPayloadResult(availability.Capacity, availability.Free, availability.Held,
		availability.Sold, availability.Blocked, poolWord)
}

// GetAvailability decodes a successful result of OperationLookupAvailability.
func (result *Result) GetAvailability() Availability {
	return Availability{
		Capacity: result.getWord(0), Free: result.getWord(1), Held: result.getWord(2),
		Sold: result.getWord(3), Blocked: result.getWord(4), IsPool: result.getWord(5) != 0,
	}
}

// Show is the result of OperationLookupShow: five 32-bit payload words in field order.
type Show struct {
	SaleState        SaleState `json:"sale_state"`
	CustomerLimit    uint32    `json:"customer_limit"`
	HoldLimitSeconds uint32    `json:"hold_limit_seconds"`
	SectionCount     uint32    `json:"section_count"`
	// SectionIDEnd is one more than the highest section ID, or 0 if there is no section.
	SectionIDEnd uint32 `json:"section_id_end"`
}

// EncodeResult returns the successful result that carries the show.
func (show Show) EncodeResult() Result {
	return newPayloadResult(uint32(show.SaleState), show.CustomerLimit, show.HoldLimitSeconds,
		show.SectionCount, show.SectionIDEnd)
}

// GetShow decodes a successful result of OperationLookupShow.
func (result *Result) GetShow() Show {
	return Show{
		SaleState: SaleState(result.getWord(0)), CustomerLimit: result.getWord(1),
		HoldLimitSeconds: result.getWord(2), SectionCount: result.getWord(3), SectionIDEnd: result.getWord(4),
	}
}

// ReservedSeat is the result of OperationLookupReservation. Show and Section are payload words
// 2 and 3; the other fields are those of the Result.
type ReservedSeat struct {
	Show    uint32    `json:"show"`
	Section uint32    `json:"section"`
	Seat    uint32    `json:"seat"`
	State   SeatState `json:"state"`
	// ExpiresAt is in Unix nanoseconds. It is 0 for a sold seat.
	ExpiresAt int64 `json:"expires_at,omitempty"`
}

// EncodeResult returns the successful result that carries the seat of a reservation that has
// seatCount seats.
func (seat ReservedSeat) EncodeResult(seatCount int) Result {
	result := newPayloadResult(0, 0, seat.Show, seat.Section)
	result.State, result.Quantity, result.Seat, result.ExpiresAt = seat.State, uint16(seatCount), seat.Seat, seat.ExpiresAt
	return result
}

// GetReservedSeat decodes a successful result of OperationLookupReservation.
func (result *Result) GetReservedSeat() ReservedSeat {
	return ReservedSeat{
		Show: result.getWord(2), Section: result.getWord(3), Seat: result.Seat,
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
