package client

import (
	"context"
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/reservation"
)

// VoidPayments rejects the confirmations and purchases among events without sending them. Call it before you void the
// payment of a request that you give up, as after a rejection by [Operations.ResolveSeat]. It uses only the operations,
// the links, the shows and the IDs of events; see [reservation.NewVoid].
//
// After a nil error, no redelivery with one of their operation IDs sells a seat within the next hour. A
// [RejectionError] means that an earlier delivery has applied with one of them, and that the others are rejected. After
// any other error, repeat the call.
func (o Operations) VoidPayments(ctx context.Context, events ...reservation.Event) error {
	voids := buildVoids(events)
	if len(voids) == 0 {
		return nil
	}
	results, err := o.submitter.Submit(ctx, voids...)
	for index := range results {
		switch result := &results[index]; result.Status {
		case reservation.StatusOperationIDConflict:
			err = NewRejectionError(voids[index].Operation, result)
		case reservation.StatusReservationEnded, reservation.StatusChannelMismatch,
			reservation.StatusInvalidReservationID: // No delivery by this sender applies.
		default:
			reason := result.Status.Describe(result.GetFullTable())
			if result.Status == reservation.StatusInvalidFlags {
				reason = "that needs rules version 6 on all replicas"
			}
			return &RequestError{IsOutcomeUnknown: true,
				Cause: fmt.Errorf("operation ID %v is not recorded as rejected: %s", voids[index].OperationID, reason)}
		}
	}
	return err
}

// buildVoids returns a void for each operation ID of a confirmation. If none of a chain's confirmations has one, the
// chain's other IDs name its payment, as that of the refund in an exchange.
func buildVoids(events []reservation.Event) (voids []reservation.Event) {
	isConfirmation := func(event reservation.Event) bool {
		return event.Operation.GetSeatOperation() == reservation.OperationConfirm
	}
	hasID := func(event reservation.Event) bool {
		return event.Operation.TakesOperationID() && !event.OperationID.IsZero()
	}
	start := 0
	for index := range events {
		if events[index].Flags&reservation.FlagLinked != 0 && index+1 < len(events) {
			continue
		}
		chain := events[start : index+1]
		if start = index + 1; !slices.ContainsFunc(chain, isConfirmation) {
			continue
		}
		hasPayment := slices.ContainsFunc(chain, func(event reservation.Event) bool {
			return isConfirmation(event) && hasID(event)
		})
		for _, event := range chain {
			void := reservation.NewVoid(event)
			if hasID(event) && (isConfirmation(event) || !hasPayment) && !slices.Contains(voids, void) {
				voids = append(voids, void)
			}
		}
	}
	return voids
}
