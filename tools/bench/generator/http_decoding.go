package generator

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"math"
	"strconv"
	"time"

	"github.com/palomar-seats/packlog/reservation"
)

// jsonScanner iterates over the members of nested JSON objects that have a scalar value. encoding/json would allocate
// for each response, and a garbage collection would count as the cluster's latency.
type jsonScanner struct {
	input []byte
	depth int
}

// readString follows an opening quote, and leaves escape sequences as they are.
func (scanner *jsonScanner) readString() (text []byte) {
	for index := 0; index < len(scanner.input); index++ {
		switch scanner.input[index] {
		case '\\':
			index++
		case '"':
			text, scanner.input = scanner.input[:index], scanner.input[index+1:]
			return text
		}
	}
	scanner.input = nil
	return nil
}

// readMember returns a nil name at the end of the input, and after the end of an object at objectDepth.
func (scanner *jsonScanner) readMember(objectDepth int) (name, value []byte) {
	for isValue := false; len(scanner.input) > 0; {
		token := scanner.input
		scanner.input = token[1:]
		switch token[0] {
		case '{':
			scanner.depth++
			isValue = false
		case '}':
			if scanner.depth--; scanner.depth < objectDepth {
				return nil, nil
			}
		case '[', ']', ',':
			isValue = false
		case ':':
			isValue = true
		case ' ', '\t', '\r', '\n':
		case '"':
			if isValue {
				return name, scanner.readString()
			}
			name = scanner.readString()
		default:
			size := max(bytes.IndexAny(token, ",}] \t\r\n"), 1)
			if scanner.input = token[size:]; isValue {
				return name, token[:size]
			}
		}
	}
	return nil, nil
}

// absent marks a number that a jsonResult lacks.
const absent = math.MaxUint32

// jsonResult has the fields of one result.
type jsonResult struct {
	reservation.Result
	availability    reservation.Availability
	show, sectionID uint32
	// These are derived from the labels, which name labelCount consecutive seats from labelledSeat.
	labelledSection, labelledSeat, labelCount uint32
	rowStart                                  uint32
	hasSequence, isInvalid                    bool
}

func (result *jsonResult) checkError(err error) { result.isInvalid = result.isInvalid || err != nil }

func (result *jsonResult) parseNumber(text []byte) uint32 {
	number, err := strconv.ParseUint(string(text), 10, 32)
	result.checkError(err)
	return uint32(number)
}

func (result *jsonResult) setField(name, value []byte, seatsPerRow uint32) {
	switch string(name) {
	case "status":
		result.checkError(result.Status.UnmarshalText(value))
	case "state":
		result.checkError(result.State.UnmarshalText(value))
	case "sequence":
		result.Sequence, result.hasSequence = result.parseNumber(value), true
	case "show":
		result.show = result.parseNumber(value)
	case "section_id":
		result.sectionID = result.parseNumber(value)
	case "seat_index":
		result.Seat = result.parseNumber(value)
	case "quantity":
		result.Quantity = uint16(result.parseNumber(value))
	case "section":
		result.labelledSection = result.parseNumber(bytes.TrimPrefix(value, []byte("S"))) - 1
	case "row":
		result.rowStart = (result.parseNumber(value) - 1) * seatsPerRow
	case "seat":
		firstSeat := result.rowStart + result.parseNumber(value) - 1 - result.labelCount
		result.isInvalid = result.isInvalid || result.labelCount > 0 && firstSeat != result.labelledSeat
		result.labelledSeat = firstSeat
		result.labelCount++
	case "reservation_id":
		_, err := hex.Decode(result.ReservationID[:], value[:min(len(value), 2*len(result.ReservationID))])
		result.checkError(err)
	case "expires_at":
		var expiryTime time.Time
		result.checkError(expiryTime.UnmarshalText(value))
		result.ExpiresAt = uint32(expiryTime.Unix())
	default:
		result.setCount(name, value)
	}
}

func (result *jsonResult) setCount(name, value []byte) {
	switch counts := &result.availability; string(name) {
	case "capacity":
		counts.Capacity = result.parseNumber(value)
	case "free":
		counts.Free = result.parseNumber(value)
	case "held":
		counts.Held = result.parseNumber(value)
	case "sold":
		counts.Sold = result.parseNumber(value)
	case "blocked":
		counts.Blocked = result.parseNumber(value)
	}
}

// matchesEvent checks what the binary form of the result cannot show.
func (result *jsonResult) matchesEvent(event *reservation.Event) bool {
	hasSection := !event.Operation.IsWholeReservation() && event.Operation != reservation.OperationHoldInShow
	return !result.isInvalid && result.hasSequence && result.Status != 0 &&
		(result.show == event.Show || !namesShow(event)) &&
		(!hasSection || result.sectionID == event.Section) &&
		(result.labelledSection == absent || result.labelledSection == result.sectionID) &&
		(result.labelCount == 0 || result.labelCount == uint32(result.Quantity) && result.labelledSeat == result.Seat)
}

// decodeResults returns nil unless body has exactly one well-formed result for each event.
func (codec *httpCodec) decodeResults(body []byte, events []reservation.Event) []reservation.Result {
	scanner, resultDepth := jsonScanner{input: body}, min(len(events), 2)
	for index := range events {
		result := &codec.fields
		*result = jsonResult{show: absent, sectionID: absent, labelledSection: absent}
		for name, value := scanner.readMember(resultDepth); name != nil; name, value = scanner.readMember(resultDepth) {
			result.setField(name, value, codec.layout.SeatsPerRow)
		}
		if !result.matchesEvent(&events[index]) {
			return nil
		}
		decoded := &codec.results[index]
		*decoded = result.Result
		if events[index].Operation == reservation.OperationHoldInShow {
			binary.LittleEndian.PutUint32(decoded.GetPayload()[:], result.sectionID)
		}
		if events[index].Operation == reservation.OperationLookupAvailability && result.Status.IsSuccess() {
			*decoded = result.availability.EncodeResult()
			decoded.Sequence = result.Sequence
		}
	}
	if name, _ := scanner.readMember(0); name != nil || scanner.depth != 0 {
		return nil
	}
	return codec.results[:len(events)]
}
