package client

import (
	"context"

	"github.com/palomar-seats/packlog/reservation"
)

// ConfirmReservation sells all seats of a reservation, or none. Result.Quantity is their number.
// It sends no operation ID, so a checkout calls ConfirmPayment instead.
func (o Operations) ConfirmReservation(ctx context.Context, reservationID reservation.ID) (reservation.Result, error) {
	return o.ApplyEvent(ctx, reservation.NewConfirmReservation(reservationID))
}

// ReleaseReservation frees the held seats of a reservation, and removes its expired holds.
func (o Operations) ReleaseReservation(ctx context.Context, reservationID reservation.ID) (reservation.Result, error) {
	return o.ApplyEvent(ctx, reservation.NewReleaseReservation(reservationID))
}

// ExtendReservation makes all held seats of a reservation expire timeoutSeconds from now, or none.
func (o Operations) ExtendReservation(
	ctx context.Context, reservationID reservation.ID, timeoutSeconds uint32,
) (reservation.Result, error) {
	return o.ApplyEvent(ctx, reservation.NewExtendReservation(reservationID, timeoutSeconds))
}

// RefundReservation frees the sold seats of a reservation in every show.
func (o Operations) RefundReservation(ctx context.Context, reservationID reservation.ID) (reservation.Result, error) {
	return o.ApplyEvent(ctx, reservation.NewRefundReservation(reservationID))
}

// TransferReservation moves all sold seats of a reservation to another reservation and customer, or none.
func (o Operations) TransferReservation(
	ctx context.Context, reservationID, targetReservationID, targetCustomerID reservation.ID,
) (reservation.Result, error) {
	return o.ApplyEvent(ctx, reservation.NewTransferReservation(reservationID, targetReservationID, targetCustomerID))
}
