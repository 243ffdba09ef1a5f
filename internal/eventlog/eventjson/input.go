// Package eventjson holds the text forms of an event log's events, for the HTTP API and the commands.
package eventjson

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"unicode/utf8"

	"github.com/palomar-seats/packlog/eventlog"
)

// Encoding is a text form of an event's bytes, and the name of the JSON field that holds it.
type Encoding string

// The encodings.
const (
	EncodingText   Encoding = "text"
	EncodingHex    Encoding = "hex"
	EncodingBase64 Encoding = "base64"
)

// IsValid reports whether e is one of the encodings.
func (e Encoding) IsValid() bool { return e == EncodingText || e == EncodingHex || e == EncodingBase64 }

// DecodeEvent returns the bytes that text encodes, padded with zeros.
func (e Encoding) DecodeEvent(text []byte) (eventlog.Event, error) {
	var buffer eventlog.Event
	var err error
	switch e {
	case EncodingHex:
		text, err = hex.AppendDecode(buffer[:0], bytes.TrimSpace(text))
	case EncodingBase64:
		text, err = base64.RawStdEncoding.AppendDecode(buffer[:0], bytes.TrimRight(bytes.TrimSpace(text), "="))
	case EncodingText:
	}
	if err != nil {
		return eventlog.Event{}, fmt.Errorf("the event is not valid %s: %w", e, err)
	}
	return eventlog.NewEvent(text)
}

// Input is the JSON form of an event to append. It has exactly one field.
type Input struct {
	Text   *exactString `json:"text"`
	Hex    *exactString `json:"hex"`
	Base64 *exactString `json:"base64"`
}

// DecodeEvent returns the event, padded with zeros.
func (i *Input) DecodeEvent() (eventlog.Event, error) {
	switch {
	case i.Text != nil && i.Hex == nil && i.Base64 == nil:
		return EncodingText.DecodeEvent(*i.Text)
	case i.Text == nil && i.Hex != nil && i.Base64 == nil:
		return EncodingHex.DecodeEvent(*i.Hex)
	case i.Text == nil && i.Hex == nil && i.Base64 != nil:
		return EncodingBase64.DecodeEvent(*i.Base64)
	}
	return eventlog.Event{}, errors.New(`expected exactly one of the fields "text", "hex" and "base64"`)
}

// exactString is a JSON string that fails to decode where encoding/json would substitute U+FFFD.
type exactString []byte

// escapePattern matches each escape sequence of a JSON string.
var escapePattern = regexp.MustCompile(`\\u....|\\.`)

// UnmarshalJSON implements json.Unmarshaler.
func (s *exactString) UnmarshalJSON(quoted []byte) error {
	if quoted[0] == '"' && bytes.IndexByte(quoted, '\\') < 0 && utf8.Valid(quoted) {
		*s = bytes.Clone(quoted[1 : len(quoted)-1])
		return nil
	}
	var text string
	if err := json.Unmarshal(quoted, &text); err != nil {
		return err
	}
	if count := strings.Count(text, "\uFFFD"); count > 0 && count != countReplacementCharacters(quoted) {
		return errors.New(`a string is not valid Unicode; use "hex" or "base64" for binary events`)
	}
	*s = exactString(text)
	return nil
}

// countReplacementCharacters counts the literal and the escaped U+FFFD in a JSON string.
func countReplacementCharacters(quoted []byte) int {
	count := bytes.Count(quoted, []byte("\uFFFD"))
	for _, escape := range escapePattern.FindAll(quoted, -1) {
		if bytes.EqualFold(escape, []byte(`\ufffd`)) {
			count++
		}
	}
	return count
}
