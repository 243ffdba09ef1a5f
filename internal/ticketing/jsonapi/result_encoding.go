package jsonapi

import (
	"bytes"
	"encoding/json"
	"strings"
	"time"
)

// AppendJSON implements httpjson.Appender.
func (r *Result) AppendJSON(output []byte) []byte {
	output = append(append(append(output, `{"operation":"`...), r.Operation.String()...), '"')
	output = appendOptionalText(appendName(output, "status", r.Status.String()), "message", r.Message)
	if r.Table != 0 {
		output = appendName(output, "table", r.Table.String())
	}
	output = appendOptionalNumber(appendOptionalNumber(output, "show", r.Show), "section_id", r.SectionID)
	output = appendOptionalNumber(appendOptionalText(output, "section", r.Section), "seat_index", r.SeatIndex)
	if r.Quantity != 0 {
		output = appendNumber(output, "quantity", uint32(r.Quantity))
	}
	if len(r.Seats) > 0 {
		output = appendSeatLabels(appendKey(output, "seats"), r.Seats)
	}
	if r.State != 0 {
		output = appendName(output, "state", r.State.String())
	}
	if !r.ReservationID.IsZero() {
		output = appendHex(output, "reservation_id", r.ReservationID[:])
	}
	if !r.ExpiresAt.IsZero() {
		output = append(r.ExpiresAt.AppendFormat(append(appendKey(output, "expires_at"), '"'), time.RFC3339Nano), '"')
	}
	if r.Availability != nil {
		output = appendValue(appendKey(output, "availability"), r.Availability)
	}
	if r.Ranking != nil {
		output = appendValue(appendKey(output, "ranking"), r.Ranking)
	}
	return append(appendNumber(output, "sequence", r.Sequence), '}')
}

func appendSeatLabels(output []byte, seats []SeatLabel) []byte {
	separator := byte('[')
	for _, seat := range seats {
		output, separator = append(output, separator), ','
		startIndex := len(output)
		output = appendOptionalText(appendOptionalText(output, "row", seat.Row), "seat", seat.Seat)
		if len(output) == startIndex {
			output = append(output, ',')
		}
		output[startIndex] = '{' // It replaces the comma before the first field.
		output = append(output, '}')
	}
	return append(output, ']')
}

func appendOptionalNumber(output []byte, key string, value *uint32) []byte {
	if value == nil {
		return output
	}
	return appendNumber(output, key, *value)
}

func appendOptionalText(output []byte, key, text string) []byte {
	mayNeedEscape := func(r rune) bool { return r < ' ' || r > '~' || r == '"' || r == '\\' }
	switch {
	case text == "":
		return output
	case strings.ContainsFunc(text, mayNeedEscape):
		return appendValue(appendKey(output, key), text)
	}
	return appendName(output, key, text)
}

func appendValue(output []byte, value any) []byte {
	buffer := bytes.NewBuffer(output)
	encoder := json.NewEncoder(buffer)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(value) // The fields of a result always encode.
	return bytes.TrimSuffix(buffer.Bytes(), []byte("\n"))
}

// EncodedShow is a Show whose Sections are nil, with their JSON.
type EncodedShow struct {
	Show            Show
	EncodedSections []byte
}

// AppendJSON implements httpjson.Appender.
func (s EncodedShow) AppendJSON(output []byte) []byte {
	before, after, _ := bytes.Cut(appendValue(nil, s.Show), []byte(`,"sections":null`))
	return append(append(appendKey(append(output, before...), "sections"), s.EncodedSections...), after...)
}
