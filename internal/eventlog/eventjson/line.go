package eventjson

import (
	"bytes"
	"encoding/json"
	"fmt"
	"unicode/utf8"

	"github.com/palomar-seats/packlog/eventlog"
	"github.com/palomar-seats/packlog/internal/node/httpjson"
)

// DecodeLine returns the event of an Input or of a line that an Encoder has written.
func DecodeLine(line []byte) (eventlog.Event, error) {
	if encoding, text, isCanonical := splitCanonicalLine(line); isCanonical {
		return encoding.DecodeEvent(text)
	}
	return decodeAnyLine(line)
}

func decodeAnyLine(line []byte) (eventlog.Event, error) {
	var object struct {
		Input
		Offset, Sequence, Time, Credential json.RawMessage
	}
	if err := httpjson.DecodeJSON(bytes.NewReader(line), &object); err != nil {
		return eventlog.Event{}, fmt.Errorf(`expected an object such as {"text":"..."}: %w`, err)
	}
	return object.DecodeEvent()
}

// splitCanonicalLine recognizes a line with the Encoder's order of fields, no white space and no escapes. It is
// several times faster than decodeAnyLine (journal/437-event-log-speed.md).
func splitCanonicalLine(line []byte) (encoding Encoding, text []byte, isCanonical bool) {
	scanner := lineScanner{rest: line}
	scanner.skipLiteral("{")
	name := scanner.readString(":")
	if string(name) == "offset" {
		scanner.readString(`,"sequence":`)
		scanner.skipInteger(`,"time":`)
		scanner.readString(",")
		name = scanner.readString(":")
	}
	if string(name) == "credential" {
		scanner.readString(",")
		name = scanner.readString(":")
	}
	encoding, text = Encoding(name), scanner.readString("}")
	return encoding, text, !scanner.hasFailed && len(scanner.rest) == 0 && encoding.IsValid() && utf8.Valid(line)
}

// lineScanner consumes rest. hasFailed is set by any mismatch.
type lineScanner struct {
	rest      []byte
	hasFailed bool
}

func (s *lineScanner) skipLiteral(literal string) {
	rest, hasPrefix := bytes.CutPrefix(s.rest, []byte(literal))
	s.rest, s.hasFailed = rest, s.hasFailed || !hasPrefix
}

// readString consumes a JSON string without escapes, and then suffix.
func (s *lineScanner) readString(suffix string) (content []byte) {
	s.skipLiteral(`"`)
	rest, size := s.rest, 0
	for size < len(rest) && rest[size] >= ' ' && escapeLetters[rest[size]] == 0 {
		size++
	}
	content, s.rest = rest[:size], rest[size:]
	s.skipLiteral(`"`)
	s.skipLiteral(suffix)
	return content
}

// skipInteger consumes a positive JSON integer, and then suffix.
func (s *lineScanner) skipInteger(suffix string) {
	rest := bytes.TrimLeft(s.rest, "0123456789")
	s.hasFailed = s.hasFailed || len(rest) == len(s.rest) || s.rest[0] == '0'
	s.rest = rest
	s.skipLiteral(suffix)
}
