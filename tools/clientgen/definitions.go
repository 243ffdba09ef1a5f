package main

import (
	"encoding/json"
	"maps"
	"math"
	"os"
	"path"
	"slices"

	"github.com/palomar-seats/packlog/reservation"
)

// responseNames are the schemas that the clients decode.
var responseNames = []string{
	"Change", "GatewayList", "Layout", "Page", "Reservation", "Results", "SeatDetail", "SeatMap", "Show",
	"ShowAvailability", "ShowPage",
}

type schema struct {
	Reference                                  string `json:"$ref"`
	Type, Format, ContentEncoding, Description string
	Maximum                                    uint64
	Enum, Required                             []string
	Items                                      *schema
	Properties                                 map[string]schema
	AllOf, OneOf                               []schema
}

// fieldType has the name of one type in each language. JavaClass is not primitive.
type fieldType struct{ Python, Java, JavaClass string }

type field struct {
	fieldType
	Name, Description string
	IsList            bool
}

// definition is an enumeration if it has Values, and otherwise a record.
type definition struct {
	Name               string
	Values             []string
	Required, Optional []field
	// Operation is set in an event.
	Operation reservation.Operation
}

// definitions is the input of the templates.
type definitions struct {
	Events  []definition
	Models  map[string]definition
	schemas map[string]schema
}

func loadDefinitions(documentPath string) (*definitions, error) {
	content, err := os.ReadFile(documentPath)
	if err != nil {
		return nil, err
	}
	var document struct {
		Components struct{ Schemas map[string]schema }
	}
	if err := json.Unmarshal(content, &document); err != nil {
		return nil, err
	}
	d := &definitions{Models: map[string]definition{}, schemas: document.Components.Schemas}
	for _, name := range responseNames {
		d.resolveType(schema{Reference: name})
	}
	for _, name := range d.schemas["Operation"].Enum {
		event := d.describeSchema(name, mergeAlternatives(d.schemas[formatPascalCase(name)+"Fields"]))
		if err := event.Operation.UnmarshalText([]byte(name)); err != nil {
			return nil, err
		}
		d.Events = append(d.Events, event)
	}
	return d, nil
}

// mergeAlternatives makes each field of a choice optional. It omits linked, which the clients set.
func mergeAlternatives(fields schema) schema {
	merged := fields.AllOf[0]
	for _, choice := range fields.AllOf[1:] {
		for _, alternative := range choice.OneOf {
			maps.Copy(merged.Properties, alternative.Properties)
		}
	}
	delete(merged.Properties, "linked")
	return merged
}

func (d *definitions) describeSchema(name string, source schema) definition {
	describeField := func(name string) field {
		property := source.Properties[name]
		return field{d.resolveType(property), name, property.Description, property.Items != nil}
	}
	result := definition{Name: name, Values: source.Enum}
	for _, name := range source.Required {
		result.Required = append(result.Required, describeField(name))
	}
	for _, name := range slices.Sorted(maps.Keys(source.Properties)) {
		if !slices.Contains(source.Required, name) {
			result.Optional = append(result.Optional, describeField(name))
		}
	}
	return result
}

// resolveType also adds the records and enumerations that source refers to to Models.
func (d *definitions) resolveType(source schema) fieldType {
	name := path.Base(source.Reference)
	switch target := d.schemas[name]; {
	case name == "ID":
		return fieldType{"UUID", "UUID", "UUID"}
	case target.Enum != nil || target.Properties != nil:
		d.Models[name] = d.describeSchema(name, target)
		return fieldType{name, name, name}
	case source.Reference != "":
		return d.resolveType(target)
	case source.Items != nil:
		item := d.resolveType(*source.Items)
		list := "List<" + item.JavaClass + ">"
		return fieldType{"Sequence[" + item.Python + "]", list, list}
	case source.Type == "boolean":
		return fieldType{"bool", "boolean", "Boolean"}
	case source.Type == "integer" && source.Maximum != 0 && source.Maximum <= math.MaxInt32:
		return fieldType{"int", "int", "Integer"}
	case source.Type == "integer":
		return fieldType{"int", "long", "Long"}
	case source.Format == "date-time":
		return fieldType{"datetime", "Instant", "Instant"}
	case source.ContentEncoding == "base64":
		return fieldType{"bytes", "byte[]", "byte[]"}
	default:
		return fieldType{"str", "String", "String"}
	}
}
