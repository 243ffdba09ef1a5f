package history

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"
	"unsafe"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/reservation"
)

// Limits of one chunk.
const (
	MaxChunkRequestCount  = 1 << 16
	MaxChunkIncidentCount = 1 << 16
	// MaxEventCount is the largest number of events in a request.
	MaxEventCount = multibatch.MaxEventCount
)

// Shape holds the bounds of the indexes in a history.
type Shape struct {
	SeatCount   int `json:"seat_count"`
	ClientCount int `json:"client_count"`
	StreamCount int `json:"stream_count"`
	// IsExclusive is set if the cluster received no request other than those of the history, from
	// the first recorded request on.
	IsExclusive bool `json:"is_exclusive"`
	// HasHTTPClients permits lookups that the history lacks. A gateway may need them for labels, and a lookup without a
	// session executes again if a client or a gateway resends it.
	HasHTTPClients bool `json:"has_http_clients,omitzero"`
	// SeatsPerSection is set if the history may have best available holds or availability lookups, and HasExpiry
	// if holds may expire.
	SeatsPerSection int  `json:"seats_per_section,omitzero"`
	HasExpiry       bool `json:"has_expiry,omitzero"`
	// SeatsPerRow and PriceRangeCount are those of SectionShape.
	SeatsPerRow     uint16 `json:"seats_per_row,omitzero"`
	PriceRangeCount uint8  `json:"price_range_count,omitzero"`
	PriceLevelCount uint8  `json:"price_level_count,omitzero"`
	// CustomerLimit, unless it is 0, applies to each SeatsPerShow consecutive seats.
	CustomerLimit uint32 `json:"customer_limit,omitzero"`
	SeatsPerShow  uint32 `json:"seats_per_show,omitzero"`
	// LimitGroupSize, unless it is 0, is the number of consecutive shows that share CustomerLimit.
	LimitGroupSize uint32 `json:"limit_group_size,omitzero"`
	// IsEventLog says that every request has OperationAppend.
	IsEventLog bool `json:"is_event_log,omitzero"`
}

// Validate returns an error if a count is outside its limits.
func (shape Shape) Validate() error {
	if shape.SeatCount < 1 || shape.SeatCount > 1<<30 || shape.ClientCount < 1 || shape.ClientCount > 1<<24 ||
		shape.StreamCount < 1 || shape.StreamCount > 1<<24 {
		return fmt.Errorf("history has %d seats, %d clients and %d streams; expected 1 to 2^30, 2^24 and 2^24",
			shape.SeatCount, shape.ClientCount, shape.StreamCount)
	}
	if shape.SeatsPerSection < 0 || shape.SeatCount%max(shape.SeatsPerSection, 1) != 0 {
		return fmt.Errorf("history has %d seats per section, expected a divisor of its %d seats",
			shape.SeatsPerSection, shape.SeatCount)
	}
	if shape.PriceRangeCount != 0 && shape.SeatsPerSection > reservation.MaxClassifiedCapacity {
		return fmt.Errorf("history has price levels and %d seats per section, expected at most %d",
			shape.SeatsPerSection, reservation.MaxClassifiedCapacity)
	}
	seatCount := int(shape.GetSeatsPerShow())
	if shape.SeatsPerSection != 0 && shape.SeatCount%seatCount+seatCount%shape.SeatsPerSection != 0 {
		return fmt.Errorf("history has %d seats per show, expected whole sections and a divisor of its %d seats",
			seatCount, shape.SeatCount)
	}
	if shape.CustomerLimit != 0 && shape.SeatsPerShow == 0 {
		return fmt.Errorf("history has the customer limit %d, but no seats per show", shape.CustomerLimit)
	}
	if int(shape.LimitGroupSize)*int(shape.SeatsPerShow) > shape.SeatCount {
		return fmt.Errorf("history has limit groups of %d shows, which exceed its seats", shape.LimitGroupSize)
	}
	return nil
}

// chunkHeader precedes the three arrays of an encoded chunk. Like the package reservation, the
// encoding uses the memory layout of a little-endian machine.
type chunkHeader struct {
	Watermark     time.Duration
	ClockError    time.Duration
	StreamIndex   uint32
	RequestCount  uint32
	EventCount    uint32
	IncidentCount uint32
}

func viewBytes[T any](elements []T) []byte {
	var element T
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(elements))),
		uintptr(len(elements))*unsafe.Sizeof(element))
}

// WriteChunk writes the encoding of chunk.
func WriteChunk(writer io.Writer, chunk *Chunk) error {
	header := []chunkHeader{{
		Watermark: chunk.Watermark, ClockError: chunk.ClockError, StreamIndex: chunk.StreamIndex,
		RequestCount: uint32(len(chunk.Requests)), EventCount: uint32(len(chunk.Events)),
		IncidentCount: uint32(len(chunk.Incidents)),
	}}
	for _, part := range [][]byte{viewBytes(header), viewBytes(chunk.Requests), viewBytes(chunk.Events),
		viewBytes(chunk.Incidents)} {
		if _, err := writer.Write(part); err != nil {
			return err
		}
	}
	return nil
}

// ReadChunk reads one chunk and verifies that its indexes are within shape. It returns io.EOF only
// if the input ends before the chunk.
func ReadChunk(reader io.Reader, shape Shape) (*Chunk, error) {
	var header chunkHeader
	if err := binary.Read(reader, binary.LittleEndian, &header); err != nil {
		return nil, err
	}
	if header.RequestCount > MaxChunkRequestCount || header.EventCount > header.RequestCount*MaxEventCount ||
		header.IncidentCount > MaxChunkIncidentCount || int(header.StreamIndex) >= shape.StreamCount ||
		header.ClockError < 0 {
		return nil, fmt.Errorf("invalid history chunk header %+v for %d streams", header, shape.StreamCount)
	}
	chunk := &Chunk{
		StreamIndex: header.StreamIndex, Watermark: header.Watermark, ClockError: header.ClockError,
		Requests:  make([]Request, header.RequestCount),
		Events:    make([]Event, header.EventCount),
		Incidents: make([]Incident, header.IncidentCount),
	}
	for _, part := range [][]byte{viewBytes(chunk.Requests), viewBytes(chunk.Events), viewBytes(chunk.Incidents)} {
		if _, err := io.ReadFull(reader, part); errors.Is(err, io.EOF) {
			return nil, io.ErrUnexpectedEOF
		} else if err != nil {
			return nil, err
		}
	}
	if err := chunk.validate(shape); err != nil {
		return nil, fmt.Errorf("invalid history chunk of stream %d: %w", chunk.StreamIndex, err)
	}
	return chunk, nil
}

func (chunk *Chunk) validate(shape Shape) error {
	eventCount := 0
	for index := range chunk.Requests {
		request := &chunk.Requests[index]
		isKnownOperation := request.Operation == reservation.OperationHold ||
			request.Operation == reservation.OperationConfirm ||
			request.Operation == reservation.OperationRelease || request.Operation == reservation.OperationLookup ||
			request.Operation == reservation.OperationConfirmReservation ||
			request.Operation == reservation.OperationReleaseReservation ||
			request.Operation == reservation.OperationLookupAvailability && shape.SeatsPerSection != 0 ||
			request.Operation == reservation.OperationExpire && shape.HasExpiry
		if request.Quantity != 0 {
			isKnownOperation = IsSearch(request.Operation) && shape.SeatsPerSection != 0 &&
				request.Quantity <= reservation.MaxQuantity
		}
		if shape.IsEventLog {
			isKnownOperation = request.Operation == OperationAppend && request.Quantity == 0
		}
		isKnownClient := int(request.Client) < shape.ClientCount || request.Client >= ClientFinalRead
		if !isKnownOperation || !isKnownClient || request.EventCount < 1 || request.EventCount > MaxEventCount ||
			request.Outcome < OutcomeAcknowledged || request.Outcome > OutcomeInvalidReply {
			return fmt.Errorf("request %d is out of range: %+v", index, *request)
		}
		eventCount += int(request.EventCount)
	}
	if eventCount != len(chunk.Events) {
		return fmt.Errorf("the requests have %d events, the chunk has %d", eventCount, len(chunk.Events))
	}
	for index := range chunk.Events {
		if seat := chunk.Events[index].Seat; int(seat) >= shape.SeatCount && !shape.IsEventLog {
			return fmt.Errorf("event %d names seat %d of %d", index, seat, shape.SeatCount)
		}
		if level := chunk.Events[index].PriceLevel; level >= max(shape.PriceLevelCount, 1) {
			return fmt.Errorf("event %d names price level %d of %d", index, level, shape.PriceLevelCount)
		}
	}
	if shape.SeatsPerSection != 0 {
		for request, events := range chunk.IterateRequests() {
			for _, event := range events {
				if int(event.Seat+request.GetSeatsPerEvent()) > shape.SeatCount {
					return fmt.Errorf("%d seats from seat %d exceed %d", request.Quantity, event.Seat, shape.SeatCount)
				}
			}
		}
	}
	for index := range chunk.Incidents {
		if client := chunk.Incidents[index].Client; int(client) >= shape.ClientCount {
			return fmt.Errorf("incident %d names client %d of %d", index, client, shape.ClientCount)
		}
	}
	return nil
}
