package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/internal/ticketing/jsonapi"
	"github.com/palomar-seats/packlog/reservation"
)

const exampleReservationFlag = "--reservation 0b5e0c7a9d2f4e51a3c86f1d2b7e4a90"

func init() {
	for _, newCommand := range []func() *cobra.Command{
		newConfirmCommand, newReleaseCommand, newExtendCommand, newRefundCommand, newTransferCommand,
	} {
		registerCommand(groupUse, newCommand)
	}
}

func addReplacementDataFlag(command *cobra.Command, event *jsonapi.Event) {
	addTextFlag(command, &event.UserData, "user-data",
		"up to 32 bytes in `hex` that replace the user data of each seat")
}

func newConfirmCommand() *cobra.Command {
	const summary = "Sell the seats that a reservation holds"
	return newReservationCommand(reservation.OperationConfirm, summary, "", addReplacementDataFlag)
}

func newReleaseCommand() *cobra.Command {
	return newReservationCommand(reservation.OperationRelease, "Free the seats that a reservation holds", "", nil)
}

func newExtendCommand() *cobra.Command {
	const summary = "Postpone the expiry of a reservation's holds"
	return newReservationCommand(reservation.OperationExtend, summary, " --hold-timeout 10m",
		func(command *cobra.Command, event *jsonapi.Event) {
			addSecondsFlag(command, &event.TimeoutSeconds, "hold-timeout", "`duration` from now until the hold expires")
			requireFlags(command, "hold-timeout")
		})
}

func newRefundCommand() *cobra.Command {
	return newReservationCommand(reservation.OperationRefund, "Return the sold seats of a reservation to sale", "", nil)
}

func newTransferCommand() *cobra.Command {
	return newReservationCommand(reservation.OperationTransfer, "Move sold seats to another customer's reservation",
		" \\\n    --to-reservation 7c1f3e9b5a2d4c60b8e7f4a1d3c29e05 --to-customer 5d8a2b6f1c3e4a79b0d4e8f2a6c1b357",
		func(command *cobra.Command, event *jsonapi.Event) {
			addTextFlag(command, &event.TargetReservationID, "to-reservation", "reservation `ID` of the recipient")
			addTextFlag(command, &event.CustomerID, "to-customer", "customer `ID` of the recipient")
			addReplacementDataFlag(command, event)
			requireFlags(command, "to-reservation", "to-customer")
		})
}

// newReservationCommand returns the command of an operation on the seats of an existing reservation.
// addFlags, if not nil, adds the operation's own flags.
func newReservationCommand(operation reservation.Operation, summary, exampleFlags string,
	addFlags func(*cobra.Command, *jsonapi.Event),
) *cobra.Command {
	example := "  packlog " + operation.String() + " " + exampleReservationFlag
	command := &cobra.Command{
		Use:   operation.String(),
		Short: summary,
		Long: summary + `, all or none. With only --reservation
the command addresses the whole reservation; --show or the seat flags select a part.`,
		Example: example + exampleFlags + "\n" + example + " --show 1 --section Stalls --row A --seat 2" + exampleFlags,
	}
	flags := &seatFlags{event: jsonapi.Event{Operation: operation}}
	addTextFlag(command, &flags.event.ReservationID, "reservation", "reservation `ID`")
	requireFlags(command, "reservation")
	flags.addRangeFlags(command)
	if operation != reservation.OperationTransfer {
		addTextFlag(command, &flags.event.CustomerID, "customer",
			"fail unless the reservation belongs to this customer `ID`")
	}
	if operation.TakesOperationID() {
		addTextFlag(command, &flags.event.OperationID, "operation-id",
			"`ID` under which the reservation applies this once")
	}
	var isExpiredOnly bool
	if operation == reservation.OperationRelease {
		command.Flags().BoolVar(&isExpiredOnly, "expired", false,
			"remove only the expired holds, so that the rest can be confirmed")
		addNumberFlag(command, &flags.event.Attempt, "attempt", "new `number` that releases a whole reservation again")
	}
	if addFlags != nil {
		addFlags(command, &flags.event)
	}
	return addUserAction(command, func(ctx context.Context, session *userSession) error {
		session.operation = operation
		hasLocation := flags.hasSection() || flags.hasSeat() || flags.event.Quantity != nil ||
			command.Flags().Changed("row")
		switch {
		case hasLocation && isExpiredOnly:
			return errors.New("--expired excludes the section and seat flags")
		case hasLocation:
			return session.applyEvents(ctx, flags.getEvents()...)
		case isExpiredOnly:
			return session.releaseExpiredHolds(ctx, flags.event)
		}
		return session.applyToReservation(ctx, flags.event, 0)
	})
}

var wholeReservationOperations = map[reservation.Operation]reservation.Operation{
	reservation.OperationConfirm:  reservation.OperationConfirmReservation,
	reservation.OperationRelease:  reservation.OperationReleaseReservation,
	reservation.OperationExtend:   reservation.OperationExtendReservation,
	reservation.OperationRefund:   reservation.OperationRefundReservation,
	reservation.OperationTransfer: reservation.OperationTransferReservation,
}

// releaseExpiredHolds lets the cluster select the expired holds, because a seat may be held again after a lookup.
func (s *userSession) releaseExpiredHolds(ctx context.Context, event jsonapi.Event) error {
	err := s.applyToReservation(ctx, event, reservation.FlagExpiredOnly)
	switch client.GetRejectionStatus(err) {
	case reservation.StatusReservationNotFound:
		return fmt.Errorf("reservation %v has no expired hold: %w", event.ReservationID, err)
	case reservation.StatusInvalidFlags, reservation.StatusInvalidOperation:
		return fmt.Errorf("--expired needs rules version 3; upgrade all replicas, or name the seats: %w", err)
	default:
		return err
	}
}

// applyToReservation applies event to its whole reservation. The result has only a count, so the output lists the
// seats of a preceding lookup if the write's own request finds the same ones.
func (s *userSession) applyToReservation(ctx context.Context, event jsonapi.Event, flags reservation.Flags) error {
	allSeats, err := s.service.ReadReservedSeats(ctx, *event.ReservationID)
	if err != nil && !errors.Is(err, client.ErrForbidden) { // A scope of shows forbids the lookup, but not the write.
		return err
	}
	earlierSeats, _ := jsonapi.SelectAddressedSeats(event, allSeats) // The write gets its own rejection.
	isExpiredOnly := flags&reservation.FlagExpiredOnly != 0
	earlierSeats = slices.DeleteFunc(earlierSeats, func(seat reservation.ReservedSeat) bool {
		return isExpiredOnly && seat.State != reservation.SeatExpired
	})
	ranges := jsonapi.BuildRangeEvents(event, earlierSeats)
	event.Operation = wholeReservationOperations[event.Operation]
	encoded, err := s.service.EncodeEvents(ctx, []jsonapi.Event{event})
	if err != nil {
		return err
	}
	encoded[0].Flags |= flags
	lookups := make([]reservation.Event, min(len(allSeats), eventview.MaxUndigestedSeatCount))
	for position := range lookups {
		lookups[position] = reservation.NewLookupReservation(*event.ReservationID, uint32(position))
	}
	allResults, err := s.client.Submit(ctx, slices.Concat(lookups, encoded)...)
	if err != nil {
		return err
	}
	lookupResults, binaryResults := allResults[:len(lookups)], allResults[len(lookups):]
	var applyError error
	if !binaryResults[0].Status.IsSuccess() {
		applyError = client.NewRejectionError(event.Operation, &binaryResults[0])
	}
	total := jsonapi.DecodeResults(encoded, binaryResults)[0]
	if total.Operation == reservation.OperationTransferReservation {
		total.Operation = reservation.OperationTransfer // Every result of the command has this name.
	}
	var results []jsonapi.Result
	var seatCount uint16
	for _, seats := range ranges {
		result := describeRange(total, earlierSeats[seatCount])
		result.Operation, result.Show, result.SectionID = seats.Operation, seats.Show, seats.SectionID
		result.SeatIndex, result.Quantity = seats.SeatIndex, *seats.Quantity
		results, seatCount = append(results, result), seatCount+result.Quantity
	}
	if applyError != nil || seatCount == 0 || seatCount != total.Quantity || !matchesSeats(lookupResults, allSeats) {
		results = []jsonapi.Result{total}
	}
	return s.printResults(ctx, results, applyError)
}

// matchesSeats reports whether the lookups of a reservation's first positions show that it has exactly seats.
func matchesSeats(results []reservation.Result, seats []reservation.ReservedSeat) bool {
	var digest eventview.ReservationDigest
	for _, seat := range slices.Backward(seats) {
		digest.AddSeat(seat)
	}
	for position, result := range results {
		if !result.Status.IsSuccess() || int(result.Quantity) != len(seats) ||
			result.GetReservedSeat() != seats[position] {
			return false
		}
	}
	return len(results) == len(seats) || eventview.DecodeReservationDigest(&results[0]) == digest
}

// describeRange adapts the result of a whole reservation to the range whose first seat was earlierSeat.
func describeRange(total jsonapi.Result, earlierSeat reservation.ReservedSeat) jsonapi.Result {
	if earlierSeat.State == reservation.SeatExpired {
		total.State = reservation.SeatExpired
	}
	if total.State == reservation.SeatHeld && int64(earlierSeat.ExpiresAt) > total.ExpiresAt.Unix() {
		total.ExpiresAt = time.Unix(int64(earlierSeat.ExpiresAt), 0).UTC()
	}
	return total
}
