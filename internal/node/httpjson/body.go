package httpjson

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"sync"
)

// MaxBodySize holds 64 indented events with every field.
const MaxBodySize = 128 << 10

// bodyDecoder keeps the buffers of DecodeBody between requests.
type bodyDecoder struct {
	body    bytes.Buffer
	decoder *json.Decoder // Reads body.
}

var bodyDecoders = sync.Pool{New: func() any {
	d := &bodyDecoder{}
	d.decoder = json.NewDecoder(&d.body)
	d.decoder.DisallowUnknownFields()
	return d
}}

// DecodeBody decodes exactly one JSON value without unknown or repeated fields.
func DecodeBody(request *http.Request, value any) error {
	return DecodeJSON(http.MaxBytesReader(nil, request.Body, MaxBodySize), value)
}

// DecodeJSON is DecodeBody for an input whose size the caller has bounded.
func DecodeJSON(input io.Reader, value any) error {
	d := bodyDecoders.Get().(*bodyDecoder)
	if _, err := d.body.ReadFrom(input); err != nil {
		return ConvertDecodeError(err)
	}
	body := bytes.TrimRight(d.body.Bytes(), " \t\r\n")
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
	return checkUniqueFields(body)
}

// checkUniqueFields rejects an object that names a field twice, in any letter case: encoding/json would
// silently keep the last value. body must be valid JSON without unknown fields. This scan takes a
// twentieth of the time of json.Decoder.Token.
func checkUniqueFields(body []byte) error {
	names := make([][]byte, 0, 16) // Of all open objects, with nil at the start of each.
	var lastString []byte          // With its quotes.
	for index := 0; index < len(body); index++ {
		switch body[index] {
		case '"':
			lastString = body[index:findStringEnd(body, index)]
			index += len(lastString) - 1
		case '{':
			names = append(names, nil)
		case '}':
			names = names[:findObjectStart(names)]
		case ':':
			name := unescapeName(lastString)
			isEqual := func(other []byte) bool { return bytes.EqualFold(other, name) }
			if slices.ContainsFunc(names[findObjectStart(names)+1:], isEqual) {
				return NewInputError("field %q appears twice, expected each field at most once", name)
			}
			names = append(names, name)
		}
	}
	return nil
}

// findStringEnd returns the index after the JSON string whose opening quote is at startIndex.
func findStringEnd(body []byte, startIndex int) int {
	index := startIndex + 1
	for ; body[index] != '"'; index++ {
		if body[index] == '\\' {
			index++
		}
	}
	return index + 1
}

func findObjectStart(names [][]byte) int {
	index := len(names) - 1
	for names[index] != nil {
		index--
	}
	return index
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
