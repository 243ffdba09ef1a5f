package main

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/jsonapi"
	"github.com/palomar-seats/packlog/reservation"
)

func init() { registerCommand(groupUse, newSaleCommand) }

func newSaleCommand() *cobra.Command {
	return newParentCommand("sale", "Open, pause or close a sale, or set its limits (admin role)",
		newSaleStateCommand("open", "Accept new holds", reservation.SaleOpen),
		newSaleStateCommand("pause", "Reject new holds for now; every other operation continues", reservation.SalePaused),
		newSaleStateCommand("close", "Reject new holds; confirm, release and refund continue", reservation.SaleClosed),
		newSaleLimitsCommand(),
	)
}

// newParentCommand groups subcommands and shows their examples in its help.
func newParentCommand(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	command := &cobra.Command{
		Use: name, Short: summary, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return fmt.Errorf("a subcommand is required (see '%s --help')", command.CommandPath())
		},
	}
	for index, subcommand := range subcommands {
		if index > 0 {
			command.Example += "\n"
		}
		command.Example += subcommand.Example
	}
	command.AddCommand(subcommands...)
	return command
}

func newSaleStateCommand(name, summary string, state reservation.SaleState) *cobra.Command {
	command := &cobra.Command{Use: name, Short: summary, Example: "  packlog sale " + name + " --show 1"}
	var events []jsonapi.Event
	command.Flags().Func("show", "show `IDs`, separated by commas", func(list string) error {
		for text := range strings.SplitSeq(list, ",") {
			id, err := strconv.ParseUint(strings.TrimSpace(text), 10, 32)
			if err != nil {
				return fmt.Errorf("expected an integer from 0 to %d", uint32(math.MaxUint32))
			}
			event := jsonapi.Event{Operation: reservation.OperationSetSaleState, SaleState: state, Show: new(uint32(id))}
			events = append(events, event)
		}
		return nil
	})
	requireFlags(command, "show")
	return addUserAction(command, func(ctx context.Context, session *userSession) error {
		for request := range slices.Chunk(events, client.MaxEventCount) {
			if err := session.applyEvents(ctx, request...); err != nil {
				return err
			}
		}
		return nil
	})
}

func addLimitFlags(command *cobra.Command, event *jsonapi.Event) {
	addNumberFlag(command, &event.CustomerLimit, "customer-limit", "largest `number` of held plus sold seats per customer; 0 is unlimited")
	addSecondsFlag(command, &event.HoldLimitSeconds, "hold-limit", "longest `duration` of a hold, extensions included")
}

func newSaleLimitsCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "set-limits", Short: "Change the per-customer limit or the hold limit",
		Example: "  packlog sale set-limits --show 1 --hold-limit 30m\n  packlog sale set-limits --show 2 --customer-limit 8    # needs a show with a limit, or with no ticket",
	}
	var flags seatFlags
	flags.addShowFlag(command)
	addLimitFlags(command, &flags.event)
	requireFlags(command, "show")
	command.MarkFlagsOneRequired("customer-limit", "hold-limit")
	return addUserAction(command, func(ctx context.Context, session *userSession) error {
		var events []jsonapi.Event
		if limit := flags.event.CustomerLimit; limit != nil {
			events = append(events, jsonapi.Event{Operation: reservation.OperationSetCustomerLimit, Show: flags.event.Show, CustomerLimit: limit})
		}
		if limit := flags.event.HoldLimitSeconds; limit != nil {
			events = append(events, jsonapi.Event{Operation: reservation.OperationSetHoldLimit, Show: flags.event.Show, HoldLimitSeconds: limit})
		}
		return session.applyEvents(ctx, events...)
	})
}

// addEventAction makes command apply the events that its flags describe.
func addEventAction(command *cobra.Command, flags *seatFlags) *cobra.Command {
	return addUserAction(command, func(ctx context.Context, session *userSession) error {
		return session.applyEvents(ctx, flags.getEvents()...)
	})
}
