package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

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
available adjacent seats of the section, or tickets of a pool. Without a section,
hold the best available adjacent seats of the whole show. Repeating the
same command with the same --reservation takes nothing twice, and does not
renew a hold that was released or has expired. To hold again, set --attempt.`,
		Example: `  packlog hold --show 1 --section Stalls --row A --seat 1,2 \
    --reservation 0b5e0c7a9d2f4e51a3c86f1d2b7e4a90
  packlog hold --show 1 --section Stalls --quantity 4 --hold-timeout 5m
  packlog hold --show 2 --quantity 4 --price-level Gold,Silver
  packlog hold --show 2 --sections Stalls,Circle --quantity 2 --allocation presale --price-level Gold,Silver
  packlog hold --show 1 --section-id 0 --seat-index 17`,
	}
	var flags seatFlags
	event := &flags.event
	flags.addRangeFlags(command)
	requireFlags(command, "show")
	command.Flags().Func("sections", "section `labels` for best available, in order, separated by commas",
		func(list string) error { return appendLabels(&event.Sections, list) })
	addShowSearchFlags(command, event)
	addAllocationFlag(command, event, "allocation `name` (default public)")
	command.Flags().Func("price-level", "price level `name`, or several for best available",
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
		hasSeat := flags.hasSeat() || command.Flags().Changed("row")
		if !hasSeat && !slices.ContainsFunc(sectionFlagNames, command.Flags().Changed) {
			event.Operation = reservation.OperationHoldInShow
		} else if event.HasAlternatives() {
			event.Operation = reservation.OperationHoldBestAvailable
			apply = func() error { return session.applyAlternatives(ctx, flags.getEvents()[0]) }
		} else if !hasSeat {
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

var sectionFlagNames = []string{"section", "section-id", "sections"}

// addShowSearchFlags adds the flags that restrict a hold in a whole show.
func addShowSearchFlags(command *cobra.Command, event *jsonapi.Event) {
	addLabelFlag := func(label *string, name, usage string) {
		command.Flags().Func(name, usage, func(text string) error {
			*label = text
			_, err := reservation.NewSectionLabel(text)
			return err
		})
	}
	addTextFlag(command, &event.SectionGroup, "section-group", "search only the sections of the group with this `name`")
	addLabelFlag(&event.FirstSection, "first-section", "search only the section IDs from that of this `label`")
	addLabelFlag(&event.LastSection, "last-section", "search only the section IDs up to that of this `label`")
	addNumberFlag(command, &event.FirstSectionID, "first-section-id", "--first-section as an `ID`")
	addNumberFlag(command, &event.LastSectionID, "last-section-id", "--last-section as an `ID`")
}

func newSetRankingCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "set-ranking", Short: "Set the rank and the group of a section for best available in a whole show",
		Long: `Set the rank and the group of a seated section. Rank 1 is searched first, and
sections without a rank last. Equal ranks are in the order of the manifest.
An omitted flag keeps its setting.`,
		Example: "  packlog inventory set-ranking --show 1 --section Stalls --rank 1 --group lower",
	}
	flags := &seatFlags{event: jsonapi.Event{Operation: reservation.OperationSetSectionRanking}}
	flags.addSectionFlags(command)
	addNumberFlag(command, &flags.event.Rank, "rank", "`number` from 1, the best; 0 removes the rank")
	addTextFlag(command, &flags.event.Group, "group", "`name` of the group, of at most 16 bytes")
	removesGroup := command.Flags().Bool("no-group", false, "remove the section from its group")
	command.MarkFlagsOneRequired("rank", "group", "no-group")
	command.MarkFlagsMutuallyExclusive("group", "no-group")
	requireSection(command)
	return addUserAction(command, func(ctx context.Context, session *userSession) error {
		section, err := session.service.GetSection(ctx, flags.getSectionSelector())
		if err != nil {
			return err
		}
		current, err := session.client.GetSectionRanking(ctx, *flags.event.Show, section.SectionID)
		if err != nil {
			return err
		}
		flags.event.Rank = cmp.Or(flags.event.Rank, &current.Rank)
		if !*removesGroup && !current.Group.IsZero() {
			flags.event.Group = cmp.Or(flags.event.Group, &current.Group)
		}
		return session.applyEvents(ctx, flags.event)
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
