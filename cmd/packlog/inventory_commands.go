package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/ticketing/jsonapi"
	"github.com/palomar-seats/packlog/reservation"
)

func init() { registerCommand(groupUse, newInventoryCommand) }

func newInventoryCommand() *cobra.Command {
	return newParentCommand("inventory",
		"Create and delete shows, change sections and limits, block seats (admin role)",
		newCreateShowCommand(),
		newDeleteShowCommand(),
		newCreateSectionCommand(),
		newSetCapacityCommand(),
		newBlockCommand(reservation.OperationBlock, "Withdraw free seats from sale"),
		newBlockCommand(reservation.OperationUnblock, "Return blocked seats to sale"),
		newSetClassCommand(),
		newSetRankingCommand(),
		newMoveAllocationCommand(),
		newRaiseLimitCommand(),
	)
}

func newCreateShowCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "create-show", Short: "Create a show without sections",
		Example: "  packlog inventory create-show --show 2 --customer-limit 6 --paused",
	}
	flags := seatFlags{event: jsonapi.Event{Operation: reservation.OperationCreateShow}}
	flags.addShowFlag(command)
	addLimitFlags(command, &flags.event)
	isPaused := command.Flags().Bool("paused", false, "reject holds until 'packlog sale open'")
	requireFlags(command, "show")
	return addUserAction(command, func(ctx context.Context, session *userSession) error {
		if *isPaused {
			flags.event.SaleState = reservation.SalePaused
		}
		return session.applyEvents(ctx, flags.event)
	})
}

func newDeleteShowCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "delete-show", Short: "Delete a show whose sale is closed; its ID cannot be used again",
		Example: "  packlog sale close --show 2\n  packlog inventory delete-show --show 2",
	}
	flags := seatFlags{event: jsonapi.Event{Operation: reservation.OperationDeleteShow}}
	flags.addShowFlag(command)
	command.Flags().BoolVar(&flags.event.IsForced, "force", false, "delete held and sold seats too")
	requireFlags(command, "show")
	return addUserAction(command, func(ctx context.Context, session *userSession) error {
		err := session.applyEvents(ctx, flags.event)
		switch client.GetRejectionStatus(err) {
		case reservation.StatusSaleNotClosed:
			return fmt.Errorf("%w; check the ID with 'packlog list shows', then run 'packlog sale close'", err)
		case reservation.StatusShowInUse:
			return fmt.Errorf("%w; --force deletes them permanently", err)
		default:
			return err
		}
	})
}

func newRaiseLimitCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "raise-limit", Short: "Raise the limit of a table; 'packlog status' lists the tables",
		Example: "  packlog inventory raise-limit --table seats --limit 67108864",
	}
	var table *reservation.Table
	addTextFlag(command, &table, "table", "`name` of the table, such as seats or tickets")
	var limit *config.ByteSize
	addTextFlag(command, &limit, "limit", "the new `limit`, such as 5000000 or 1GiB; it can never be lowered")
	requireFlags(command, "table", "limit")
	return addUserAction(command, func(ctx context.Context, session *userSession) error {
		if !table.IsValid() {
			return jsonapi.NewInputError("--table is %v, expected the name of a table", *table)
		}
		session.operation = reservation.OperationRaiseLimit
		result, err := session.client.Apply(ctx, reservation.NewRaiseLimit(*table, uint64(*limit)))
		if err != nil {
			return err
		}
		value := map[string]any{"status": result.Status, "table": table, "limit": uint64(*limit)}
		return convertOutputError(session.printValue(value, func(output *userTable) {
			output.headers = []string{"STATUS", "TABLE", "LIMIT"}
			output.rows = [][]string{{result.Status.String(), table.String(), fmt.Sprint(uint64(*limit))}}
		}))
	})
}

func newCreateSectionCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "create-section", Short: "Create a section without labels; 'packlog import' creates labelled ones",
		Example: "  packlog inventory create-section --show 2 --section-id 0 --capacity 500 --row-length 25\n" +
			"  packlog inventory create-section --show 2 --section-id 1 --capacity 2000 --pool",
	}
	flags := seatFlags{event: jsonapi.Event{Operation: reservation.OperationCreateSection}}
	flags.addShowFlag(command)
	addNumberFlag(command, &flags.event.SectionID, "section-id", "section `ID`, 0 to 65535")
	addNumberFlag(command, &flags.event.Capacity, "capacity", "`number` of seats or tickets")
	addNumberFlag(command, &flags.event.RowLength, "row-length", "`number` of seats per row (default: one row)")
	isPool := command.Flags().Bool("pool", false, "create a general admission pool")
	requireFlags(command, "show", "section-id", "capacity")
	command.MarkFlagsMutuallyExclusive("pool", "row-length")
	return addUserAction(command, func(ctx context.Context, session *userSession) error {
		if *isPool {
			flags.event.Operation = reservation.OperationCreatePool
		}
		return session.applyEvents(ctx, flags.event)
	})
}

func newSetCapacityCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "set-capacity", Short: "Change the capacity of a section, never below its held and sold seats",
		Example: "  packlog inventory set-capacity --show 2 --section-id 1 --capacity 2500",
	}
	flags := &seatFlags{event: jsonapi.Event{Operation: reservation.OperationSetCapacity}}
	flags.addSectionFlags(command)
	addNumberFlag(command, &flags.event.Capacity, "capacity", "`number` of seats or tickets")
	requireSection(command)
	requireFlags(command, "capacity")
	addAllocationFlag(command, &flags.event, "set the part of a pool for this allocation `name`; public has the rest")
	return addUserAction(command, func(ctx context.Context, session *userSession) error {
		if flags.event.Allocation != nil {
			flags.event.Operation = reservation.OperationSetAllocationCapacity
		}
		return session.applyEvents(ctx, flags.event)
	})
}

func newBlockCommand(operation reservation.Operation, summary string) *cobra.Command {
	command := &cobra.Command{
		Use: operation.String(), Short: summary,
		Example: "  packlog inventory " + operation.String() + " --show 1 --section Stalls --row B --seat 1,2",
	}
	flags := &seatFlags{event: jsonapi.Event{Operation: operation}}
	flags.addRangeFlags(command)
	requireSection(command)
	command.MarkFlagsOneRequired("seat", "seat-index")
	return addEventAction(command, flags)
}
