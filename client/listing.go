package client

import (
	"context"
	"math"

	"github.com/palomar-seats/packlog/reservation"
)

// ListShows reads up to limit shows with an ID of at least firstShow, in ascending order. The next page
// starts at the last ID plus 1. Each group of MaxEventCount shows is read atomically.
func (o Operations) ListShows(ctx context.Context, firstShow uint32, limit int) ([]reservation.ListedShow, error) {
	results, err := o.readList(ctx, firstShow, limit, reservation.NewListShows, reservation.StatusShowNotFound)
	shows := make([]reservation.ListedShow, len(results))
	for index := range results {
		shows[index] = results[index].GetListedShow()
	}
	return shows, err
}

// ListSections is ListShows for the section IDs of a show.
func (o Operations) ListSections(ctx context.Context, show, firstSection uint32, limit int) ([]uint32, error) {
	newEvent := func(firstID, position uint32) reservation.Event {
		return reservation.NewListSections(show, firstID, position)
	}
	results, err := o.readList(ctx, firstSection, limit, newEvent, reservation.StatusSectionNotFound)
	ids := make([]uint32, len(results))
	for index := range results {
		ids[index] = results[index].Seat
	}
	return ids, err
}

// readList returns up to limit successful results of a listing, which ends with endStatus.
func (o Operations) readList(
	ctx context.Context, firstID uint32, limit int,
	newEvent func(firstID, position uint32) reservation.Event, endStatus reservation.Status,
) ([]reservation.Result, error) {
	var listed []reservation.Result
	for len(listed) < limit {
		events := make([]reservation.Event, min(limit-len(listed), reservation.MaxListPosition+1))
		for position := range events {
			events[position] = newEvent(firstID, uint32(position))
		}
		results, err := o.submitter.Submit(ctx, events...)
		if err != nil {
			return nil, err
		}
		for index, result := range results {
			if result.Status == endStatus {
				return listed, nil
			}
			if err := checkResult(&events[index], &result); err != nil {
				return nil, err
			}
			listed = append(listed, result)
			if result.Seat == math.MaxUint32 {
				return listed, nil
			}
			firstID = result.Seat + 1
		}
	}
	return listed, nil
}
