package httpjson

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"sync"

	"github.com/palomar-seats/packlog"
)

// MaxBodySize holds 64 indented events with every field.
const MaxBodySize = 128 << 10

// maxDecodedArrayLength bounds the memory of a decoded body. It exceeds every valid length, so that an endpoint can
// name a small excess.
const maxDecodedArrayLength = 2 * packlog.MaxEventCount

const whiteSpace = " \t\r\n"

// Field is a member of a JSON object. It has what decoding into a struct loses.
type Field struct {
	Name                  []byte
	IsNull, IsEmptyString bool
}

// HasName ignores the letter case, as encoding/json does.
func (f Field) HasName(name string) bool { return bytes.EqualFold(f.Name, []byte(name)) }

// ObjectCheck validates the null and empty fields of each object of a body. It must not retain them.
type ObjectCheck func([]Field) error

// bodyDecoder keeps the buffers of DecodeBody between requests.
type bodyDecoder struct {
	input   io.LimitedReader
	body    bytes.Buffer
	decoder *json.Decoder // Reads body.
	fields  []Field       // Of all open objects in checkObjects.
}

var bodyDecoders = sync.Pool{New: func() any {
	d := &bodyDecoder{}
	d.decoder = json.NewDecoder(&d.body)
	d.decoder.DisallowUnknownFields()
	return d
}}

// DecodeBody decodes exactly one JSON value without unknown or repeated fields.
func DecodeBody(request *http.Request, value any, checks ...ObjectCheck) error {
	return decodeInput(request.Body, MaxBodySize, value, checks)
}

// DecodeJSON is DecodeBody for an input whose size the caller has bounded.
func DecodeJSON(input io.Reader, value any, checks ...ObjectCheck) error {
	return decodeInput(input, math.MaxInt64-1, value, checks)
}

func (d *bodyDecoder) readBody(input io.Reader, maxSize int64) error {
	d.input = io.LimitedReader{R: input, N: maxSize + 1}
	size, err := d.body.ReadFrom(&d.input)
	if d.input.R = nil; size > maxSize {
		return &http.MaxBytesError{Limit: maxSize}
	}
	return err
}

func decodeInput(input io.Reader, maxSize int64, value any, checks []ObjectCheck) error {
	d := bodyDecoders.Get().(*bodyDecoder)
	if err := d.readBody(input, maxSize); err != nil {
		return ConvertDecodeError(err)
	}
	body := bytes.TrimRight(d.body.Bytes(), whiteSpace)
	if decodeUsualForm(body, value) {
		d.body.Reset()
		bodyDecoders.Put(d)
		return nil
	}
	if err := checkArrayLengths(body); err != nil {
		return err
	}
	d.body.Truncate(len(body))
	endOffset := d.decoder.InputOffset() + int64(len(body))
	if err := d.decoder.Decode(value); err != nil {
		return ConvertDecodeError(err)
	}
	if d.decoder.InputOffset() != endOffset {
		return NewInputError("body has data after the JSON object")
	}
	// Only a decoder that has consumed its whole input is reused, so no byte reaches another request.
	defer bodyDecoders.Put(d)
	return d.checkObjects(body, checks)
}

// checkArrayLengths rejects an array above maxDecodedArrayLength. body may be invalid JSON.
func checkArrayLengths(body []byte) error {
	if bytes.Count(body, []byte{','}) < maxDecodedArrayLength {
		return nil
	}
	var commaCounts []uint8 // Of all open arrays and objects.
	for index := 0; index < len(body); index++ {
		switch character, lastIndex := body[index], len(commaCounts)-1; {
		case character == '"':
			index = findStringEnd(body, index) - 1
		case character == '[' || character == '{':
			commaCounts = append(commaCounts, 0)
		case lastIndex < 0:
		case character == ']' || character == '}':
			commaCounts = commaCounts[:lastIndex]
		case character == ',':
			if commaCounts[lastIndex]++; commaCounts[lastIndex] == maxDecodedArrayLength {
				return NewInputError("an array or an object has more than %d elements, expected at most %d",
					maxDecodedArrayLength, packlog.MaxEventCount)
			}
		}
	}
	return nil
}

// checkObjects runs checks, and rejects an object that names a field twice, in any letter case: encoding/json would
// silently keep the last value. body must be valid JSON without unknown fields. This scan takes a
// twentieth of the time of json.Decoder.Token.
func (d *bodyDecoder) checkObjects(body []byte, checks []ObjectCheck) error {
	d.fields = d.fields[:0]
	startIndexes := make([]int, 0, 4) // In d.fields, of each open object.
	var lastString []byte             // With its quotes.
	for index := 0; index < len(body); index++ {
		switch body[index] {
		case '"':
			lastString = body[index:findStringEnd(body, index)]
			index += len(lastString) - 1
		case '{':
			startIndexes = append(startIndexes, len(d.fields))
		case '}':
			startIndex := startIndexes[len(startIndexes)-1]
			for _, checkObject := range checks {
				if err := checkObject(d.fields[startIndex:]); err != nil {
					return err
				}
			}
			d.fields, startIndexes = d.fields[:startIndex], startIndexes[:len(startIndexes)-1]
		case ':':
			name, value := unescapeName(lastString), bytes.TrimLeft(body[index+1:], whiteSpace)
			isEqual := func(other Field) bool { return bytes.EqualFold(other.Name, name) }
			if slices.ContainsFunc(d.fields[startIndexes[len(startIndexes)-1]:], isEqual) {
				return NewInputError("field %q appears twice, expected each field at most once", name)
			}
			d.fields = append(d.fields, Field{name, value[0] == 'n', bytes.HasPrefix(value, []byte(`""`))})
		}
	}
	return nil
}

// findStringEnd returns the index after the JSON string whose opening quote is at startIndex. It exceeds len(body)
// if the string has no end.
func findStringEnd(body []byte, startIndex int) int {
	index := startIndex + 1
	for ; index < len(body) && body[index] != '"'; index++ {
		if body[index] == '\\' {
			index++
		}
	}
	return index + 1
}

func unescapeName(quoted []byte) []byte {
	if bytes.IndexByte(quoted, '\\') < 0 {
		return quoted[1 : len(quoted)-1]
	}
	var name string
	_ = json.Unmarshal(quoted, &name) // The whole body has already been decoded.
	return []byte(name)
}

// ConvertDecodeError returns the response for a failure to read or decode a body.
func ConvertDecodeError(err error) error {
	if sizeError, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return NewError(http.StatusRequestEntityTooLarge, "body_too_large", "body exceeds %d bytes", sizeError.Limit)
	}
	if typeError, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		if typeError.Field == "" {
			return NewInputError("body is a JSON %s, expected an object", typeError.Value)
		}
		return NewInputError("field %q is a JSON %s, expected %s", typeError.Field, typeError.Value,
			describeType(typeError.Type))
	}
	if errors.Is(err, io.EOF) {
		return NewInputError("body is empty, expected a JSON object")
	}
	return NewInputError("invalid body: %s", strings.TrimPrefix(err.Error(), "json: "))
}

// describeType names a Go type in the terms of JSON.
func describeType(goType reflect.Type) string {
	switch goType.Kind() {
	case reflect.Uint16, reflect.Uint32:
		return fmt.Sprintf("an integer from 0 to %d", uint64(1)<<goType.Bits()-1)
	case reflect.Bool:
		return "true or false"
	case reflect.Slice:
		return "an array"
	case reflect.Struct:
		return "an object"
	default:
		return "a string"
	}
}
