package main

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/spf13/cobra"

	"github.com/palomar-seats/packlog/internal/jsonapi"
)

func init() { registerCommand(groupUse, newListCommand) }

func newListCommand() *cobra.Command {
	return newParentCommand("list", "List the shows", newListShowsCommand())
}

func newListShowsCommand() *cobra.Command {
	command := &cobra.Command{Use: "shows", Short: "List every show by ID", Example: "  packlog list shows"}
	return addUserAction(command, func(ctx context.Context, session *userSession) error {
		shows, err := session.client.ListShows(ctx, 0, math.MaxInt)
		if err != nil {
			return err
		}
		return session.printValue(jsonapi.ShowPage{Shows: shows}, func(table *userTable) {
			table.headers = []string{"SHOW", "SALE", "SECTIONS", "CUSTOMER LIMIT", "HOLD LIMIT"}
			for _, show := range shows {
				holdLimit := time.Duration(show.HoldLimitSeconds) * time.Second
				table.rows = append(table.rows, []string{
					fmt.Sprint(show.ID), show.SaleState.String(), fmt.Sprint(show.SectionCount),
					formatCustomerLimit(show.CustomerLimit), holdLimit.String(),
				})
			}
		})
	})
}

func formatCustomerLimit(limit uint32) string {
	if limit == 0 {
		return "none"
	}
	return fmt.Sprint(limit)
}
