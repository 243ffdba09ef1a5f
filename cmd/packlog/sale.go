package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/ticketing/jsonapi"
	"github.com/palomar-seats/packlog/reservation"
)

func init() { registerCommand(groupUse, newSaleCommand) }

func newSaleCommand() *cobra.Command {
	return newParentCommand("sale", "Open, pause, close or cancel a sale, or set its limits (admin role)",
		newSaleStateCommand("open", "Accept new holds", reservation.SaleOpen),
		newSaleStateCommand("pause", "Reject new holds for now; every other operation continues",
			reservation.SalePaused),
		newSaleStateCommand("close", "Reject new holds; confirm, release and refund continue", reservation.SaleClosed),
		newSaleStateCommand("cancel", "Reject every sales operation except release and refund",
			reservation.SaleCancelled),
		newSaleLimitsCommand(),
		newLimitScopeCommand(),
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
			event := jsonapi.Event{Operation: reservation.OperationSetSaleState, SaleState: state,
				Show: new(uint32(id))}
			events = append(events, event)
		}
		if len(events) > client.MaxEventCount {
			return fmt.Errorf("the list has %d shows, expected at most %d", len(events), client.MaxEventCount)
		}
		return nil
	})
	requireFlags(command, "show")
	var allocation *reservation.ClassName
	if state != reservation.SaleCancelled {
		addTextFlag(command, &allocation, "allocation", "change only the allocation with this `name`, such as public")
	}
	return addUserAction(command, func(ctx context.Context, session *userSession) error {
		for index := 0; index < len(events) && allocation != nil; index++ {
			events[index].Operation, events[index].Allocation = reservation.OperationSetAllocationState, allocation
		}
		return session.applyEvents(ctx, events...)
	})
}

func addLimitFlags(command *cobra.Command, event *jsonapi.Event) {
	addNumberFlag(command, &event.CustomerLimit, "customer-limit",
		"largest `number` of held plus sold seats per customer; 0 is unlimited")
	command.Flags().BoolFunc("allow-anonymous",
		"with --customer-limit: accept holds without a customer ID, each with its own limit; =false reverts it",
		func(text string) error {
			isAllowed, err := strconv.ParseBool(text)
			event.AllowsAnonymous = &isAllowed
			return err
		})
	addSecondsFlag(command, &event.HoldLimitSeconds, "hold-limit", "longest `duration` of a hold, extensions included")
	command.PreRunE = func(*cobra.Command, []string) error {
		if event.AllowsAnonymous != nil && event.CustomerLimit == nil {
			return errors.New("--allow-anonymous needs --customer-limit")
		}
		return nil
	}
}

func newSaleLimitsCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "set-limits", Short: "Change the per-customer limit or the hold limit",
		Example: "  packlog sale set-limits --show 1 --hold-limit 30m\n  packlog sale set-limits --show 2 " +
			"--customer-limit 8    # needs a show with a limit, or with no ticket",
	}
	var flags seatFlags
	flags.addShowFlag(command)
	addLimitFlags(command, &flags.event)
	requireFlags(command, "show")
	command.MarkFlagsOneRequired("customer-limit", "hold-limit")
	return addUserAction(command, func(ctx context.Context, session *userSession) error {
		var events []jsonapi.Event
		if limit := flags.event.CustomerLimit; limit != nil {
			events = append(events, jsonapi.Event{Operation: reservation.OperationSetCustomerLimit,
				Show: flags.event.Show, CustomerLimit: limit, AllowsAnonymous: flags.event.AllowsAnonymous})
		}
		if limit := flags.event.HoldLimitSeconds; limit != nil {
			events = append(events, jsonapi.Event{Operation: reservation.OperationSetHoldLimit, Show: flags.event.Show,
				HoldLimitSeconds: limit})
		}
		return session.applyEvents(ctx, events...)
	})
}

func newLimitScopeCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "set-limit-scope", Short: "Choose what the customer limit counts, before the show's first hold",
		Example: "  packlog sale set-limit-scope --show 2 --limit-group 7 --count-transfers",
	}
	flags := &seatFlags{event: jsonapi.Event{Operation: reservation.OperationSetLimitScope}}
	flags.addShowFlag(command)
	addNumberFlag(command, &flags.event.LimitGroup, "limit-group",
		"count the tickets of all shows with this group `ID`")
	command.Flags().BoolVar(&flags.event.CountsTransfers, "count-transfers", false, "count transferred tickets too")
	requireFlags(command, "show")
	return addEventAction(command, flags)
}

// addEventAction makes command apply the events that its flags describe.
func addEventAction(command *cobra.Command, flags *seatFlags) *cobra.Command {
	return addUserAction(command, func(ctx context.Context, session *userSession) error {
		return session.applyEvents(ctx, flags.getEvents()...)
	})
}
