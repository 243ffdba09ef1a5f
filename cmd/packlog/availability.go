package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/reservation"
)

func init() { registerCommand(groupUse, newAvailabilityCommand) }

func newAvailabilityCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "availability", Short: "Count the seats of a show by section and price level, at most 1 s old",
		Example: "  packlog availability --show 1",
	}
	var flags seatFlags
	flags.addShowFlag(command)
	requireFlags(command, "show")
	return addHTTPAction(command, func(ctx context.Context, reader *client.HTTPClient, output *userSession) error {
		show, err := reader.GetShowAvailability(ctx, *flags.event.Show)
		if err != nil {
			return err
		}
		return output.printValue(show, func(table *userTable) { table.addShowAvailability(show) })
	})
}

// addShowAvailability adds one table row per class of each section, and then one per price level.
func (t *userTable) addShowAvailability(show *reservation.ShowAvailability) {
	t.title = fmt.Sprintf("Show %d: sale %v, offset %s", show.Show, show.SaleState, show.Offset)
	t.headers = []string{"SECTION", "PRICE LEVEL", "ALLOCATION", "CAPACITY", "FREE", "HELD", "SOLD", "BLOCKED"}
	addRow := func(sectionName string, class reservation.Class, counts reservation.SeatCounts) {
		if class.IsAccessible {
			sectionName += " (accessible)"
		}
		row := []string{sectionName, class.PriceLevel.String(), class.Allocation.String()}
		for _, count := range []uint32{counts.Capacity, counts.Free, counts.Held, counts.Sold, counts.Blocked} {
			row = append(row, fmt.Sprint(count))
		}
		t.rows = append(t.rows, row)
	}
	for _, section := range show.Sections {
		name := formatSection(section.Section, section.SectionID)
		for _, counts := range section.Classes {
			addRow(name, counts.Class, counts.SeatCounts)
		}
		if section.Classes == nil {
			addRow(name, reservation.Class{Allocation: reservation.PublicAllocation}, reservation.SeatCounts{
				Capacity: section.Capacity, Free: section.Free, Held: section.Held, Sold: section.Sold,
				Blocked: section.Blocked,
			})
		}
	}
	for _, level := range show.PriceLevels {
		addRow("(all)", reservation.Class{PriceLevel: level.PriceLevel}, level.SeatCounts)
	}
}
