package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/ticketing/jsonapi"
	"github.com/palomar-seats/packlog/reservation"
)

func init() { registerCommand(groupUse, newHoldCommand) }

func newHoldCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "hold",
		Short: "Hold seats for a reservation",
		Long: `Hold all the named seats or none. Without --seat and --seat-index, hold the best
available adjacent seats of the section, or tickets of a pool. Repeating the
same command with the same --reservation takes nothing twice, and does not
renew a hold that was released or has expired. To hold again, set --attempt.`,
		Example: `  packlog hold --show 1 --section Stalls --row A --seat 1,2 \
    --reservation 0b5e0c7a9d2f4e51a3c86f1d2b7e4a90
  packlog hold --show 1 --section Stalls --quantity 4 --hold-timeout 5m
  packlog hold --show 2 --sections Stalls,Circle --quantity 2 --allocation presale --price-level Gold,Silver
  packlog hold --show 1 --section-id 0 --seat-index 17`,
	}
	var flags seatFlags
	event := &flags.event
	flags.addRangeFlags(command)
	requireFlags(command, "show")
	command.Flags().Func("sections", "section `labels` for best available, in order, separated by commas",
		func(list string) error { return appendLabels(&event.Sections, list) })
	command.MarkFlagsOneRequired("section", "section-id", "sections")
	addAllocationFlag(command, event, "allocation `name` (default public)")
	command.Flags().Func("price-level", "price level `name`, or several for best available, in order",
		func(list string) error { return setPriceLevels(event, list) })
	addAccessibleFlag(command, event, "take accessible seats only")
	addTextFlag(command, &event.ReservationID, "reservation",
		"reservation `ID`: 32 hexadecimal digits or a UUID (default: a new UUIDv7)")
	addTextFlag(command, &event.CustomerID, "customer",
		"customer `ID`, to which the show's limit applies (default: a customer of its own)")
	addSecondsFlag(command, &event.TimeoutSeconds, "hold-timeout",
		"`duration` of the hold (default 15m, or the show's hold limit)")
	addTextFlag(command, &event.UserData, "user-data", "up to 32 bytes in `hex`, stored with each seat")
	addNumberFlag(command, &event.LineIndex, "line-index",
		"`number` that tells apart several best-available groups of one reservation in one section")
	addNumberFlag(command, &event.Attempt, "attempt", "new `number` that holds released or expired seats again")
	command.Flags().BoolVar(&event.IsExclusiveLine, "exclusive-line", false,
		"fail if the reservation has this line in another section; use it to try one section after another")

	return addUserAction(command, func(ctx context.Context, session *userSession) error {
		if event.ReservationID == nil {
			event.ReservationID = new(reservation.NewID())
		}
		event.Operation, session.operation = reservation.OperationHold, reservation.OperationHold
		apply := func() error { return session.applyEvents(ctx, flags.getEvents()...) }
		if event.HasAlternatives() {
			event.Operation = reservation.OperationHoldBestAvailable
			apply = func() error { return session.applyAlternatives(ctx, flags.getEvents()[0]) }
		} else if !flags.hasSeat() && !command.Flags().Changed("row") {
			section, err := session.service.GetSection(ctx, flags.getSectionSelector())
			if err != nil {
				return err
			}
			if section.IsPool {
				event.SeatIndex = new(uint32(0))
			} else {
				event.Operation = reservation.OperationHoldBestAvailable
			}
		}
		err := apply()
		if errors.Is(err, client.ErrOutcomeUnknown) {
			return fmt.Errorf("%w; repeat the command with --reservation %v", err, event.ReservationID)
		}
		return err
	})
}

func setPriceLevels(event *jsonapi.Event, list string) error {
	var labels []string
	if err := appendLabels(&labels, list); err != nil {
		return err
	}
	for _, label := range labels {
		name, err := reservation.NewClassName(label)
		if err != nil {
			return err
		}
		event.PriceLevels = append(event.PriceLevels, name)
	}
	if len(labels) == 1 {
		event.PriceLevel, event.PriceLevels = &event.PriceLevels[0], nil
	}
	return nil
}
