package venue

import (
	"context"
	"fmt"
	"strconv"

	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/tools/checker/history"
)

var priceLevelNames = func() (names [reservation.MaxPriceLevelCount]reservation.ClassName) {
	for level := range names {
		copy(names[level][:], fmt.Sprint("P", level))
	}
	return names
}()

// GetSectionShape returns the rows and the price ranges of every section.
func (layout *Layout) GetSectionShape() history.SectionShape {
	return history.SectionShape{SeatCount: layout.SeatsPerSection, SeatsPerRow: layout.SeatsPerRow,
		PriceRangeCount: layout.PriceLevelsPerSection}
}

// GetClass returns the class of the price range at rangeIndex in the section with the ID section.
func (layout *Layout) GetClass(section, rangeIndex uint32) reservation.Class {
	level := history.GetPriceLevel(section, rangeIndex, layout.SectionsPerShow, layout.PriceLevelCount)
	return layout.GetLevelClass(level)
}

// NonexistentClass has a price level that no layout has.
var NonexistentClass = reservation.Class{PriceLevel: reservation.ClassName{'P'}}

// GetLevelClass returns the class of a price level. Without price levels it selects every seat.
func (layout *Layout) GetLevelClass(level uint8) reservation.Class {
	if layout.PriceLevelCount == 0 {
		return reservation.Class{}
	}
	return reservation.Class{PriceLevel: priceLevelNames[level]}
}

// getPriceLevel is the inverse of GetLevelClass.
func getPriceLevel(event *reservation.Event) (level uint8) {
	name := event.GetClass().PriceLevel
	for index := 1; name[index] != 0; index++ {
		level = 10*level + name[index] - '0'
	}
	return level
}

func (layout *Layout) recordAvailability(
	chunk *history.Chunk, request history.Request, event *reservation.Event, results []reservation.Result,
) []history.Event {
	rangeIndex := layout.GetSectionShape().GetPriceRangeCount() - 1
	for rangeIndex > 0 && layout.GetClass(event.Section, rangeIndex) != event.GetClass() {
		rangeIndex--
	}
	start, end := layout.GetSectionShape().GetPriceRange(rangeIndex)
	record := history.Event{Seat: layout.GetSeatIndex(event) + start}
	if results != nil {
		counts := results[0].GetAvailability()
		record.Status, record.Owner = results[0].Status, history.PackCounts(counts.Held, counts.Sold)
		expected := reservation.Availability{
			Capacity: end - start, Free: end - start - counts.Held - counts.Sold, Held: counts.Held, Sold: counts.Sold,
		}
		if record.Status == reservation.StatusOK && counts != expected {
			record.Flags = history.EventWrongSeat
		}
	}
	chunk.Requests, chunk.Events = append(chunk.Requests, request), append(chunk.Events, record)
	return chunk.Events[len(chunk.Events)-1:]
}

// setLabels names the sections S1, S2..., and numbers the rows of a section and the seats of a row from 1.
func (manager *Manager) setLabels(ctx context.Context, layout *Layout) error {
	if layout.SeatsPerRow == 0 {
		return nil
	}
	formatOrdinal := func(index uint32) string { return strconv.Itoa(int(index) + 1) }
	err := manager.submitForEach(ctx, unrecorded, iterateRange(layout.GetSectionCount()),
		func(index uint32) reservation.Event {
			show, section := layout.LocateSection(index)
			label, _ := reservation.NewSectionLabel("S" + formatOrdinal(section)) // It is short ASCII text.
			return reservation.NewSetSectionLabel(show, section, label)
		})
	if err != nil {
		return err
	}
	return manager.submitForEach(ctx, unrecorded, iterateRange(layout.GetSeatCount()),
		func(index uint32) reservation.Event {
			seats := layout.LocateSeat(index)
			row, indexInRow := seats.Seat/layout.SeatsPerRow, seats.Seat%layout.SeatsPerRow
			label, _ := reservation.NewSeatLabel(formatOrdinal(row), formatOrdinal(indexInRow))
			return reservation.NewSetSeatLabel(seats.Show, seats.Section, seats.Seat, label, indexInRow == 0)
		})
}

func (manager *Manager) setPriceLevels(ctx context.Context, layout *Layout) error {
	for rangeIndex := range layout.PriceLevelsPerSection {
		start, end := layout.GetSectionShape().GetPriceRange(rangeIndex)
		eventsPerSection := (end - start + reservation.MaxQuantity - 1) / reservation.MaxQuantity
		err := manager.submitForEach(ctx, unrecorded, iterateRange(layout.GetSectionCount()*eventsPerSection),
			func(index uint32) reservation.Event {
				seats := reservation.Seats{Seat: start + index%eventsPerSection*reservation.MaxQuantity}
				seats.Show, seats.Section = layout.LocateSection(index / eventsPerSection)
				seats.Quantity = uint16(min(end-seats.Seat, reservation.MaxQuantity))
				return reservation.NewSetSeatClass(seats, layout.GetClass(seats.Section, rangeIndex), false)
			})
		if err != nil {
			return err
		}
	}
	return nil
}
