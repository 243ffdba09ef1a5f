package jsonapi

import (
	"math/bits"
	"slices"
	"strings"

	"github.com/palomar-seats/packlog/internal/node/httpjson"
	"github.com/palomar-seats/packlog/reservation"
)

// ListFields returns the JSON fields of an operation. Each element of required has the names of which an
// event needs exactly one.
func ListFields(operation reservation.Operation) (required [][]string, optional []string) {
	rule := operationFields[operation]
	optional = []string{"linked"}
	for bit, text := range fieldNames {
		if names := strings.Split(text, " or "); rule.required>>bit&1 != 0 {
			required = append(required, names)
		} else if rule.optional>>bit&1 != 0 {
			optional = append(optional, names...)
		}
	}
	if (rule.required|rule.optional)&fieldSeat != 0 {
		optional = append(optional, "row")
	}
	if operation == reservation.OperationHoldInShow {
		optional = append(optional, "price_levels")
	}
	if operation == reservation.OperationHoldBestAvailable {
		optional = append(optional, "exclusive_line", "price_levels")
		sectionIndex := bits.OnesCount32(uint32(rule.required & (fieldSection - 1)))
		required[sectionIndex] = append(required[sectionIndex], "sections", "section_ids")
	}
	return required, optional
}

// CheckFieldValues is the httpjson.ObjectCheck of a request. It rejects the values that decode as an absent field,
// which would select a wider default, such as every show or no check of the customer.
func CheckFieldValues(fields []httpjson.Field) error {
	isSeat := func(field httpjson.Field) bool { return field.HasName("seat") }
	for _, field := range fields {
		switch {
		case field.IsNull:
			return NewInputError("field %q is null, expected a value or no field", field.Name)
		case !field.IsEmptyString:
		case field.HasName("section"), field.HasName("first_section"), field.HasName("last_section"), isSeat(field),
			field.HasName("row") && !slices.ContainsFunc(fields, isSeat):
			return NewInputError("field %q is empty, expected a label or no field", field.Name)
		}
	}
	return nil
}
