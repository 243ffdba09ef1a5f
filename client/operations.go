package client

import (
	"context"

	"github.com/palomar-seats/packlog/reservation"
)

// Submitter executes requests. *Client implements it; a test double can too.
type Submitter interface {
	// Submit returns one result per event. It must be safe for concurrent use.
	Submit(ctx context.Context, events ...reservation.Event) ([]reservation.Result, error)
}

// Operations offers the reservation operations as blocking calls. A Client embeds it.
// A rejection is a *RejectionError. StatusRepeated and StatusAlreadyApplied are successes.
type Operations struct {
	submitter Submitter
	checked   *checkedTargets
}

// NewOperations returns the operations that run on submitter.
func NewOperations(submitter Submitter) Operations { return Operations{submitter, &checkedTargets{}} }

// WithSubmitter returns operations on another submitter of the same cluster. They share what o has checked.
func (o Operations) WithSubmitter(submitter Submitter) Operations {
	return Operations{submitter, o.checked}
}

// ApplyEvent submits one event of any operation. The redelivery of an event with an operation ID is a success with
// StatusAlreadyApplied, whose result has no seats.
func (o Operations) ApplyEvent(ctx context.Context, event reservation.Event) (reservation.Result, error) {
	results, err := o.submitter.Submit(ctx, event)
	if err != nil {
		return reservation.Result{}, err
	}
	return results[0], checkResult(&event, &results[0])
}

// ApplyChain submits events as one all-or-nothing chain, without modifying them. The error names the event that broke
// the chain. If the chain had applied before, the error is nil, one result has StatusAlreadyApplied, and the others
// have StatusLinkedEventFailed.
func (o Operations) ApplyChain(ctx context.Context, events ...reservation.Event) ([]reservation.Result, error) {
	results, err := o.submitter.Submit(ctx, reservation.LinkEvents(append([]reservation.Event(nil), events...))...)
	for index := range results {
		if results[index].Status != reservation.StatusLinkedEventFailed && err == nil {
			err = checkResult(&events[index], &results[index])
		}
	}
	return results, err
}

func checkResult(event *reservation.Event, result *reservation.Result) error {
	if result.Status.IsSuccess() || result.Status == reservation.StatusAlreadyApplied {
		return nil
	}
	return NewRejectionError(event.Operation, result)
}

// Hold holds seats for a reservation. A timeoutSeconds of 0 selects the default.
func (o Operations) Hold(
	ctx context.Context, seats reservation.Seats, reservationID, customerID reservation.ID, timeoutSeconds uint32,
) (reservation.Result, error) {
	return o.ApplyEvent(ctx, reservation.NewHold(seats, reservationID, customerID, timeoutSeconds))
}

// HoldBestAvailable holds quantity adjacent seats that the cluster chooses. Result.Seat is the first.
func (o Operations) HoldBestAvailable(
	ctx context.Context, show, section uint32, quantity uint16, reservationID, customerID reservation.ID,
	timeoutSeconds uint32,
) (reservation.Result, error) {
	return o.ApplyEvent(ctx, reservation.NewHoldBestAvailable(show, section, quantity, reservationID, customerID,
		timeoutSeconds))
}

// Confirm sells seats that the reservation holds, without an operation ID. A checkout calls ConfirmPayment instead.
func (o Operations) Confirm(
	ctx context.Context, seats reservation.Seats, reservationID reservation.ID,
) (reservation.Result, error) {
	return o.ApplyEvent(ctx, reservation.NewConfirm(seats, reservationID))
}

// Release frees seats that the reservation holds.
func (o Operations) Release(
	ctx context.Context, seats reservation.Seats, reservationID reservation.ID,
) (reservation.Result, error) {
	return o.ApplyEvent(ctx, reservation.NewRelease(seats, reservationID))
}

// Extend makes held seats expire timeoutSeconds from now.
func (o Operations) Extend(
	ctx context.Context, seats reservation.Seats, reservationID reservation.ID, timeoutSeconds uint32,
) (reservation.Result, error) {
	return o.ApplyEvent(ctx, reservation.NewExtend(seats, reservationID, timeoutSeconds))
}

// Refund frees seats that were sold to the reservation.
func (o Operations) Refund(
	ctx context.Context, seats reservation.Seats, reservationID reservation.ID,
) (reservation.Result, error) {
	return o.ApplyEvent(ctx, reservation.NewRefund(seats, reservationID))
}

// Transfer moves sold seats to another customer's reservation. Result.Seat is the first ticket's
// number there, which in a pool may differ from seats.Seat.
func (o Operations) Transfer(
	ctx context.Context, seats reservation.Seats, reservationID, targetReservationID, targetCustomerID reservation.ID,
) (reservation.Result, error) {
	return o.ApplyEvent(ctx, reservation.NewTransfer(seats, reservationID, targetReservationID, targetCustomerID))
}

// SetSaleState opens, pauses or closes the sale of a show. It needs the admin role.
func (o Operations) SetSaleState(ctx context.Context, show uint32, state reservation.SaleState) error {
	_, err := o.ApplyEvent(ctx, reservation.NewSetSaleState(show, state))
	return err
}

// DeleteShow deletes a show whose sale is closed, with its sections, labels and tickets. Its ID cannot be used
// again. While it has a held or sold seat, that needs isForced. It needs the admin role.
func (o Operations) DeleteShow(ctx context.Context, show uint32, isForced bool) error {
	_, err := o.ApplyEvent(ctx, reservation.NewDeleteShow(show, isForced))
	return err
}
