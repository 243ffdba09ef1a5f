package reservation

// Event is one operation. Its memory layout is its little-endian wire layout. Fields that
// are usually equal within a request have their own 8-byte words, because packs omit words
// that equal the previous event's. An operation ignores the fields that it does not use.
type Event struct {
	Operation Operation // Offset 0.
	Flags     Flags     // Offset 1.
	// Quantity is the number of consecutive seats from Seat, 1 to MaxQuantity. The event
	// applies to all of them or to none. Offset 2.
	Quantity uint16
	// Seat is the index of the first seat. In a pool it is the index of the first ticket
	// within the reservation. Offset 4.
	Seat    uint32
	Show    uint32 // Offset 8.
	Section uint32 // Offset 12.
	// TimeoutSeconds is the duration of a hold. The expiry time is rounded up to a whole
	// second of logged time. Offset 16.
	TimeoutSeconds uint32
	// Value is the numeric argument that the operation documents. Offset 20.
	Value         uint32
	ReservationID ID // Offset 24.
	// CustomerID is the customer of a hold, or the recipient of a transfer. The zero ID makes the
	// reservation a customer of its own; see FlagAllowAnonymous. In the other sales operations it is
	// optional: unless it is zero, it must be the reservation's. Offset 40.
	CustomerID ID
	// UserData is opaque. A hold stores it with each seat; a confirmation or a transfer
	// replaces it unless it is all zero. Offset 56.
	UserData [32]byte
	// TargetReservationID is the recipient's reservation in a transfer. Offset 88.
	TargetReservationID ID
	// OperationID optionally identifies a sales operation other than a hold. A reservation applies each
	// of these operations once per ID, in one event or one linked chain; later ones get
	// StatusAlreadyApplied. In the other operations it must be zero. Offset 104.
	OperationID ID
	// Reserved must be zero, except in OperationHoldInShow. Offset 120.
	Reserved [8]byte
}

// OperationRetentionDays is the minimum time for which the cluster keeps an operation ID, or the identity of an
// operation on a whole reservation. It keeps them longer while their show exists, and for ever if the event names
// no show. That of a release or an extension lasts until an hour after the end of its hold.
const OperationRetentionDays = 30

// WithOperationID returns the event with its OperationID set to id.
func (event Event) WithOperationID(id ID) Event {
	event.OperationID = id
	return event
}

// WithAttempt returns a hold with the attempt number (Event.Value), which is 0 by default. A hold that was released or
// has expired gets StatusReservationEnded. To hold its seats or its order line again, use a new number. The release of
// a whole reservation without an operation ID applies once per number too.
func (event Event) WithAttempt(attempt uint32) Event {
	event.Value = attempt
	return event
}

// GetAttempt returns the attempt number of a hold or a whole release; see [Event.WithAttempt].
func (event *Event) GetAttempt() uint32 { return event.Value }

// Flags modify an event.
type Flags uint8

// The flags.
const (
	// FlagLinked links the event to the next one of its request. A chain ends at the first
	// event without the flag, and applies wholly or not at all.
	FlagLinked Flags = 1 << iota
	// FlagPaused makes OperationCreateShow create the show with its sale paused.
	FlagPaused
	// FlagGapBefore makes OperationSetSeatLabel record that the seat is not adjacent to the
	// previous index, because it starts a row or follows an aisle.
	FlagGapBefore
	// FlagAccessible is Class.IsAccessible; see [Event.WithClass].
	FlagAccessible
	// FlagExclusiveLine makes the order line of OperationHoldBestAvailable one line of the show, not
	// of the section. If the reservation has that line in another section, the status is
	// StatusReservationConflict, so of several such events at most one takes seats.
	FlagExclusiveLine
	// FlagClass says that the event has the names of a Class. They occupy TargetReservationID and
	// OperationID in a hold, and otherwise UserData.
	FlagClass
	// FlagOneShow restricts an operation on a whole reservation to Event.Show.
	FlagOneShow
	// FlagExpiredOnly restricts OperationReleaseReservation to expired holds.
	FlagExpiredOnly

	// KnownFlags is the union of the flags that every operation accepts.
	KnownFlags = FlagLinked | FlagPaused | FlagGapBefore | FlagAccessible | FlagExclusiveLine | FlagClass | FlagOneShow
)

// These flags reuse the bits of flags that their operations do not have.
const (
	// FlagAllowAnonymous makes the show of OperationCreateShow or OperationSetCustomerLimit accept holds without a
	// customer ID while it has a customer limit. Each such reservation then has a limit of its own.
	FlagAllowAnonymous = FlagGapBefore
	// FlagRequireCustomerID makes OperationSetCustomerLimit revert FlagAllowAnonymous. Without either flag, the show
	// keeps its setting.
	FlagRequireCustomerID = FlagExpiredOnly
	// FlagVoid is valid in an operation on named seats that has an operation ID; see [NewVoid].
	FlagVoid = FlagExpiredOnly
)

// LinkEvents makes events one all-or-nothing chain and returns the same slice.
func LinkEvents(events []Event) []Event {
	for index := range events {
		events[index].Flags |= FlagLinked
	}
	if len(events) > 0 {
		events[len(events)-1].Flags &^= FlagLinked
	}
	return events
}

// Operation selects what an event does. The constructor of each operation documents its fields.
type Operation uint8

// Sales operations. The value 0 is invalid.
const (
	OperationHold Operation = iota + 1
	OperationConfirm
	OperationRelease
	OperationExtend
	OperationRefund
	OperationTransfer
	OperationHoldBestAvailable
	OperationConfirmReservation
	OperationReleaseReservation
	OperationExtendReservation
	OperationRefundReservation
	OperationTransferReservation
	OperationHoldInShow
)

// Read-only operations.
const (
	OperationLookup Operation = iota + firstReadOperation
	OperationLookupReservation
	OperationLookupAvailability
	OperationLookupShow
	OperationScanSeats
	OperationLookupSectionLabel
	OperationLookupSeatLabel
	OperationResolveSectionLabel
	OperationResolveSeatLabel
	OperationListShows
	OperationListSections
)

// Read-only operations of classes and rankings.
const (
	OperationLookupSaleSettings Operation = iota + 48
	OperationLookupAllocation
	OperationLookupPriceLevel
	OperationScanClasses
	OperationLookupSectionRanking
)

// Operations that need the administrator role.
const (
	OperationCreateShow Operation = iota + firstPrivilegedOperation
	OperationCreateSection
	OperationCreatePool
	OperationSetCapacity
	OperationSetSaleState
	OperationSetCustomerLimit
	OperationSetHoldLimit
	OperationBlock
	OperationUnblock
	OperationSetSectionLabel
	OperationSetSeatLabel
	OperationDeleteShow
	OperationRaiseLimit
	OperationSetSeatClass
	OperationSetAllocationState
	OperationSetAllocationCapacity
	OperationMoveAllocation
	OperationSetLimitScope
	OperationSetSectionRanking
)

const (
	firstReadOperation       = 32
	firstPrivilegedOperation = 64
)

// IsReadOnly reports whether the operation is a lookup.
func (operation Operation) IsReadOnly() bool {
	return operation >= firstReadOperation && operation < firstPrivilegedOperation
}

// IsPrivileged reports whether the operation needs the administrator role.
func (operation Operation) IsPrivileged() bool { return operation >= firstPrivilegedOperation }

// IsHold reports whether the operation is OperationHold, OperationHoldBestAvailable or OperationHoldInShow.
func (operation Operation) IsHold() bool {
	return operation == OperationHold || operation == OperationHoldBestAvailable || operation == OperationHoldInShow
}

// TakesOperationID reports whether Event.OperationID may be set.
func (operation Operation) TakesOperationID() bool {
	operation = operation.GetSeatOperation()
	return operation >= OperationConfirm && operation <= OperationTransfer
}

// IsValid reports whether the operation is defined.
func (operation Operation) IsValid() bool { return operationNames[operation] != "" }

// SeatField selects what OperationLookup returns in Result.ReservationID.
type SeatField uint32

// The fields of a held or sold seat.
const (
	SeatFieldReservationID SeatField = iota
	SeatFieldCustomerID
	SeatFieldUserDataLow  // Bytes 0 to 15 of the user data.
	SeatFieldUserDataHigh // Bytes 16 to 31 of the user data.
)
