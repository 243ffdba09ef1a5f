package generator

import (
	"bytes"
	"encoding/hex"
	"slices"
	"strconv"
	"time"

	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/tools/bench/venue"
	"github.com/palomar-seats/packlog/tools/bench/workload"
)

// httpCodec converts between the binary and the JSON form of requests and results, without allocation. Its output is
// valid until its next use.
type httpCodec struct {
	layout        *venue.Layout
	body, message []byte
	fields        jsonResult
	results       [workload.MaxEventsPerRequest]reservation.Result
}

// appendRequestHeaders follows the target in a request line. It leaves the last header without a line end.
func appendRequestHeaders(message []byte, token string) []byte {
	message = append(message, " HTTP/1.1\r\nHost: localhost"...)
	if token != "" {
		message = append(append(message, "\r\nAuthorization: Bearer "...), token...)
	}
	return message
}

// encodeRequest takes a timeout of 0 for none.
func (codec *httpCodec) encodeRequest(
	events []reservation.Event, token string, key reservation.ID, timeout time.Duration,
) []byte {
	message, operation := codec.message[:0], events[0].Operation
	if len(events) == 1 {
		message = append(append(message, "POST /v1/operations/"...), operation.String()...)
		codec.body = append(codec.body[:0], '{')
		codec.appendEvent(&events[0])
	} else {
		message = append(message, "POST /v1/requests"...)
		codec.body = append(codec.body[:0], `{"events":[`...)
		for index := range events {
			codec.body = append(append(append(codec.body, `{"operation":"`...), operation.String()...), `",`...)
			codec.appendEvent(&events[index])
			codec.body = append(codec.body, ',')
		}
		codec.body = append(codec.body[:len(codec.body)-1], "]}"...)
	}
	message = appendRequestHeaders(message, token)
	if !operation.IsReadOnly() {
		message = hex.AppendEncode(append(message, "\r\nIdempotency-Key: "...), key[:])
	}
	if timeout != 0 {
		message = strconv.AppendInt(append(message, "\r\nPacklog-Timeout-Ms: "...), timeout.Milliseconds(), 10)
	}
	message = append(message, "\r\nContent-Type: application/json\r\nContent-Length: "...)
	message = append(strconv.AppendInt(message, int64(len(codec.body)), 10), "\r\n\r\n"...)
	message = append(message, codec.body...)
	codec.message = message
	return message
}

func (codec *httpCodec) appendNumber(prefix string, number uint32, suffix string) {
	codec.body = append(strconv.AppendUint(append(codec.body, prefix...), uint64(number), 10), suffix...)
}

func (codec *httpCodec) appendHexadecimal(prefix string, value []byte) {
	codec.body = append(hex.AppendEncode(append(codec.body, prefix...), value), '"')
}

// appendEvent appends the fields of event and the end of its object.
func (codec *httpCodec) appendEvent(event *reservation.Event) {
	start := len(codec.body)
	if namesShow(event) {
		codec.appendNumber(`,"show":`, event.Show, "")
	}
	if !event.Operation.IsWholeReservation() {
		codec.appendSelection(event)
	}
	if !event.Operation.IsReadOnly() {
		codec.appendHexadecimal(`,"reservation_id":"`, event.ReservationID[:])
		if !event.CustomerID.IsZero() {
			codec.appendHexadecimal(`,"customer_id":"`, event.CustomerID[:])
		}
	}
	if event.Operation.IsHold() {
		codec.appendNumber(`,"timeout_seconds":`, event.TimeoutSeconds, "")
	}
	if event.Operation.IsHold() || event.Operation == reservation.OperationConfirm {
		codec.appendHexadecimal(`,"user_data":"`, event.UserData[:])
	}
	if event.Operation.IsWholeReservation() {
		codec.appendHexadecimal(`,"operation_id":"`, event.OperationID[:])
	}
	codec.body = append(slices.Delete(codec.body, start, start+1), '}') // The first field has no comma.
}

func namesShow(event *reservation.Event) bool {
	return !event.Operation.IsWholeReservation() || event.Flags&reservation.FlagOneShow != 0
}

// appendSelection names a nonexistent section or seat by number, because an unknown label fails the whole request.
func (codec *httpCodec) appendSelection(event *reservation.Event) {
	layout := codec.layout
	switch {
	case event.Operation == reservation.OperationHoldInShow:
	case layout.SeatsPerRow != 0 && event.Section < layout.SectionsPerShow:
		codec.appendNumber(`,"section":"S`, event.Section+1, `"`)
	default:
		codec.appendNumber(`,"section_id":`, event.Section, "")
	}
	switch {
	case event.Operation == reservation.OperationLookupAvailability:
	case event.Operation.IsHold() && event.Operation != reservation.OperationHold:
		codec.appendNumber(`,"quantity":`, uint32(event.Quantity), "")
	case layout.SeatsPerRow != 0 && event.Seat < layout.SeatsPerSection:
		codec.appendNumber(`,"row":"`, event.Seat/layout.SeatsPerRow+1, `"`)
		codec.appendNumber(`,"seat":"`, event.Seat%layout.SeatsPerRow+1, `"`)
	default:
		codec.appendNumber(`,"seat_index":`, event.Seat, "")
	}
	if level := event.GetClass().PriceLevel; level != (reservation.ClassName{}) {
		codec.body = append(codec.body, `,"price_level":"`...)
		codec.body = append(append(codec.body, bytes.TrimRight(level[:], "\x00")...), '"')
	}
}
