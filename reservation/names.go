package reservation

import (
	"fmt"
	"slices"
	"strconv"
)

// nameTable maps the values of an enumeration to their names in JSON and on the command line.
type nameTable [256]string

func (names *nameTable) getName(value uint8) string {
	if names[value] == "" {
		return strconv.Itoa(int(value))
	}
	return names[value]
}

// parseName accepts whatever getName returns.
func parseName[T ~uint8](names *nameTable, kind string, text []byte, value *T) error {
	for candidate := range names {
		if names.getName(uint8(candidate)) == string(text) {
			*value = T(candidate)
			return nil
		}
	}
	expected := slices.DeleteFunc(slices.Clone(names[:]), func(name string) bool { return name == "" })
	return fmt.Errorf("invalid %s %q: expected one of %v", kind, text, expected)
}

var operationNames = nameTable{
	OperationHold:                "hold",
	OperationConfirm:             "confirm",
	OperationRelease:             "release",
	OperationExtend:              "extend",
	OperationRefund:              "refund",
	OperationTransfer:            "transfer",
	OperationHoldBestAvailable:   "hold_best_available",
	OperationLookup:              "lookup",
	OperationLookupReservation:   "lookup_reservation",
	OperationLookupAvailability:  "lookup_availability",
	OperationLookupShow:          "lookup_show",
	OperationScanSeats:           "scan_seats",
	OperationLookupSectionLabel:  "lookup_section_label",
	OperationLookupSeatLabel:     "lookup_seat_label",
	OperationResolveSectionLabel: "resolve_section_label",
	OperationResolveSeatLabel:    "resolve_seat_label",
	OperationListShows:           "list_shows",
	OperationListSections:        "list_sections",
	OperationCreateShow:          "create_show",
	OperationCreateSection:       "create_section",
	OperationCreatePool:          "create_pool",
	OperationSetCapacity:         "set_capacity",
	OperationSetSaleState:        "set_sale_state",
	OperationSetCustomerLimit:    "set_customer_limit",
	OperationSetHoldLimit:        "set_hold_limit",
	OperationBlock:               "block",
	OperationUnblock:             "unblock",
	OperationSetSectionLabel:     "set_section_label",
	OperationSetSeatLabel:        "set_seat_label",
	OperationDeleteShow:          "delete_show",
	OperationRaiseLimit:          "raise_limit",

	OperationLookupSaleSettings:    "lookup_sale_settings",
	OperationLookupAllocation:      "lookup_allocation",
	OperationLookupPriceLevel:      "lookup_price_level",
	OperationScanClasses:           "scan_classes",
	OperationSetSeatClass:          "set_seat_class",
	OperationSetAllocationState:    "set_allocation_state",
	OperationSetAllocationCapacity: "set_allocation_capacity",
	OperationMoveAllocation:        "move_allocation",
	OperationSetLimitScope:         "set_limit_scope",
	OperationConfirmReservation:    "confirm_reservation",
	OperationReleaseReservation:    "release_reservation",
	OperationExtendReservation:     "extend_reservation",
	OperationRefundReservation:     "refund_reservation",
	OperationTransferReservation:   "transfer_reservation",
	OperationHoldInShow:            "hold_in_show",
	OperationLookupSectionRanking:  "lookup_section_ranking",
	OperationSetSectionRanking:     "set_section_ranking",
}

// OperationExpire is the operation of an expiry in the change feed. It is not valid in a request.
const OperationExpire Operation = 0

const expireName = "expire"

// String returns the snake_case name of the operation, or its number if it is undefined.
func (operation Operation) String() string {
	if operation == OperationExpire {
		return expireName
	}
	return operationNames.getName(uint8(operation))
}

// MarshalText implements encoding.TextMarshaler.
func (operation Operation) MarshalText() ([]byte, error) { return []byte(operation.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (operation *Operation) UnmarshalText(text []byte) error {
	if string(text) == expireName {
		*operation = OperationExpire
		return nil
	}
	return parseName(&operationNames, "operation", text, operation)
}

var statusNames = nameTable{
	StatusOK:                     "ok",
	StatusRepeated:               "repeated",
	StatusInvalidOperation:       "invalid_operation",
	StatusInvalidFlags:           "invalid_flags",
	StatusInvalidReservedBytes:   "invalid_reserved_bytes",
	StatusInvalidQuantity:        "invalid_quantity",
	StatusInvalidReservationID:   "invalid_reservation_id",
	StatusInvalidTimeout:         "invalid_timeout",
	StatusInvalidValue:           "invalid_value",
	StatusInvalidLabel:           "invalid_label",
	StatusPermissionDenied:       "permission_denied",
	StatusLinkedChainOpen:        "linked_chain_open",
	StatusShowNotFound:           "show_not_found",
	StatusSectionNotFound:        "section_not_found",
	StatusSeatNotFound:           "seat_not_found",
	StatusWrongSectionKind:       "wrong_section_kind",
	StatusLabelNotFound:          "label_not_found",
	StatusLimitOutOfRange:        "limit_out_of_range",
	StatusWorkLimitExceeded:      "work_limit_exceeded",
	StatusShowConflict:           "show_conflict",
	StatusSaleNotClosed:          "sale_not_closed",
	StatusShowDeleted:            "show_deleted",
	StatusLinkedEventFailed:      "linked_event_failed",
	StatusSeatHeld:               "seat_held",
	StatusSeatSold:               "seat_sold",
	StatusSeatBlocked:            "seat_blocked",
	StatusSoldOut:                "sold_out",
	StatusTemporarilyHeld:        "temporarily_held",
	StatusNoAdjacentSeats:        "no_adjacent_seats",
	StatusSalePaused:             "sale_paused",
	StatusSaleClosed:             "sale_closed",
	StatusCustomerLimitExceeded:  "customer_limit_exceeded",
	StatusReservationNotFound:    "reservation_not_found",
	StatusNotOwner:               "not_owner",
	StatusHoldExpired:            "hold_expired",
	StatusHoldSuspended:          "hold_suspended",
	StatusAlreadyConfirmed:       "already_confirmed",
	StatusNotConfirmed:           "not_confirmed",
	StatusExtensionLimitExceeded: "extension_limit_exceeded",
	StatusReservationConflict:    "reservation_conflict",
	StatusCustomerMismatch:       "customer_mismatch",
	StatusReservationFull:        "reservation_full",
	StatusCapacityInUse:          "capacity_in_use",
	StatusSectionConflict:        "section_conflict",
	StatusLabelConflict:          "label_conflict",
	StatusShowInUse:              "show_in_use",
	StatusStateFull:              "state_full",
	StatusReservationEnded:       "reservation_ended",
	StatusAlreadyApplied:         "already_applied",
	StatusOperationIDRequired:    "operation_id_required",
	StatusOperationIDConflict:    "operation_id_conflict",
	StatusClassNotFound:          "class_not_found",
	StatusClassLimitExceeded:     "class_limit_exceeded",
	StatusClassMismatch:          "class_mismatch",
	StatusShowCancelled:          "show_cancelled",
	StatusChannelMismatch:        "channel_mismatch",
	StatusReservationIDTooOld:    "reservation_id_too_old",
	StatusHeldSeatLimitExceeded:  "held_seat_limit_exceeded",
	StatusCustomerIDRequired:     "customer_id_required",
}

// String returns the snake_case name of the status, or its number if it is undefined.
func (status Status) String() string { return statusNames.getName(uint8(status)) }

// MarshalText implements encoding.TextMarshaler.
func (status Status) MarshalText() ([]byte, error) { return []byte(status.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (status *Status) UnmarshalText(text []byte) error {
	return parseName(&statusNames, "status", text, status)
}

var seatStateNames = nameTable{
	SeatFree:    "free",
	SeatHeld:    "held",
	SeatSold:    "sold",
	SeatBlocked: "blocked",
	SeatExpired: "expired",
}

// String returns the snake_case name of the seat state, or its number if it is undefined.
func (state SeatState) String() string { return seatStateNames.getName(uint8(state)) }

// MarshalText implements encoding.TextMarshaler.
func (state SeatState) MarshalText() ([]byte, error) { return []byte(state.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (state *SeatState) UnmarshalText(text []byte) error {
	return parseName(&seatStateNames, "seat state", text, state)
}

var saleStateNames = nameTable{
	SaleOpen:      "open",
	SalePaused:    "paused",
	SaleClosed:    "closed",
	SaleCancelled: "cancelled",
}

// String returns the snake_case name of the sale state, or its number if it is undefined.
func (state SaleState) String() string { return saleStateNames.getName(uint8(state)) }

// MarshalText implements encoding.TextMarshaler.
func (state SaleState) MarshalText() ([]byte, error) { return []byte(state.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (state *SaleState) UnmarshalText(text []byte) error {
	return parseName(&saleStateNames, "sale state", text, state)
}
