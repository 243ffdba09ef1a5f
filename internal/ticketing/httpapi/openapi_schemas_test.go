package httpapi

import (
	"encoding"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/palomar-seats/packlog/internal/node/httpjson"
	"github.com/palomar-seats/packlog/internal/ticketing/jsonapi"
	"github.com/palomar-seats/packlog/reservation"
)

type object = map[string]any

// annotations adds to the schema of each type, field or parameter with the name.
var annotations = map[string]object{
	"ID":                 {"description": "32 hexadecimal digits. Input may contain hyphens, as a UUID does."},
	"UserData":           {"description": "Up to 32 bytes, padded with zeros.", "pattern": "^([0-9a-fA-F]{2}){0,32}$"},
	"Status":             {"description": "ok, repeated and already_applied are successes."},
	"ClassName":          {"description": "An allocation or a price level: 1 to 16 bytes of UTF-8."},
	"price_levels":       {"description": "In the order of preference within each section. hold_in_show takes a set."},
	"linked":             {"description": "Joins this event and the next into an all-or-nothing chain."},
	"section":            {"description": "Section label."},
	"row":                {"description": "Row label."},
	"seat":               {"description": "Seat label."},
	"seat_index":         {"description": "Seat index, or ticket number within a pool reservation."},
	"quantity":           {"description": "Number of consecutive seat indexes. 1 if absent."},
	"line_index":         {"description": "Distinguishes the groups of a reservation in a section.", "maximum": 255},
	"exclusive_line":     {"description": "Makes line_index unique among the sections of the show."},
	"attempt":            {"description": "A new number repeats an ended hold or a whole release. 0 if absent."},
	"expired_only":       {"description": "Removes only the expired holds, so that the rest can be confirmed."},
	"operation_id":       {"description": "Identifies the operation, so that a repetition applies nothing."},
	"timeout_seconds":    {"description": "Duration of the hold."},
	"row_length":         {"description": "Seats per row of a new section; 0 is one row."},
	"customer_limit":     {"description": "Held plus sold seats per customer; 0 is unlimited."},
	"allow_anonymous":    {"description": "Lets a show with a customer limit accept holds without customer_id."},
	"hold_limit_seconds": {"description": "Longest lifetime of a hold."},
	"force":              {"description": "Lets delete_show delete held and sold seats."},
	"table":              {"description": "The table that has caused the status state_full."},
	"next_seat_index":    {"description": "first_seat_index of the next page. Absent on the last page."},
	"states":             {"description": "Two bits per seat, lowest first: 0 free, 1 held, 2 sold, 3 blocked."},
	"sequence":           {"description": "The number of events that the cluster had executed before, modulo 2^32."},
	"since":              {"description": "The offset of an earlier map, to which the changed sections apply."},
	"cursor":             {"description": "A next_cursor. live starts a list of reservations without a snapshot."},
	"next_cursor":        {"description": "cursor of the next page. Absent on the last page."},
	"error":              {"description": "A code of docs/reference/http-api.md, or the Status of a rejected lookup."},
	"outcome": {
		"description": "Outcome of this attempt. After unknown with a 5xx status, repeat the request with the same " +
			"Idempotency-Key. With a 4xx status, an earlier delivery may have been applied.",
		"enum": []string{httpjson.OutcomeNotApplied, httpjson.OutcomeUnknown},
	},
	"Idempotency-Key": {
		"description": "A retry with the same key and credential returns the first result.",
		"minLength":   1, "maxLength": 255,
	},
}

// schemaSet holds the named schemas of the document.
type schemaSet object

func annotateSchema(schema object, name string) object {
	maps.Copy(schema, annotations[name])
	return schema
}

// addSchema returns a reference to schema.
func (s schemaSet) addSchema(name string, schema object) object {
	s[name] = annotateSchema(schema, name)
	return object{"$ref": "#/components/schemas/" + name}
}

func (s schemaSet) describeValue(value any) object { return s.describeGoType(reflect.TypeOf(value)) }

func (s schemaSet) describeGoType(goType reflect.Type) object {
	isText := goType.Implements(reflect.TypeFor[encoding.TextMarshaler]())
	switch kind := goType.Kind(); {
	case kind == reflect.Pointer:
		return s.describeGoType(goType.Elem())
	case goType == reflect.TypeFor[time.Time]():
		return object{"type": "string", "format": "date-time"}
	case isText && kind == reflect.Uint8:
		return s.addSchema(goType.Name(), object{"type": "string", "enum": listEnumNames(goType)})
	case isText:
		return s.addSchema(goType.Name(), object{"type": "string"})
	case kind == reflect.Struct:
		name := strings.TrimPrefix(strings.TrimPrefix(goType.Name(), "Import"), "api")
		return s.addSchema(name, s.describeStruct(goType))
	case goType == reflect.TypeFor[[]byte]():
		return object{"type": "string", "contentEncoding": "base64"}
	case kind == reflect.Slice:
		return object{"type": "array", "items": s.describeGoType(goType.Elem())}
	case kind == reflect.Map:
		return object{"type": "object", "additionalProperties": s.describeGoType(goType.Elem())}
	case kind == reflect.String:
		return object{"type": "string"}
	case kind == reflect.Bool:
		return object{"type": "boolean"}
	case kind >= reflect.Uint8 && kind <= reflect.Uint32:
		return object{"type": "integer", "minimum": 0, "maximum": 1<<goType.Bits() - 1}
	default:
		return object{"type": "integer"}
	}
}

func listEnumNames(goType reflect.Type) (names []string) {
	for number := range 256 {
		value := reflect.ValueOf(number).Convert(goType).Interface()
		operation, isOperation := value.(reservation.Operation)
		if name := fmt.Sprint(value); name != fmt.Sprint(number) && (!isOperation || jsonapi.IsSupported(operation)) {
			names = append(names, name)
		}
	}
	return names
}

func (s schemaSet) describeStruct(goType reflect.Type) object {
	properties, required := object{}, []string{}
	s.addFields(goType, properties, &required)
	return object{"type": "object", "required": required, "properties": properties}
}

func (s schemaSet) addFields(goType reflect.Type, properties object, required *[]string) {
	for field := range goType.Fields() {
		name, options, _ := strings.Cut(field.Tag.Get("json"), ",")
		if field.Anonymous {
			s.addFields(field.Type, properties, required)
		}
		if name == "" || name == "-" {
			continue
		}
		if strings.Contains(options, "string") {
			field.Type = reflect.TypeFor[string]()
		}
		properties[name] = annotateSchema(s.describeGoType(field.Type), name)
		if !strings.Contains(options, "omit") {
			*required = append(*required, name)
		}
	}
}

// describeFields returns the schema of the fields that an operation takes.
func (s schemaSet) describeFields(operation reservation.Operation) object {
	all := s.describeStruct(reflect.TypeFor[jsonapi.Event]())["properties"].(object)
	maps.Copy(all["quantity"].(object), object{"minimum": 1, "maximum": reservation.MaxQuantity})
	selectFields := func(required []string, optional ...string) object {
		properties := object{}
		for _, name := range slices.Concat(required, optional) {
			properties[name] = all[name].(object)
		}
		return object{"type": "object", "required": required, "properties": properties}
	}
	choices, optional := jsonapi.ListFields(operation)
	var required []string
	var parts []object
	for _, names := range choices {
		if len(names) == 1 {
			required = append(required, names[0])
			continue
		}
		var alternatives []object
		for _, name := range names {
			alternatives = append(alternatives, selectFields([]string{name}))
		}
		parts = append(parts, object{"oneOf": alternatives})
	}
	parts = slices.Insert(parts, 0, selectFields(required, optional...))
	return s.addSchema(formatPascalCase(operation.String())+"Fields", object{"allOf": parts})
}

func formatPascalCase(name string) (text string) {
	for word := range strings.SplitSeq(name, "_") {
		text += strings.ToUpper(word[:1]) + word[1:]
	}
	return text
}
