package seatimport

import (
	"context"
	"slices"

	"github.com/palomar-seats/packlog/reservation"
)

// separateReplacedNeighbors counts the neighbors of the manifest whose indexes are not consecutive. If the index
// after such a seat belongs to an omitted seat, it sets a gap there, because that seat is no longer its neighbor.
func (im *importer) separateReplacedNeighbors(ctx context.Context) error {
	for _, plan := range im.plans {
		slices.Sort(plan.unlistedIndexes)
		var replacedIndexes []uint32
		for position := 1; position < len(plan.Seats); position++ {
			nextIndex := plan.seatIndexes[position-1] + 1
			if plan.Seats[position].HasGapBefore || plan.seatIndexes[position] == nextIndex {
				continue
			}
			im.report.SeparatedNeighborCount++
			if _, isUnlisted := slices.BinarySearch(plan.unlistedIndexes, nextIndex); isUnlisted {
				replacedIndexes = append(replacedIndexes, nextIndex)
			}
		}
		if err := im.setGapsBefore(ctx, plan, replacedIndexes); err != nil {
			return err
		}
	}
	return nil
}

func (im *importer) setGapsBefore(ctx context.Context, plan *sectionPlan, seatIndexes []uint32) error {
	labels, err := im.readSeatLabels(ctx, plan, seatIndexes)
	if err != nil {
		return err
	}
	var events []reservation.Event
	for position, label := range labels {
		events = append(events, reservation.NewSetSeatLabel(im.Show, plan.id, seatIndexes[position], label, true))
	}
	return submitAll(ctx, im, "separating omitted seats", events,
		func(event reservation.Event) reservation.Event { return event },
		func(event reservation.Event, result *reservation.Result) error {
			return plan.checkStatus(event.Operation, result)
		})
}
