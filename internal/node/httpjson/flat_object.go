package httpjson

import (
	"bytes"
	"encoding"

	"github.com/palomar-seats/packlog"
)

// FieldSetter is a frequent request body, whose usual form needs no reflection. encoding/json decodes every other
// form, and reports every error.
type FieldSetter interface {
	// SetField reports whether it has stored value as encoding/json would. It refuses a field that is set already.
	SetField(name []byte, value Scalar) bool
}

// ObjectList is a frequent request body whose only field is an array of FieldSetter objects.
type ObjectList interface {
	// CreateObjects reports whether that field has name, and if so gives it count empty objects.
	CreateObjects(name []byte, count int) bool
	GetObject(index int) FieldSetter
	// RemoveObjects precedes each use of encoding/json.
	RemoveObjects()
}

// Scalar is a JSON string of 1 or more printable ASCII characters without escapes, or an integer of up to 9 digits.
type Scalar struct {
	text   []byte // It is nil for an integer.
	number uint32
}

// SetString implements a case of FieldSetter.SetField.
func SetString(field *string, value Scalar) bool {
	if *field != "" || value.text == nil {
		return false
	}
	*field = string(value.text)
	return true
}

// SetNumber implements a case of FieldSetter.SetField.
func SetNumber[T uint16 | uint32](field **T, value Scalar) bool {
	if *field != nil || value.text != nil || uint32(T(value.number)) != value.number {
		return false
	}
	*field = new(T(value.number))
	return true
}

// SetText implements a case of FieldSetter.SetField.
func SetText[T any, P interface {
	*T
	encoding.TextUnmarshaler
}](field *P, value Scalar) bool {
	if *field != nil || value.text == nil {
		return false
	}
	*field = new(T)
	return (*field).UnmarshalText(value.text) == nil
}

// SetName implements a case of FieldSetter.SetField, for an enumeration whose zero value means an absent field.
func SetName[T comparable, P interface {
	*T
	encoding.TextUnmarshaler
}](field P, value Scalar) bool {
	var absent T
	return *field == absent && value.text != nil && field.UnmarshalText(value.text) == nil && *field != absent
}

// scanner is the unread part of a body.
type scanner []byte

// decodeUsualForm reports whether target has accepted all of body. Otherwise a FieldSetter may have some of its fields.
func decodeUsualForm(body scanner, target any) bool {
	switch target := target.(type) {
	case FieldSetter:
		return decodeFlatObject(&body, target) && len(body) == 0
	case ObjectList:
		if decodeObjectList(&body, target) && len(body) == 0 {
			return true
		}
		target.RemoveObjects()
	}
	return false
}

func decodeObjectList(body *scanner, target ObjectList) bool {
	if !body.skipToken('{') {
		return false
	}
	name, hasName := body.readScalar()
	count := bytes.Count(*body, []byte("{"))
	if !hasName || count == 0 || count > packlog.MaxEventCount || !body.skipToken(':') ||
		!target.CreateObjects(name.text, count) {
		return false
	}
	for index, separator := 0, byte('['); index < count; index, separator = index+1, ',' {
		if !body.skipToken(separator) || !decodeFlatObject(body, target.GetObject(index)) {
			return false
		}
	}
	return body.skipToken(']') && body.skipToken('}')
}

// decodeFlatObject reports whether body starts with an object of Scalar values, all of which target has accepted.
func decodeFlatObject(body *scanner, target FieldSetter) bool {
	for separator := byte('{'); body.skipToken(separator); separator = ',' {
		name, hasName := body.readScalar()
		if !hasName || name.text == nil || !body.skipToken(':') {
			return false
		}
		if value, hasValue := body.readScalar(); !hasValue || !target.SetField(name.text, value) {
			return false
		}
		if body.skipToken('}') {
			return true
		}
	}
	return false
}

// skipToken skips white space, and then token if that follows.
func (s *scanner) skipToken(token byte) bool {
	for ; len(*s) > 0; *s = (*s)[1:] {
		switch (*s)[0] {
		case token:
			*s = (*s)[1:]
			return true
		case ' ', '\t', '\r', '\n':
		default:
			return false
		}
	}
	return false
}

func (s *scanner) readScalar() (value Scalar, isValid bool) {
	if s.skipToken('"') {
		for size, character := range *s {
			if character == '"' {
				value.text, *s = (*s)[:size], (*s)[size+1:]
				return value, size > 0
			}
			if character < ' ' || character > '~' || character == '\\' {
				break
			}
		}
		return value, false
	}
	const maxDigitCount = 9
	input, size := *s, 0
	for ; size < len(input) && input[size] >= '0' && input[size] <= '9'; size++ {
		value.number = 10*value.number + uint32(input[size]-'0')
	}
	*s = input[size:]
	return value, size == 1 || size > 1 && size <= maxDigitCount && input[0] != '0'
}
