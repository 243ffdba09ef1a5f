package jsonapi

import (
	"math/bits"
	"strings"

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
	if operation == reservation.OperationHoldBestAvailable {
		optional = append(optional, "exclusive_line", "price_levels")
		sectionIndex := bits.OnesCount32(uint32(rule.required & (fieldSection - 1)))
		required[sectionIndex] = append(required[sectionIndex], "sections", "section_ids")
	}
	return required, optional
}
