package main

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/spf13/cobra"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/ticketing/jsonapi"
	"github.com/palomar-seats/packlog/reservation"
)

const maxListAttemptCount = 3

func init() { registerCommand(groupUse, newListCommand) }

func newListCommand() *cobra.Command {
	return newParentCommand("list", "List the shows, the reservations of a show or the tickets of a customer",
		newListShowsCommand(), newListReservationsCommand(), newListTicketsCommand())
}

// listAllShows repeats the read until one page has all shows. It starts no repetition after timeout.
func listAllShows(ctx context.Context, service *jsonapi.Service, timeout time.Duration) (jsonapi.ShowPage, error) {
	for deadline := time.Now().Add(timeout); ; {
		page, err := service.ListShows(ctx, 0, math.MaxUint32)
		if err != nil || page.NextCursor == 0 {
			return page, err
		}
		if !time.Now().Before(deadline) {
			return jsonapi.ShowPage{}, &client.RequestError{Cause: fmt.Errorf(
				"shows were created or deleted during every read for %v: use GET /v1/shows", timeout)}
		}
	}
}

func newListShowsCommand() *cobra.Command {
	command := &cobra.Command{Use: "shows", Short: "List every show by ID", Example: "  packlog list shows"}
	return addUserAction(command, func(ctx context.Context, session *userSession) error {
		session.service.SetStateReader(jsonapi.NewConsecutiveRequestReader(session.client, session.flags.timeout))
		page, err := listAllShows(ctx, session.service, session.flags.timeout)
		if err != nil {
			return err
		}
		return session.printValue(page, func(table *userTable) {
			table.headers = []string{"SHOW", "SALE", "SECTIONS", "CUSTOMER LIMIT", "HOLD LIMIT"}
			for _, show := range page.Shows {
				holdLimit := time.Duration(show.HoldLimitSeconds) * time.Second
				table.rows = append(table.rows, []string{
					fmt.Sprint(show.ID), show.SaleState.String(), fmt.Sprint(show.SectionCount),
					formatCustomerLimit(show.CustomerLimit), holdLimit.String(),
				})
			}
		})
	})
}

func newListReservationsCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "reservations", Short: "List the reservations with their tickets in a show (consumer or admin role)",
		Example: "  packlog list reservations --show 1",
	}
	var flags seatFlags
	flags.addShowFlag(command)
	requireFlags(command, "show")
	return addHTTPAction(command, func(ctx context.Context, reader *client.HTTPClient, output *userSession) error {
		return output.printPages(func(cursor string) (*reservation.Page, error) {
			return reader.ListReservations(ctx, *flags.event.Show, cursor, jsonapi.MaxListPageSize)
		})
	})
}

func newListTicketsCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "tickets", Short: "List the held and sold tickets of a customer",
		Example: "  packlog list tickets --customer 5d8a2b6f1c3e4a79b0d4e8f2a6c1b357",
	}
	var customerID *reservation.ID
	addTextFlag(command, &customerID, "customer", "customer `ID`")
	requireFlags(command, "customer")
	return addHTTPAction(command, func(ctx context.Context, reader *client.HTTPClient, output *userSession) error {
		return output.printPages(func(cursor string) (*reservation.Page, error) {
			return reader.ListTickets(ctx, *customerID, cursor, jsonapi.MaxListPageSize)
		})
	})
}

// joinPages returns all pages of a list's snapshot as one. It starts again if a later page fails, as it does when the
// replica with the snapshot stops.
func joinPages(readPage func(cursor string) (*reservation.Page, error)) (*reservation.Page, error) {
	for attemptCount := 1; ; attemptCount++ {
		page, err := readPage(reservation.SnapshotCursor)
		all, hasFirstPage := &reservation.Page{Reservations: []reservation.ListedReservation{}}, err == nil
		for ; err == nil; page, err = readPage(page.NextCursor) {
			if all.Reservations = append(all.Reservations, page.Reservations...); page.NextCursor == "" {
				return all, nil
			}
		}
		if !hasFirstPage || attemptCount >= maxListAttemptCount {
			return nil, err
		}
	}
}

// printPages prints all pages of a list as one.
func (s *userSession) printPages(readPage func(cursor string) (*reservation.Page, error)) error {
	all, err := joinPages(readPage)
	if err != nil {
		return err
	}
	return s.printValue(all, func(table *userTable) {
		table.headers = []string{
			"RESERVATION", "CUSTOMER", "SHOW", "SECTION", "ROW", "SEAT", "INDEX", "STATE", "EXPIRES",
		}
		for _, listed := range all.Reservations {
			for _, ticket := range listed.Tickets {
				table.rows = append(table.rows, []string{
					listed.ReservationID.String(), formatUnlessZero(listed.CustomerID), fmt.Sprint(ticket.Show),
					formatSection(ticket.Section, ticket.SectionID), ticket.Row, ticket.Seat,
					fmt.Sprint(ticket.SeatIndex), ticket.State.String(), formatExpiry(ticket.ExpiresAt),
				})
			}
		}
	})
}

func formatCustomerLimit(limit uint32) string {
	if limit == 0 {
		return "none"
	}
	return fmt.Sprint(limit)
}
