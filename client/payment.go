package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/reservation"
)

// finalPaymentStatuses are the rejections of confirm_reservation that the cluster records under the operation ID.
var finalPaymentStatuses = []reservation.Status{
	reservation.StatusAlreadyConfirmed, reservation.StatusHoldExpired, reservation.StatusHoldSuspended,
	reservation.StatusReservationEnded, reservation.StatusReservationNotFound, reservation.StatusShowCancelled,
	reservation.StatusShowNotFound,
}

// ConfirmPayment sells the seats that a reservation holds in a show, with paymentID as the operation ID. Pass the same
// paymentID for each delivery of one payment, and another for each other payment.
//
// The outcome describes the payment, with all its deliveries:
//   - nil: it has bought the seats, now or before. Capture it.
//   - ErrNotApplied: it buys nothing. Void it. GetRejectionStatus returns the reason.
//   - ErrOutcomeUnknown: it is undecided. Repeat the call.
func (o Operations) ConfirmPayment(
	ctx context.Context, show uint32, reservationID, paymentID reservation.ID,
) (reservation.Result, error) {
	if paymentID.IsZero() {
		cause := fmt.Errorf("%w: paymentID is zero, expected the ID of the payment", ErrInvalidRequest)
		return reservation.Result{}, &RequestError{Cause: cause}
	}
	event := reservation.NewConfirmReservation(reservationID).WithShow(show).WithOperationID(paymentID)
	result, err := o.ApplyEvent(ctx, event)
	if err == nil || slices.Contains(finalPaymentStatuses, result.Status) {
		return result, err
	}
	cause := errors.New(err.Error()) // A *RejectionError would match ErrNotApplied.
	if requestError, ok := errors.AsType[*RequestError](err); ok {
		cause = requestError.Cause
	}
	return result, &RequestError{IsOutcomeUnknown: true, Cause: cause}
}
