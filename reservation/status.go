package reservation

// Status is the outcome of an event. [Status.GetDescription] explains each value.
type Status uint8

// Successes. The value 0 is not a status.
const (
	StatusOK Status = iota + 1
	StatusRepeated
)

// Validation errors: the event is malformed or names inventory that does not exist.
const (
	StatusInvalidOperation Status = iota + 16
	StatusInvalidFlags
	StatusInvalidReservedBytes
	StatusInvalidQuantity
	StatusInvalidReservationID
	StatusInvalidTimeout
	StatusInvalidValue
	StatusInvalidLabel
	StatusPermissionDenied
	StatusLinkedChainOpen
	StatusShowNotFound
	StatusSectionNotFound
	StatusSeatNotFound
	StatusWrongSectionKind
	StatusLabelNotFound
)

// StatusLimitOutOfRange is the validation error of OperationRaiseLimit.
const StatusLimitOutOfRange Status = 40

// Validation errors of classes.
const (
	StatusClassNotFound Status = iota + 41
	StatusClassLimitExceeded
)

// Rejections that depend on the earlier events of the request or on the settings of a show.
const (
	// StatusWorkLimitExceeded is transient: send the event again in a new request.
	StatusWorkLimitExceeded Status = iota + 100
	StatusShowConflict
	StatusSaleNotClosed
	StatusShowDeleted
)

// Rejections that depend on the state of the sale.
const (
	StatusLinkedEventFailed Status = iota + 64
	StatusSeatHeld
	StatusSeatSold
	StatusSeatBlocked
	StatusSoldOut
	StatusTemporarilyHeld
	StatusNoAdjacentSeats
	StatusSalePaused
	StatusSaleClosed
	StatusCustomerLimitExceeded
	StatusReservationNotFound
	StatusNotOwner
	StatusHoldExpired
	StatusAlreadyConfirmed
	StatusNotConfirmed
	StatusExtensionLimitExceeded
	StatusReservationConflict
	StatusCustomerMismatch
	StatusReservationFull
	StatusCapacityInUse
	StatusSectionConflict
	StatusLabelConflict
	StatusShowInUse
	StatusStateFull
	StatusReservationEnded
	StatusAlreadyApplied
	StatusOperationIDRequired
	StatusOperationIDConflict
	StatusClassMismatch
	StatusShowCancelled
	StatusChannelMismatch
	StatusReservationIDTooOld
	StatusHeldSeatLimitExceeded
	StatusCustomerIDRequired
)

// StatusHoldSuspended means that a long outage of the cluster may have ended the hold. It can only be released,
// unless the operator's correction of the time resumes it.
const StatusHoldSuspended Status = 120

// IsSuccess reports whether the event's effect is in place: StatusOK or StatusRepeated.
func (status Status) IsSuccess() bool { return status == StatusOK || status == StatusRepeated }

// IsValidationError reports whether the event is malformed or names inventory that does not exist.
func (status Status) IsValidationError() bool {
	return status >= StatusInvalidOperation && status < StatusLinkedEventFailed
}

// GetDescription returns the meaning of the status as a lower-case clause.
func (status Status) GetDescription() string { return statusDescriptions[status] }

var statusDescriptions = [256]string{
	StatusOK:                     "the event was applied",
	StatusRepeated:               "the event's effect was already in place, and nothing changed",
	StatusInvalidOperation:       "the operation is not defined in the cluster's rules version",
	StatusInvalidFlags:           "an undefined flag is set",
	StatusInvalidReservedBytes:   "a reserved byte is not zero, or the operation takes no operation ID",
	StatusInvalidQuantity:        "the quantity is not between 1 and 64",
	StatusInvalidReservationID:   "a reservation ID is zero, or a transfer's target equals its source",
	StatusInvalidTimeout:         "the timeout exceeds the show's hold limit",
	StatusInvalidValue:           "a capacity, limit, sale state, index, selection or new section ID is out of range",
	StatusInvalidLabel:           "the label is empty",
	StatusPermissionDenied:       "the operation needs the administrator role",
	StatusLinkedChainOpen:        "the last event of the request has the linked flag",
	StatusShowNotFound:           "the show does not exist",
	StatusSectionNotFound:        "the section does not exist, or a hold in a show selects no section",
	StatusSeatNotFound:           "a seat index is outside the section",
	StatusWrongSectionKind:       "the operation needs a seated section and the section is a pool, or the reverse",
	StatusLabelNotFound:          "the label does not exist",
	StatusLimitOutOfRange:        "the limit is below the table's current limit or above its ceiling",
	StatusWorkLimitExceeded:      "the request has used its work budget, and the event can be sent again",
	StatusShowConflict:           "the show exists with another sale state, customer limit or hold limit",
	StatusSaleNotClosed:          "the deletion of a show needs a closed sale",
	StatusShowDeleted:            "the ID belongs to a deleted show and cannot be used again",
	StatusLinkedEventFailed:      "another event of the linked chain was rejected",
	StatusSeatHeld:               "a seat is held by another reservation",
	StatusSeatSold:               "a seat is sold to another reservation",
	StatusSeatBlocked:            "a seat is blocked",
	StatusSoldOut:                "too few seats are unsold",
	StatusTemporarilyHeld:        "too few seats are free, but enough are unsold",
	StatusNoAdjacentSeats:        "enough seats are free, but they are not adjacent",
	StatusSalePaused:             "the sale is paused",
	StatusSaleClosed:             "the sale is closed",
	StatusCustomerLimitExceeded:  "the customer would exceed the show's limit of held plus sold seats",
	StatusReservationNotFound:    "the reservation does not have the seat",
	StatusNotOwner:               "a seat belongs to another reservation",
	StatusHoldExpired:            "the hold has expired",
	StatusHoldSuspended:          "a long outage may have ended the hold, so it can only be released",
	StatusAlreadyConfirmed:       "a seat is sold, and the operation needs a hold or is another payment",
	StatusNotConfirmed:           "a seat is only held, and the operation needs a sale",
	StatusExtensionLimitExceeded: "the hold would last longer than the show's hold limit",
	StatusReservationConflict:    "the reservation has some of the seats, or the order line, from a different event",
	StatusCustomerMismatch:       "the reservation belongs to another customer",
	StatusReservationFull:        "the reservation would have more than 256 seats",
	StatusCapacityInUse:          "the capacity conflicts with held, sold or allocated seats",
	StatusSectionConflict:        "the section exists with another kind, capacity or row length",
	StatusLabelConflict:          "the label names something else, or the section or seat has another label",
	StatusShowInUse:              "held or sold seats prevent a first customer limit, or a deletion without force",
	StatusStateFull:              "a table of the cluster has reached its limit",
	StatusReservationEnded:       "this hold, or the whole reservation, has ended, or this call was rejected before",
	StatusReservationIDTooOld:    "the reservation may have ended; start it again with a new ID",
	StatusHeldSeatLimitExceeded:  "the credential would hold more seats than its max_held_seats",
	StatusCustomerIDRequired:     "the show has a customer limit, so a hold needs a customer ID",
	StatusAlreadyApplied:         "an earlier request has applied this event with its operation ID",
	StatusOperationIDRequired:    "the reservation has done this before; to do it again, set an operation ID",
	StatusOperationIDConflict:    "the reservation has used the operation ID with other arguments",
	StatusClassNotFound:          "the show has no allocation or price level with this name",
	StatusClassLimitExceeded:     "the show would have more than 16 allocations or 63 price levels",
	StatusClassMismatch:          "a seat has another allocation, price level or accessibility",
	StatusShowCancelled:          "the show is cancelled",
	StatusChannelMismatch:        "the reservation belongs to another sales channel",
}
