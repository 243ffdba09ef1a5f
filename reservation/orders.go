package reservation

// The operations in this file address a whole reservation, and apply wholly or not at all. Result.Quantity is
// the number of addressed seats, and Result.State their new state.

// IsWholeReservation reports whether the operation addresses a reservation instead of seats.
func (operation Operation) IsWholeReservation() bool {
	return operation >= OperationConfirmReservation && operation <= OperationTransferReservation
}

// GetSeatOperation returns what an operation on a whole reservation does to each seat, and otherwise operation.
func (operation Operation) GetSeatOperation() Operation {
	if operation.IsWholeReservation() {
		return operation - OperationConfirmReservation + OperationConfirm
	}
	return operation
}

// NewConfirmReservation sells all seats of a reservation. It fails if one of its holds has expired. A second
// confirmation, after further holds, needs an operation ID.
func NewConfirmReservation(reservationID ID) Event {
	return Event{Operation: OperationConfirmReservation, ReservationID: reservationID}
}

// NewReleaseReservation frees the held seats of a reservation, and removes its expired holds. With an operation ID it
// also ends the reservation, even one that does not exist yet, unless its chain holds seats for that reservation.
// Without one, it applies once.
func NewReleaseReservation(reservationID ID) Event {
	return Event{Operation: OperationReleaseReservation, ReservationID: reservationID}
}

// NewExtendReservation makes the held seats of a reservation expire timeoutSeconds from now. It fails if one of
// its holds has expired. Result.ExpiresAt is the earliest expiry time. A second extension with the same timeout needs
// an operation ID.
func NewExtendReservation(reservationID ID, timeoutSeconds uint32) Event {
	return Event{Operation: OperationExtendReservation, ReservationID: reservationID, TimeoutSeconds: timeoutSeconds}
}

// NewRefundReservation frees the sold seats of a reservation. A second refund needs an operation ID.
func NewRefundReservation(reservationID ID) Event {
	return Event{Operation: OperationRefundReservation, ReservationID: reservationID}
}

// NewTransferReservation moves the sold seats of a reservation to the reservation targetReservationID of
// targetCustomerID. A second transfer to the same target needs an operation ID.
func NewTransferReservation(reservationID, targetReservationID, targetCustomerID ID) Event {
	return Event{
		Operation: OperationTransferReservation, ReservationID: reservationID,
		TargetReservationID: targetReservationID, CustomerID: targetCustomerID,
	}
}

// WithShow restricts an operation on a whole reservation to the seats of one show.
func (event Event) WithShow(show uint32) Event {
	event.Show = show
	event.Flags |= FlagOneShow
	return event
}
