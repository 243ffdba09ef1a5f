package main

import (
	"cmp"
	"context"
	"fmt"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/reservation"
)

// seatSymbols has one character for each state from reservation.SeatFree.
const seatSymbols = ".hSx"

func init() { registerCommand(groupUse, newSeatMapCommand) }

func newSeatMapCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "seat-map", Short: "Draw the state of every seat of a show, at most 1 s old",
		Example: "  packlog seat-map --show 1",
	}
	var flags seatFlags
	flags.addShowFlag(command)
	requireFlags(command, "show")
	return addHTTPAction(command, func(ctx context.Context, reader *client.HTTPClient, output *userSession) error {
		var seatMap *reservation.SeatMap
		var seatMapRead errgroup.Group
		seatMapRead.Go(func() (err error) {
			seatMap, err = reader.GetSeatMap(ctx, *flags.event.Show)
			return err
		})
		layout, err := reader.GetLayout(ctx, *flags.event.Show)
		if err := cmp.Or(err, seatMapRead.Wait()); err != nil {
			return err
		}
		value := map[string]any{"seat_map": seatMap, "layout": layout}
		return output.printValue(value, func(table *userTable) { table.addSeatMap(seatMap, layout) })
	})
}

// addSeatMap adds one table row per pool, and per block of adjacent seats.
func (t *userTable) addSeatMap(seatMap *reservation.SeatMap, layout *reservation.Layout) {
	t.title = fmt.Sprintf("Show %d: sale %v, offset %s (. free, h held, S sold, x blocked)",
		seatMap.Show, seatMap.SaleState, seatMap.Offset)
	t.headers = []string{"SECTION", "ROW", "FIRST", "SEATS"}
	layouts := map[uint32]reservation.SectionLayout{}
	for _, section := range layout.Sections {
		layouts[section.SectionID] = section
	}
	for _, section := range seatMap.Sections {
		name, blocks := formatSection(section.Section, section.SectionID), layouts[section.SectionID].Blocks
		if section.IsPool {
			counts := fmt.Sprintf("%d free, %d held, %d sold", section.Free, section.Held, section.Sold)
			t.rows = append(t.rows, []string{name, "", "", counts})
			continue
		}
		if layouts[section.SectionID].Capacity != section.Capacity { // The section has changed between the reads.
			blocks = []reservation.SeatBlock{{SeatCount: section.Capacity}}
		}
		for _, block := range blocks {
			symbols := make([]byte, block.SeatCount)
			for offset := range block.SeatCount {
				symbols[offset] = seatSymbols[section.GetState(block.SeatIndex+offset)-reservation.SeatFree]
			}
			firstSeat := cmp.Or(cmp.Or(block.Seats...), fmt.Sprint("#", block.SeatIndex))
			t.rows = append(t.rows, []string{name, block.Row, firstSeat, string(symbols)})
		}
	}
}
