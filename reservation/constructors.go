package reservation

// Seats addresses Quantity consecutive seats of one section, starting at index Seat. In a
// pool it addresses tickets of the reservation, numbered by the caller, usually from 0.
type Seats struct {
	Show     uint32
	Section  uint32
	Seat     uint32
	Quantity uint16
}

func newSeatsEvent(operation Operation, seats Seats, reservationID ID) Event {
	return Event{
		Operation: operation, Show: seats.Show, Section: seats.Section, Seat: seats.Seat,
		Quantity: seats.Quantity, ReservationID: reservationID,
	}
}

// NewHold holds seats for timeoutSeconds (0 selects DefaultTimeoutSeconds, or the show's hold
// limit if that is shorter). If the reservation already has the seats from a hold with the same
// customer, quantity and user data, and at least this timeout, the status is StatusRepeated and nothing changes.
// After a release or an expiry it is StatusReservationEnded; see [Event.WithAttempt].
func NewHold(seats Seats, reservationID, customerID ID, timeoutSeconds uint32) Event {
	event := newSeatsEvent(OperationHold, seats, reservationID)
	event.CustomerID = customerID
	event.TimeoutSeconds = timeoutSeconds
	return event
}

// NewHoldBestAvailable holds the quantity adjacent seats with the lowest indexes that leave no
// single free seat, or, if every choice leaves one, the lowest. Result.Seat is the first seat.
// A retry returns the same seats with StatusRepeated. To add another group in the same section
// to the reservation, set Event.Seat to another order line index, up to MaxLineIndex. To try
// several sections, see NewHoldInShow.
func NewHoldBestAvailable(
	show, section uint32, quantity uint16, reservationID, customerID ID, timeoutSeconds uint32,
) Event {
	event := NewHold(Seats{Show: show, Section: section, Quantity: quantity}, reservationID, customerID, timeoutSeconds)
	event.Operation = OperationHoldBestAvailable
	return event
}

// NewHoldBestAvailableInSections returns the events of one request that holds quantity adjacent
// seats in the first of sections that has them. They must not be linked. At most one succeeds, and
// a retry gets StatusRepeated from the same one.
func NewHoldBestAvailableInSections(
	show uint32, sections []uint32, quantity uint16, reservationID, customerID ID, timeoutSeconds uint32,
) []Event {
	events := make([]Event, len(sections))
	for index, section := range sections {
		events[index] = NewHoldBestAvailable(show, section, quantity, reservationID, customerID, timeoutSeconds)
		events[index].Flags = FlagExclusiveLine
	}
	return events
}

// NewConfirm sells seats that the reservation holds. With an operation ID, it gets StatusAlreadyConfirmed if another ID
// has sold one of them.
func NewConfirm(seats Seats, reservationID ID) Event {
	return newSeatsEvent(OperationConfirm, seats, reservationID)
}

// NewVoid records that a confirmation with an operation ID was rejected before it was sent, for example because a label
// did not resolve. It uses only the operation, the show, the reservation ID and the operation ID of event.
//
// StatusReservationEnded means that no confirmation or purchase with that ID applies within the next hour, whatever its
// seats. StatusOperationIDConflict means that one has applied.
func NewVoid(event Event) Event {
	return Event{
		Operation: event.Operation.GetSeatOperation(), Flags: FlagVoid, Show: event.Show,
		ReservationID: event.ReservationID, OperationID: event.OperationID,
	}
}

// IsVoid reports whether the event has FlagVoid; see [NewVoid].
func (event *Event) IsVoid() bool {
	return event.Flags&FlagVoid != 0 && event.Operation.TakesOperationID() && !event.Operation.IsWholeReservation() &&
		!event.OperationID.IsZero()
}

// NewRelease frees seats that the reservation holds, and removes its expired holds of the seats.
func NewRelease(seats Seats, reservationID ID) Event {
	return newSeatsEvent(OperationRelease, seats, reservationID)
}

// NewExtend makes held seats expire timeoutSeconds from now, within the show's hold limit.
// It never shortens a hold. A second extension with the same arguments needs an operation ID.
func NewExtend(seats Seats, reservationID ID, timeoutSeconds uint32) Event {
	event := newSeatsEvent(OperationExtend, seats, reservationID)
	event.TimeoutSeconds = timeoutSeconds
	return event
}

// NewRefund frees seats that were sold to the reservation.
func NewRefund(seats Seats, reservationID ID) Event {
	return newSeatsEvent(OperationRefund, seats, reservationID)
}

// NewTransfer moves sold seats to the reservation targetReservationID of targetCustomerID.
// It needs no free inventory. Result.Seat is the first ticket's number in the target, which in a
// pool may differ from seats.Seat.
func NewTransfer(seats Seats, reservationID, targetReservationID, targetCustomerID ID) Event {
	event := newSeatsEvent(OperationTransfer, seats, reservationID)
	event.TargetReservationID = targetReservationID
	event.CustomerID = targetCustomerID
	return event
}

// NewLookup reads one seat of a seated section: Result.State, and for a held or sold seat
// Result.ReservationID and Result.ExpiresAt.
func NewLookup(show, section, seat uint32) Event {
	return Event{Operation: OperationLookup, Show: show, Section: section, Seat: seat, Quantity: 1}
}

// NewLookupField is like NewLookup, but Result.ReservationID receives the selected field.
func NewLookupField(show, section, seat uint32, field SeatField) Event {
	event := NewLookup(show, section, seat)
	event.Value = uint32(field)
	return event
}

// NewLookupReservation reads the reservation's seat at position index (Event.Value), oldest
// first. Result.Quantity is the reservation's seat count; see [Result.GetReservedSeat].
func NewLookupReservation(reservationID ID, index uint32) Event {
	return Event{Operation: OperationLookupReservation, ReservationID: reservationID, Value: index}
}

// NewLookupAvailability reads a section's counters; see [Result.GetAvailability].
func NewLookupAvailability(show, section uint32) Event {
	return Event{Operation: OperationLookupAvailability, Show: show, Section: section}
}

// NewLookupShow reads a show's settings; see [Result.GetShow].
func NewLookupShow(show uint32) Event { return Event{Operation: OperationLookupShow, Show: show} }

// NewScanSeats reads the states of up to MaxQuantity seats; see [Result.GetScannedState].
func NewScanSeats(seats Seats) Event { return newSeatsEvent(OperationScanSeats, seats, ID{}) }

// NewCreateShow creates a show with an open sale (see FlagPaused). customerLimit (Event.Value)
// limits the held plus sold seats of one customer; 0 is unlimited. With a limit, each hold needs a customer ID (see
// FlagAllowAnonymous). Event.TimeoutSeconds is the initial hold limit. If the show exists, nothing changes: the status
// is StatusRepeated if it has these settings, and otherwise StatusShowConflict.
func NewCreateShow(show, customerLimit uint32) Event {
	return Event{Operation: OperationCreateShow, Show: show, Value: customerLimit}
}

// NewDeleteShow deletes a show whose sale is closed, with its sections, labels and tickets. Its ID cannot be
// used again. Without isForced (Event.Value 1), a held or sold seat causes StatusShowInUse.
func NewDeleteShow(show uint32, isForced bool) Event {
	event := Event{Operation: OperationDeleteShow, Show: show}
	if isForced {
		event.Value = 1
	}
	return event
}

// NewCreateSection creates a section of seatCount (Event.Value) free seats.
// Event.Quantity may be set to the number of seats per row; 0 makes all seats one row.
func NewCreateSection(show, section, seatCount uint32) Event {
	return Event{Operation: OperationCreateSection, Show: show, Section: section, Value: seatCount}
}

// NewCreatePool creates a general admission section with capacity (Event.Value) tickets.
func NewCreatePool(show, section, capacity uint32) Event {
	return Event{Operation: OperationCreatePool, Show: show, Section: section, Value: capacity}
}

// NewSetCapacity changes a section's capacity (Event.Value). It removes no held or sold seat.
func NewSetCapacity(show, section, capacity uint32) Event {
	return Event{Operation: OperationSetCapacity, Show: show, Section: section, Value: capacity}
}

// NewSetSaleState opens, pauses or closes a show's sale, or cancels the show (Event.Value).
func NewSetSaleState(show uint32, state SaleState) Event {
	return Event{Operation: OperationSetSaleState, Show: show, Value: uint32(state)}
}

// NewSetCustomerLimit changes a show's per-customer limit (Event.Value; 0 is unlimited). An
// unlimited show accepts a limit only while it has no held or sold seat.
func NewSetCustomerLimit(show, customerLimit uint32) Event {
	return Event{Operation: OperationSetCustomerLimit, Show: show, Value: customerLimit}
}

// WithAnonymousHolds returns an event of [NewCreateShow] or [NewSetCustomerLimit] that says whether the show accepts
// holds without a customer ID while it has a customer limit. A new show does not.
func (event Event) WithAnonymousHolds(areAllowed bool) Event {
	event.Flags &^= FlagAllowAnonymous | FlagRequireCustomerID
	if areAllowed {
		event.Flags |= FlagAllowAnonymous
	} else if event.Operation != OperationCreateShow {
		event.Flags |= FlagRequireCustomerID
	}
	return event
}

// NewSetHoldLimit changes the longest lifetime of a show's holds, including extensions
// (Event.TimeoutSeconds; 0 selects MaxTimeoutSeconds).
func NewSetHoldLimit(show, limitSeconds uint32) Event {
	return Event{Operation: OperationSetHoldLimit, Show: show, TimeoutSeconds: limitSeconds}
}

// NewBlock withdraws free seats from sale.
func NewBlock(seats Seats) Event { return newSeatsEvent(OperationBlock, seats, ID{}) }

// NewUnblock returns blocked seats to sale.
func NewUnblock(seats Seats) Event { return newSeatsEvent(OperationUnblock, seats, ID{}) }
