package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/ticketing/jsonapi"
	"github.com/palomar-seats/packlog/reservation"
)

func init() { registerCommand(groupUse, newLookupCommand) }

func newLookupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "lookup",
		Short: "Show a reservation, a show, a section or seats",
		Long: "Show the most specific thing that the flags name. The answer reflects every\nwrite that was " +
			"acknowledged before the command started.",
		Example: "  packlog lookup " + exampleReservationFlag + `
  packlog lookup --show 1                                      # availability of every section
  packlog lookup --show 1 --section Stalls --all-seats         # state of every seat
  packlog lookup --show 1 --section Stalls --row A --seat 1,2  # owner, expiry and user data`,
	}
	var flags seatFlags
	var reservationID *reservation.ID
	var isSeatMap bool
	addTextFlag(command, &reservationID, "reservation", "reservation `ID`")
	flags.addSeatFlags(command)
	command.Flags().BoolVar(&isSeatMap, "all-seats", false, "list every seat of the section")
	addAllocationFlag(command, &flags.event, "count only the section's seats of this allocation `name`")
	addTextFlag(command, &flags.event.PriceLevel, "price-level",
		"count only the allocation's seats of this level `name`")
	addAccessibleFlag(command, &flags.event, "count only the allocation's accessible seats")
	command.MarkFlagsOneRequired("reservation", "show")
	command.PreRunE = func(*cobra.Command, []string) error {
		if reservationID != nil && (flags.hasLocation() || isSeatMap) {
			return errors.New("--reservation excludes the show, section and seat flags")
		}
		hasClass := flags.event.Allocation != nil || flags.event.PriceLevel != nil || flags.event.IsAccessible != nil
		if hasClass && (isSeatMap || !flags.hasSection()) {
			return errors.New("--allocation, --price-level and --accessible need a section, without --all-seats")
		}
		if isSeatMap && flags.hasSeat() {
			return errors.New("--all-seats excludes --row, --seat and --seat-index")
		}
		return nil
	}
	return addUserAction(command, func(ctx context.Context, session *userSession) error {
		session.service.SetStateReader(jsonapi.NewConsecutiveRequestReader(session.client, session.flags.timeout))
		switch {
		case reservationID != nil:
			return session.printReservation(ctx, *reservationID)
		case flags.hasSeat():
			return session.printSeats(ctx, flags.getEvents())
		case isSeatMap:
			return session.printSeatMap(ctx, flags.getSectionSelector())
		case flags.hasSection():
			return session.printSection(ctx, flags.event)
		default:
			return session.printShow(ctx, *flags.event.Show)
		}
	})
}

func (s *userSession) printReservation(ctx context.Context, reservationID reservation.ID) error {
	found, err := s.service.GetReservation(ctx, reservationID)
	if err != nil {
		return err
	}
	return s.printValue(found, func(table *userTable) {
		for _, seat := range found.Seats {
			table.addSeat(jsonapi.SeatDetail{LocatedSeat: seat})
		}
	})
}

func (s *userSession) printSeats(ctx context.Context, selectors []jsonapi.Event) error {
	seats, err := s.service.GetSeats(ctx, selectors)
	if err != nil {
		return err
	}
	return s.printValue(map[string]any{"seats": seats}, func(table *userTable) {
		for _, seat := range seats {
			table.addSeat(seat)
		}
	})
}

// readAllSeats prefers the HTTP API for a large section, as readShow does.
func (s *userSession) readAllSeats(ctx context.Context, selector jsonapi.Event) (jsonapi.SeatPage, error) {
	section, err := s.service.GetSection(ctx, selector)
	if err != nil {
		return jsonapi.SeatPage{}, err
	}
	if !section.IsPool && section.Capacity > jsonapi.MaxSeatPageSize && len(s.flags.getAddresses()) == 0 {
		if all, err := s.fetchSectionSeats(ctx, *selector.Show, section.SectionID); err == nil {
			return s.service.ExpandSectionSeats(ctx, *selector.Show, all)
		}
	}
	return s.service.GetSeatRange(ctx, selector, 0, reservation.MaxSectionCapacity)
}

func (s *userSession) newHTTPClient() (*client.HTTPClient, error) {
	return (&httpFlags{AccessFlags: s.flags.AccessFlags, timeout: s.flags.timeout}).newClient()
}

func (s *userSession) fetchSectionSeats(ctx context.Context, show, section uint32) (*reservation.SectionSeats, error) {
	reader, err := s.newHTTPClient()
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	return reader.GetSectionSeats(ctx, show, section)
}

func (s *userSession) printSeatMap(ctx context.Context, selector jsonapi.Event) error {
	all, err := s.readAllSeats(ctx, selector)
	if err != nil {
		return err
	}
	return s.printValue(all, func(table *userTable) {
		if all.IsPool {
			table.addSections(all.Section)
		}
		for _, seat := range all.Seats {
			table.addSeat(jsonapi.SeatDetail{LocatedSeat: jsonapi.LocatedSeat{
				Show: *selector.Show, SectionID: all.SectionID, Section: all.Section.Section, Seat: seat,
			}})
		}
	})
}

func (s *userSession) printSection(ctx context.Context, selector jsonapi.Event) error {
	section, err := s.service.GetSection(ctx, selector)
	if err != nil {
		return err
	}
	return s.printValue(section, func(table *userTable) { table.addSections(section) })
}

// readShow prefers the HTTP API for a show whose lookups may exceed one request, because a sale does not disturb it.
func (s *userSession) readShow(ctx context.Context, showID uint32) (jsonapi.Show, error) {
	settings, err := s.service.GetShowSettings(ctx, showID)
	if err != nil {
		return jsonapi.Show{}, err
	}
	if settings.SectionCount > client.MaxEventCount/4 && len(s.flags.getAddresses()) == 0 {
		if show, err := s.fetchShow(ctx, showID); err == nil {
			return show, nil
		}
	}
	return s.service.GetShow(ctx, showID)
}

func (s *userSession) fetchShow(ctx context.Context, showID uint32) (show jsonapi.Show, err error) {
	reader, err := s.newHTTPClient()
	if err != nil {
		return show, err
	}
	defer reader.Close()
	body, err := reader.GetShowJSON(ctx, showID)
	if err == nil {
		err = json.Unmarshal(body, &show)
	}
	return show, err
}

func (s *userSession) printShow(ctx context.Context, showID uint32) error {
	show, err := s.readShow(ctx, showID)
	if err != nil {
		return err
	}
	return s.printValue(show, func(table *userTable) {
		table.title = fmt.Sprintf("Show %d: sale %v, customer limit %s, hold limit %v", show.Show, show.SaleState,
			formatCustomerLimit(show.CustomerLimit), time.Duration(show.HoldLimitSeconds)*time.Second)
		table.title += formatSaleSettings(show.SaleSettings)
		table.addSections(show.Sections...)
	})
}
