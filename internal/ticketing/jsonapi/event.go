// Package jsonapi is the JSON form of events, results and lookups, in which sections and seats may
// be named by label. The HTTP API and the command line share it, so both accept and print the same.
package jsonapi

import (
	"encoding/hex"
	"fmt"
	"math/bits"

	"github.com/palomar-seats/packlog/internal/node/httpjson"
	"github.com/palomar-seats/packlog/reservation"
)

// Event is one operation. A nil or empty field is absent. An operation rejects the fields that it
// does not use, so a mistake never passes silently.
type Event struct {
	Operation reservation.Operation `json:"operation"`
	// IsLinked joins the event and the next one into an all-or-nothing chain.
	IsLinked bool `json:"linked,omitempty"`

	Show *uint32 `json:"show,omitempty"`
	// Section is a label, and an alternative to SectionID.
	Section   string  `json:"section,omitempty"`
	SectionID *uint32 `json:"section_id,omitempty"`
	// Row and Seat are labels, and an alternative to SeatIndex.
	Row       string  `json:"row,omitempty"`
	Seat      string  `json:"seat,omitempty"`
	SeatIndex *uint32 `json:"seat_index,omitempty"`
	// Quantity counts consecutive seat indexes, within Row if Seat is set. The default is 1.
	Quantity  *uint16 `json:"quantity,omitempty"`
	LineIndex *uint32 `json:"line_index,omitempty"`
	// IsExclusiveLine makes LineIndex unique among the show's sections.
	IsExclusiveLine bool `json:"exclusive_line,omitempty"`
	// Attempt distinguishes a hold from an ended one of the same seats or order line, or a whole release from an
	// earlier one.
	Attempt *uint32 `json:"attempt,omitempty"`
	// IsExpiredOnly restricts release_reservation to expired holds.
	IsExpiredOnly bool `json:"expired_only,omitempty"`

	Allocation       *reservation.ClassName `json:"allocation,omitempty"`
	PriceLevel       *reservation.ClassName `json:"price_level,omitempty"`
	IsAccessible     *bool                  `json:"accessible,omitempty"`
	TargetAllocation *reservation.ClassName `json:"target_allocation,omitempty"`
	// Sections, SectionIDs and PriceLevels are in the order of preference; see [ExpandAlternatives].
	Sections    []string                `json:"sections,omitempty"`
	SectionIDs  []*uint32               `json:"section_ids,omitempty"`
	PriceLevels []reservation.ClassName `json:"price_levels,omitempty"`

	// These restrict hold_in_show to an inclusive range of section IDs, or to a group.
	FirstSection   string                 `json:"first_section,omitempty"`
	FirstSectionID *uint32                `json:"first_section_id,omitempty"`
	LastSection    string                 `json:"last_section,omitempty"`
	LastSectionID  *uint32                `json:"last_section_id,omitempty"`
	SectionGroup   *reservation.ClassName `json:"section_group,omitempty"`
	// Rank and Group are a reservation.SectionRanking.
	Rank  *uint32                `json:"rank,omitempty"`
	Group *reservation.ClassName `json:"group,omitempty"`

	ReservationID       *reservation.ID `json:"reservation_id,omitempty"`
	CustomerID          *reservation.ID `json:"customer_id,omitempty"`
	TargetReservationID *reservation.ID `json:"target_reservation_id,omitempty"`
	OperationID         *reservation.ID `json:"operation_id,omitempty"`
	TimeoutSeconds      *uint32         `json:"timeout_seconds,omitempty"`
	UserData            *UserData       `json:"user_data,omitempty"`

	Capacity         *uint32               `json:"capacity,omitempty"`
	RowLength        *uint16               `json:"row_length,omitempty"`
	CustomerLimit    *uint32               `json:"customer_limit,omitempty"`
	HoldLimitSeconds *uint32               `json:"hold_limit_seconds,omitempty"`
	SaleState        reservation.SaleState `json:"sale_state,omitempty"`
	LimitGroup       *uint32               `json:"limit_group,omitempty"`
	CountsTransfers  bool                  `json:"count_transfers,omitempty"`
	// AllowsAnonymous lets a show with a customer limit accept holds without a customer ID.
	AllowsAnonymous *bool `json:"allow_anonymous,omitempty"`
	// IsForced lets delete_show delete held and sold seats.
	IsForced bool `json:"force,omitempty"`
}

// UserData is the opaque data of a seat. Its text form is up to 64 hexadecimal digits; shorter
// input is padded with zero bytes.
type UserData [32]byte

// MarshalText implements encoding.TextMarshaler.
func (d UserData) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, d[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *UserData) UnmarshalText(text []byte) error {
	if len(text) > 2*len(d) {
		return fmt.Errorf("user data has %d characters, expected at most %d hexadecimal digits", len(text), 2*len(d))
	}
	*d = UserData{}
	if _, err := hex.Decode(d[:], text); err != nil {
		return fmt.Errorf("user data is %q, expected pairs of hexadecimal digits", text)
	}
	return nil
}

// InputError reports an event or a parameter that is invalid before anything is sent.
type InputError = httpjson.InputError

// NewInputError formats an InputError.
func NewInputError(format string, arguments ...any) error {
	return httpjson.NewInputError(format, arguments...)
}

// fieldSet has one bit per field of Event, or per pair of alternatives.
type fieldSet uint32

const (
	fieldShow fieldSet = 1 << iota
	fieldSection
	fieldSeat
	fieldQuantity
	fieldLineIndex
	fieldReservationID
	fieldCustomerID
	fieldTargetReservationID
	fieldTimeout
	fieldUserData
	fieldCapacity
	fieldRowLength
	fieldCustomerLimit
	fieldHoldLimit
	fieldSaleState
	fieldForce
	fieldOperationID
	fieldAllocation
	fieldPriceLevel
	fieldAccessible
	fieldTargetAllocation
	fieldLimitGroup
	fieldCountTransfers
	fieldAttempt
	fieldExpiredOnly
	fieldFirstSection
	fieldLastSection
	fieldSectionGroup
	fieldRank
	fieldGroup
	fieldAllowAnonymous

	fieldsOfSection      = fieldShow | fieldSection
	fieldsOfSeat         = fieldsOfSection | fieldSeat
	fieldsOfTicket       = fieldsOfSeat | fieldReservationID
	fieldsOfClass        = fieldAllocation | fieldPriceLevel | fieldAccessible
	fieldsOfHold         = fieldQuantity | fieldCustomerID | fieldTimeout | fieldUserData | fieldsOfClass | fieldAttempt
	fieldsOfOrder        = fieldShow | fieldCustomerID | fieldOperationID
	fieldsOfNewShow      = fieldCustomerLimit | fieldAllowAnonymous | fieldHoldLimit | fieldSaleState
	fieldsOfSectionRange = fieldFirstSection | fieldLastSection
	// fieldsOfSale are optional in the operations on held or sold seats.
	fieldsOfSale = fieldQuantity | fieldCustomerID | fieldOperationID
)

var fieldNames = [...]string{
	"show", "section or section_id", "seat or seat_index", "quantity", "line_index", "reservation_id",
	"customer_id", "target_reservation_id", "timeout_seconds", "user_data", "capacity", "row_length",
	"customer_limit", "hold_limit_seconds", "sale_state", "force", "operation_id",
	"allocation", "price_level", "accessible", "target_allocation", "limit_group", "count_transfers",
	"attempt", "expired_only", "first_section or first_section_id", "last_section or last_section_id",
	"section_group", "rank", "group", "allow_anonymous",
}

func (s fieldSet) getFirstName() string { return fieldNames[bits.TrailingZeros32(uint32(s))] }

// operationFields lists the operations that have a JSON form. The others are served by Service's
// lookups and by the manifest import.
var operationFields = [256]struct{ required, optional fieldSet }{
	reservation.OperationHold:              {fieldsOfTicket, fieldsOfHold},
	reservation.OperationHoldBestAvailable: {fieldsOfSection | fieldReservationID, fieldsOfHold | fieldLineIndex},
	reservation.OperationConfirm:           {fieldsOfTicket, fieldsOfSale | fieldUserData},
	reservation.OperationRelease:           {fieldsOfTicket, fieldsOfSale},
	reservation.OperationExtend:            {fieldsOfTicket | fieldTimeout, fieldsOfSale},
	reservation.OperationRefund:            {fieldsOfTicket, fieldsOfSale},
	reservation.OperationTransfer: {fieldsOfTicket | fieldTargetReservationID | fieldCustomerID,
		fieldsOfSale | fieldUserData},
	reservation.OperationLookup:             {fieldsOfSeat, 0},
	reservation.OperationLookupAvailability: {fieldsOfSection, fieldsOfClass},
	reservation.OperationCreateShow:         {fieldShow, fieldsOfNewShow},
	reservation.OperationCreateSection:      {fieldsOfSection | fieldCapacity, fieldRowLength},
	reservation.OperationCreatePool:         {fieldsOfSection | fieldCapacity, 0},
	reservation.OperationSetCapacity:        {fieldsOfSection | fieldCapacity, 0},
	reservation.OperationSetSaleState:       {fieldShow | fieldSaleState, 0},
	reservation.OperationSetCustomerLimit:   {fieldShow | fieldCustomerLimit, fieldAllowAnonymous},
	reservation.OperationSetHoldLimit:       {fieldShow | fieldHoldLimit, 0},
	reservation.OperationDeleteShow:         {fieldShow, fieldForce},
	reservation.OperationBlock:              {fieldsOfSeat, fieldQuantity},
	reservation.OperationUnblock:            {fieldsOfSeat, fieldQuantity},

	reservation.OperationSetSeatClass:          {fieldsOfSeat, fieldQuantity | fieldsOfClass},
	reservation.OperationSetAllocationState:    {fieldShow | fieldAllocation | fieldSaleState, 0},
	reservation.OperationSetAllocationCapacity: {fieldsOfSection | fieldAllocation | fieldCapacity, 0},
	reservation.OperationMoveAllocation:        {fieldsOfSection | fieldAllocation | fieldTargetAllocation, 0},
	reservation.OperationSetLimitScope:         {fieldShow, fieldLimitGroup | fieldCountTransfers},

	reservation.OperationHoldInShow: {fieldShow | fieldReservationID,
		fieldsOfHold | fieldLineIndex | fieldsOfSectionRange | fieldSectionGroup},
	reservation.OperationSetSectionRanking:    {fieldsOfSection, fieldRank | fieldGroup},
	reservation.OperationLookupSectionRanking: {fieldsOfSection, 0},

	reservation.OperationConfirmReservation: {fieldReservationID, fieldsOfOrder | fieldUserData},
	reservation.OperationReleaseReservation: {fieldReservationID, fieldsOfOrder | fieldExpiredOnly | fieldAttempt},
	reservation.OperationExtendReservation:  {fieldReservationID | fieldTimeout, fieldsOfOrder},
	reservation.OperationRefundReservation:  {fieldReservationID, fieldsOfOrder},
	reservation.OperationTransferReservation: {fieldReservationID | fieldTargetReservationID | fieldCustomerID,
		fieldsOfOrder | fieldUserData},
}

// IsSupported reports whether an operation has a JSON form.
func IsSupported(operation reservation.Operation) bool {
	return operationFields[operation].required != 0
}

func (e *Event) getFields() fieldSet {
	var fields fieldSet
	for bit, isPresent := range [len(fieldNames)]bool{
		e.Show != nil, e.Section != "" || e.SectionID != nil, e.Seat != "" || e.SeatIndex != nil,
		e.Quantity != nil, e.LineIndex != nil, e.ReservationID != nil, e.CustomerID != nil,
		e.TargetReservationID != nil, e.TimeoutSeconds != nil, e.UserData != nil, e.Capacity != nil,
		e.RowLength != nil, e.CustomerLimit != nil, e.HoldLimitSeconds != nil, e.SaleState != 0, e.IsForced,
		e.OperationID != nil, e.Allocation != nil, e.PriceLevel != nil, e.IsAccessible != nil,
		e.TargetAllocation != nil, e.LimitGroup != nil, e.CountsTransfers, e.Attempt != nil, e.IsExpiredOnly,
		e.FirstSection != "" || e.FirstSectionID != nil, e.LastSection != "" || e.LastSectionID != nil,
		e.SectionGroup != nil, e.Rank != nil, e.Group != nil, e.AllowsAnonymous != nil,
	} {
		if isPresent {
			fields |= 1 << bit
		}
	}
	return fields
}

func (e *Event) validate() error {
	fields, rule := e.getFields(), operationFields[e.Operation]
	switch missing, unused := rule.required&^fields, fields&^(rule.required|rule.optional); {
	case e.Operation == 0:
		return NewInputError("operation is missing")
	case !IsSupported(e.Operation):
		return NewInputError("operation %v has no JSON form", e.Operation)
	case missing != 0:
		return NewInputError("%v needs %s", e.Operation, missing.getFirstName())
	case unused != 0:
		return NewInputError("%v does not take %s", e.Operation, unused.getFirstName())
	case e.Section != "" && e.SectionID != nil:
		return NewInputError("section and section_id exclude each other")
	case e.Seat != "" && e.SeatIndex != nil:
		return NewInputError("seat and seat_index exclude each other")
	case e.IsExclusiveLine && e.Operation != reservation.OperationHoldBestAvailable:
		return NewInputError("%v does not take exclusive_line", e.Operation)
	case e.OperationID != nil && e.OperationID.IsZero():
		return NewInputError("operation_id is zero, expected another ID or no field")
	case e.Operation == reservation.OperationSetSeatClass && fields&fieldsOfClass == 0:
		return NewInputError("%v needs allocation, price_level or accessible", e.Operation)
	case e.IsAccessible != nil && !*e.IsAccessible &&
		(e.Operation == reservation.OperationHold || e.Operation == reservation.OperationLookupAvailability):
		return NewInputError("accessible is false, expected true or no value: %v cannot exclude accessible seats",
			e.Operation)
	case e.Row != "" && e.Seat == "":
		return NewInputError("row needs seat")
	case e.Operation == reservation.OperationCreateShow && e.SaleState > reservation.SalePaused:
		return NewInputError("sale_state of a new show is %v, expected open or paused", e.SaleState)
	case e.Operation == reservation.OperationHoldInShow:
		return e.validateShowSearch(fields)
	}
	return nil
}

// encode returns the binary form of a valid event. Labels are left to Service.EncodeEvents.
func (e *Event) encode() reservation.Event {
	// No operation takes two of the fields that share a binary field, so their sum selects one.
	event := reservation.Event{
		Operation: e.Operation, Show: getValue(e.Show), Section: getValue(e.SectionID),
		Seat:           getValue(e.SeatIndex) + getValue(e.LineIndex),
		Quantity:       getValue(e.Quantity) + getValue(e.RowLength),
		TimeoutSeconds: getValue(e.TimeoutSeconds) + getValue(e.HoldLimitSeconds),
		Value:          getValue(e.Capacity) + getValue(e.CustomerLimit) + getValue(e.Attempt),
		ReservationID:  getValue(e.ReservationID), CustomerID: getValue(e.CustomerID),
		TargetReservationID: getValue(e.TargetReservationID), UserData: getValue(e.UserData),
		OperationID: getValue(e.OperationID),
	}
	if e.Quantity == nil && addressesSeats(e.Operation) {
		event.Quantity = 1
	}
	if e.Operation == reservation.OperationSetSaleState {
		event.Value = uint32(e.SaleState)
	} else if e.SaleState == reservation.SalePaused {
		event.Flags |= reservation.FlagPaused
	}
	if e.IsExclusiveLine {
		event.Flags |= reservation.FlagExclusiveLine
	}
	if e.IsExpiredOnly {
		event.Flags |= reservation.FlagExpiredOnly
	}
	if e.AllowsAnonymous != nil {
		event = event.WithAnonymousHolds(*e.AllowsAnonymous)
	}
	if e.IsForced {
		event.Value = 1
	}
	event = e.encodeClass(event)
	if e.Operation.IsWholeReservation() && e.Show != nil {
		event = event.WithShow(*e.Show)
	}
	if e.IsLinked {
		event.Flags |= reservation.FlagLinked
	}
	return event
}

func addressesSeats(operation reservation.Operation) bool {
	return operationFields[operation].required&fieldSeat != 0 || operation.IsHold()
}

func getValue[T any](pointer *T) (value T) {
	if pointer != nil {
		value = *pointer
	}
	return value
}
