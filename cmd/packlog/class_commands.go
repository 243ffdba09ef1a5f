package main

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/ticketing/jsonapi"
	"github.com/palomar-seats/packlog/reservation"
)

func addAllocationFlag(command *cobra.Command, event *jsonapi.Event, usage string) {
	addTextFlag(command, &event.Allocation, "allocation", usage)
}

func addAccessibleFlag(command *cobra.Command, event *jsonapi.Event, usage string) {
	command.Flags().BoolFunc("accessible", usage, func(text string) error {
		isAccessible, err := strconv.ParseBool(text)
		event.IsAccessible = &isAccessible
		return err
	})
}

func newSetClassCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "set-class", Short: "Change the allocation, price level or accessibility of seats or of a whole section",
		Example: "  packlog inventory set-class --show 1 --section Stalls --price-level Gold\n" +
			"  packlog inventory set-class --show 1 --section Stalls --row J --seat 1,2 --accessible",
	}
	flags := &seatFlags{event: jsonapi.Event{Operation: reservation.OperationSetSeatClass}}
	flags.addRangeFlags(command)
	addAllocationFlag(command, &flags.event, "allocation `name`; a new one is paused")
	addTextFlag(command, &flags.event.PriceLevel, "price-level", "price level `name`")
	addAccessibleFlag(command, &flags.event, "keep the seats from best available; --accessible=false reverts that")
	requireSection(command)
	command.MarkFlagsOneRequired("allocation", "price-level", "accessible")
	return addUserAction(command, func(ctx context.Context, session *userSession) error {
		session.operation = flags.event.Operation
		if flags.hasSeat() || flags.event.Quantity != nil {
			return session.applyEvents(ctx, flags.getEvents()...)
		}
		section, err := session.service.GetSection(ctx, flags.getSectionSelector())
		if err != nil {
			return err
		}
		if section.IsPool {
			section.Capacity = 1
		}
		if section.Capacity == 0 {
			return &client.RejectionError{Operation: session.operation, Status: reservation.StatusSeatNotFound}
		}
		var events []jsonapi.Event
		for seat := uint32(0); seat < section.Capacity; seat += reservation.MaxQuantity {
			event := flags.event
			event.SeatIndex = new(seat)
			event.Quantity = new(uint16(min(reservation.MaxQuantity, section.Capacity-seat)))
			events = append(events, event)
		}
		return session.applyInRequests(ctx, events)
	})
}

func newMoveAllocationCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "move-allocation", Short: "Move the seats of an allocation that are neither held nor sold to another one",
		Example: "  packlog inventory move-allocation --show 1 --from presale --to public",
	}
	flags := &seatFlags{event: jsonapi.Event{Operation: reservation.OperationMoveAllocation}}
	flags.addSectionFlags(command)
	addTextFlag(command, &flags.event.Allocation, "from", "`name` of the source allocation")
	addTextFlag(command, &flags.event.TargetAllocation, "to", "`name` of the target allocation")
	requireFlags(command, "show", "from", "to")
	return addUserAction(command, func(ctx context.Context, session *userSession) error {
		session.operation = flags.event.Operation
		if flags.hasSection() {
			return session.applyEvents(ctx, flags.event)
		}
		show, err := session.service.GetShow(ctx, *flags.event.Show)
		if err != nil {
			return err
		}
		if len(show.Sections) == 0 {
			return &client.RejectionError{Operation: session.operation, Status: reservation.StatusSectionNotFound}
		}
		events := slices.Repeat([]jsonapi.Event{flags.event}, len(show.Sections))
		for index := range events {
			events[index].SectionID = &show.Sections[index].SectionID
		}
		return session.applyInRequests(ctx, events)
	})
}

// applyInRequests applies any number of events that are safe to repeat, as one chain per request. They address
// whole shows or sections, so the output names no seats.
func (s *userSession) applyInRequests(ctx context.Context, events []jsonapi.Event) (err error) {
	var results, chainResults []jsonapi.Result
	for chain := range slices.Chunk(events, client.MaxEventCount) {
		chainResults, err = s.submitChain(ctx, chain)
		if failure, isFailure := errors.AsType[*client.RequestError](err); isFailure && len(results) > 0 {
			cause := fmt.Errorf("the first %d of %d events are applied: %w", len(results), len(events), failure.Cause)
			err = &client.RequestError{IsOutcomeUnknown: true, Cause: cause}
		}
		for _, result := range chainResults {
			result.SeatIndex, result.Quantity = nil, 0
			results = append(results, result)
		}
		if err != nil {
			break
		}
	}
	if len(results) == 0 {
		return err
	}
	areEqual := func(first, second jsonapi.Result) bool { return reflect.DeepEqual(first, second) }
	return s.printResults(ctx, slices.CompactFunc(results, areEqual), err)
}

// applyAlternatives executes a best available hold that lists sections or price levels.
func (s *userSession) applyAlternatives(ctx context.Context, event jsonapi.Event) error {
	alternatives, err := jsonapi.ExpandAlternatives([]jsonapi.Event{event})
	if err != nil {
		return err
	}
	encoded, err := s.service.EncodeEvents(ctx, alternatives.Events)
	if err != nil {
		return err
	}
	index, result, err := s.client.ApplyFirst(ctx, encoded...)
	if result.Status == 0 {
		return err
	}
	return s.printResults(ctx, jsonapi.DecodeResults(encoded[index:], []reservation.Result{result}), err)
}

// formatSaleSettings returns a line for each setting that is not the default.
func formatSaleSettings(settings client.SaleSettings) string {
	var text strings.Builder
	for _, allocation := range settings.Allocations {
		if len(settings.Allocations) > 1 || allocation.SaleState != reservation.SaleOpen {
			fmt.Fprintf(&text, "\nAllocation %s: sale %v", quoteUnprintable(allocation.Name.String()),
				allocation.SaleState)
		}
	}
	if len(settings.PriceLevels) > 0 {
		fmt.Fprintf(&text, "\nPrice levels: %q", settings.PriceLevels)
	}
	if settings.RequiresCustomerID {
		text.WriteString("\nEach hold needs a customer ID")
	}
	if settings.LimitScope != (reservation.LimitScope{}) {
		fmt.Fprintf(&text, "\nLimit group %d, transfers counted: %t", settings.Group, settings.CountsTransfers)
	}
	return text.String()
}
